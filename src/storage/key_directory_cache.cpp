#include "storage/key_directory_cache.h"

#include <algorithm>
#include <utility>

#include "storage/key_format.h"

namespace tessera {
namespace {

// A build step reads this many keys, which takes about twice as long as kStepCost empty reads.
constexpr ScanLimits kStepLimits{.max_key_count = 128, .max_byte_count = size_t{64} << 10};
constexpr int64_t kStepCost = 8;
// This many reads of all shards start no build.
constexpr int64_t kUnassistedSearchCount = 2;
// An evicted directory is built again after this many empty reads for each of its keys.
constexpr int64_t kEvictionPenalty = 2;
// A directory is dropped after this many writes, and one for each key, without a search.
constexpr size_t kMinUnusedWriteCount = 65536;

}  // namespace

void KeyDirectoryCache::change_directory(Relation& relation, const auto& change) {
  byte_count_ -= relation.directory.get_memory_size();
  change(relation.directory);
  byte_count_ += relation.directory.get_memory_size();
}

ShardMatches KeyDirectoryCache::search_shards(const ShardSearch& search,
                                              std::span<const ShardId> shard_ids,
                                              Timestamp snapshot) {
  if (capacity_ == 0) return {};
  std::shared_ptr<Relation>& relation = relations_[search.relation_id];
  if (!relation)
    relation = std::make_shared<Relation>(
        Relation{.credit = -kUnassistedSearchCount * std::ssize(shard_ids)});
  relation->writes_since_search = 0;
  return relation->directory.search_shards(search, shard_ids, snapshot);
}

Task<> KeyDirectoryCache::record_empty_read(TableShard table) {
  const auto position = relations_.find(table.relation_id);
  if (position == relations_.end()) co_return;
  Relation& relation = *position->second;
  if (!relation.building_shard_id && relation.directory.is_tracked(table.shard_id)) co_return;
  relation.credit = std::min(relation.credit + 1, kStepCost);
  if (relation.credit < kStepCost || is_building_) co_return;
  if (!relation.building_shard_id) {
    relation.building_shard_id = table.shard_id;
    relation.resume_key.clear();
    change_directory(relation,
                     [&](KeyDirectory& directory) { directory.track_shard(table.shard_id); });
  }
  co_await run_build_step(table.relation_id, position->second);
}

Task<> KeyDirectoryCache::run_build_step(RelationId relation_id,
                                         std::shared_ptr<Relation> relation) {
  const ShardId shard_id = relation->building_shard_id.value_or(0);
  const uint64_t invalidation_count = invalidation_count_;
  const std::string prefix = make_table_prefix({relation_id, shard_id});
  const std::string start_key = relation->resume_key;
  is_building_ = true;
  ScanResult result = co_await version_reader_.scan_range({prefix, start_key, "", kMaxTimestamp},
                                                          kStepLimits, /*is_short=*/true);
  is_building_ = false;
  if (invalidation_count != invalidation_count_) co_return;
  // The seek costs as much as a few empty reads.
  const auto key_count = static_cast<int64_t>(result.entries.get_row_count());
  relation->credit -= 1 + key_count * kStepCost / static_cast<int64_t>(kStepLimits.max_key_count);
  change_directory(*relation, [&](KeyDirectory& directory) {
    for (size_t index = 0; index < result.entries.get_row_count(); ++index) {
      directory.record_version(shard_id, result.entries.get_key(index), result.timestamps[index],
                               !get_payload(result.entries.get_value(index)));
    }
  });
  if (result.resume_key) {
    relation->resume_key = std::move(*result.resume_key);
  } else {
    relation->directory.mark_complete(shard_id);
    relation->building_shard_id.reset();
  }
  evict_directories();
}

void KeyDirectoryCache::record_write(TableShard table, std::string_view key,
                                     Timestamp commit_timestamp, bool is_deletion) {
  const auto position = relations_.find(table.relation_id);
  if (position == relations_.end()) return;
  Relation& relation = *position->second;
  if (!relation.directory.is_tracked(table.shard_id)) return;
  if (++relation.writes_since_search >
      kMinUnusedWriteCount + relation.directory.get_key_count() / 2)
    return erase_relation(position);
  change_directory(relation, [&](KeyDirectory& directory) {
    directory.record_version(table.shard_id, key, commit_timestamp, is_deletion);
  });
  evict_directories();
}

void KeyDirectoryCache::invalidate_table(TableShard table) {
  const auto position = relations_.find(table.relation_id);
  if (position != relations_.end()) erase_relation(position);
}

void KeyDirectoryCache::invalidate_shard(ShardId shard_id) {
  for (const auto& [relation_id, relation] : relations_) {
    relation->directory.forget_shard(shard_id);
    if (relation->building_shard_id != shard_id) continue;
    relation->building_shard_id.reset();
    ++invalidation_count_;
  }
}

void KeyDirectoryCache::erase_relation(Relations::iterator position) {
  ++invalidation_count_;
  byte_count_ -= position->second->directory.get_memory_size();
  relations_.erase(position);
}

void KeyDirectoryCache::evict_directories() {
  while (byte_count_ > capacity_) {
    const auto largest = std::ranges::max_element(relations_, {}, [](const auto& entry) {
      return entry.second->directory.get_memory_size();
    });
    const RelationId relation_id = largest->first;
    const auto key_count = static_cast<int64_t>(largest->second->directory.get_key_count());
    erase_relation(largest);
    relations_[relation_id] =
        std::make_shared<Relation>(Relation{.credit = -kEvictionPenalty * key_count});
  }
}

}  // namespace tessera
