#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/replica.h"
#include "transaction/participant/commit/shard_state.h"

namespace tessera {

// Logs the rows that one transaction writes to the relations that it is creating on one shard. It
// remembers their keys as far as memory allows, so that most uniqueness checks need no read.
class RelationLoader {
 public:
  RelationLoader(ShardEnvironment& environment, Replica& replica, TransactionId transaction_id)
      : environment_(environment), replica_(replica), transaction_id_(transaction_id) {}
  RelationLoader(const RelationLoader&) = delete;
  RelationLoader& operator=(const RelationLoader&) = delete;
  ~RelationLoader();

  // The rows get `timestamp` instead of a new one for each entry, unless it is 0.
  void set_timestamp(Timestamp timestamp) { timestamp_ = timestamp; }
  // Buffers a write. An empty `value` deletes the row.
  void write_row(RelationId relation_id, std::string_view key,
                 std::optional<std::string_view> value);
  [[nodiscard]] bool is_buffer_full() const;
  // Appends a LOAD entry if there are buffered writes. Returns the index of the last entry, or 0.
  LogIndex flush_buffer();
  // Returns 0 if `key` has never been written. Otherwise returns the index of an entry at or after
  // its last write, and another index after each further write. It can flush the buffer.
  LogIndex find_last_write(RelationId relation_id, std::string_view key);
  [[nodiscard]] std::vector<RelationId> list_relation_ids() const;
  // Returns false if there are buffered writes.
  bool try_save_relations(proto::MigratedTransaction& saved) const;
  // All hashes then count as evicted.
  void restore_relations(const proto::MigratedTransaction& saved);

 private:
  struct Relation {
    std::string buffered_rows;
    // By the hash of a key: the position of its last write's entry in `entry_indexes_`, or the size
    // of that vector while the write is buffered.
    absl::flat_hash_map<uint32_t, uint32_t> entry_positions;
    std::string max_key;
    // No key whose hash has been evicted is greater.
    std::optional<std::string> max_evicted_key;
  };

  // Requires an empty buffer.
  void reserve_or_evict_hashes();

  ShardEnvironment& environment_;
  Replica& replica_;
  const TransactionId transaction_id_;
  Timestamp timestamp_ = 0;
  absl::btree_map<RelationId, Relation> relations_;
  size_t buffered_byte_count_ = 0;
  size_t buffered_row_count_ = 0;
  // The entries since the last eviction.
  std::vector<LogIndex> entry_indexes_;
  LogIndex last_evicted_index_ = 0;
  size_t reserved_byte_count_ = 0;
};

// The RelationLoaders of one primary. It discards the rows that their transactions do not publish.
class RelationLoaderSet {
 public:
  // Discards the relations of the transactions that ended with an earlier primary.
  RelationLoaderSet(ShardEnvironment& environment, const ShardState& state, Replica& replica);

  // The result is valid until the transaction ends.
  RelationLoader& open_loader(TransactionId id);
  // Adds the loader of `saved`'s transaction, if any. Returns false if it has buffered writes.
  bool try_save_loader(proto::MigratedTransaction& saved) const;
  // Call it after appending the entries of the transaction's outcome.
  void end_transaction(TransactionId id);
  // Frees the memory of a primary that has stopped.
  void clear_loaders() { loaders_.clear(); }

 private:
  void discard_relations(const std::vector<RelationId>& relation_ids);

  ShardEnvironment& environment_;
  const ShardState& state_;
  Replica& replica_;
  std::map<TransactionId, RelationLoader> loaders_;
};

}  // namespace tessera
