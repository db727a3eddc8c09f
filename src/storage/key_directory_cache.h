#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>

#include "storage/key_directory.h"
#include "storage/version_reader.h"

namespace tessera {

// The KeyDirectories of one event loop. The reads that one would have saved pay for building it, so
// a relation whose reads of many shards are rare, or find rows on each, has none.
class KeyDirectoryCache {
 public:
  KeyDirectoryCache(VersionReader& version_reader, size_t capacity)
      : version_reader_(version_reader), capacity_(capacity) {}

  // See MvccStore for these two.
  ShardMatches search_shards(const ShardSearch& search, std::span<const ShardId> shard_ids,
                             Timestamp snapshot);
  Task<> record_empty_read(TableShard table);

  // Every change of rows must be reported by one of these three.
  void record_write(TableShard table, std::string_view key, Timestamp commit_timestamp,
                    bool is_deletion);
  void invalidate_table(TableShard table);
  void invalidate_shard(ShardId shard_id);

  // The reference stays valid and current.
  [[nodiscard]] const size_t& get_memory_size() const { return byte_count_; }

 private:
  struct Relation {
    KeyDirectory directory;
    // The empty reads that no build step has used. It is negative after an eviction.
    int64_t credit = 0;
    size_t writes_since_search = 0;
    // The shard whose keys are being read, and the first unread key.
    std::optional<ShardId> building_shard_id;
    std::string resume_key;
  };
  // A build step whose relation has been replaced or removed meanwhile is discarded.
  using Relations = absl::btree_map<RelationId, std::shared_ptr<Relation>>;

  Task<> run_build_step(RelationId relation_id, std::shared_ptr<Relation> relation);
  // Calls `change`, and accounts for the directory's growth.
  void change_directory(Relation& relation, const auto& change);
  void erase_relation(Relations::iterator position);
  void evict_directories();

  VersionReader& version_reader_;
  const size_t capacity_;
  size_t byte_count_ = 0;
  Relations relations_;
  bool is_building_ = false;
  // A build step during which this changes is discarded, because an import bypasses record_write.
  uint64_t invalidation_count_ = 0;
};

}  // namespace tessera
