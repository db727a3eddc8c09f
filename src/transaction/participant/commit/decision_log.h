#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "storage/mvcc_store.h"
#include "transaction/log_entries.pb.h"

namespace tessera {

struct Decision {
  TransactionId transaction_id = 0;
  Timestamp commit_timestamp = 0;
};

// The replicated outcomes of the transactions that one shard has decided or voted for. Recent
// commits are in memory; older ones are in the store, in batches keyed by their highest id.
class DecisionLog {
 public:
  DecisionLog(MvccStore& store, ShardId shard_id) : store_(store), shard_id_(shard_id) {}

  void record_commit(Decision decision);
  void record_commit_barrier(TransactionId id) {
    if (!is_expired(id)) barrier_ids_.insert(id);
  }
  // If true, every commit or vote for `id` has been applied. False once `id` has expired.
  [[nodiscard]] bool has_commit_barrier(TransactionId id) const {
    return barrier_ids_.contains(id);
  }
  // True if a commit or a commit barrier of `id` can have been deleted. The primary then appends no
  // commit or vote for `id`, but one can follow the EXPIRE entry in the log already.
  [[nodiscard]] bool is_expired(TransactionId id) const;
  void record_data_loss(uint64_t id_block) { lost_id_block_ = std::max(lost_id_block_, id_block); }
  [[nodiscard]] uint64_t get_lost_id_block() const { return lost_id_block_; }
  // True if a commit of `id` can have been lost with abandoned replicas.
  [[nodiscard]] bool is_lost(TransactionId id) const { return get_id_block(id) <= lost_id_block_; }
  // Finds every unexpired commit that was recorded before the call. This object may be destroyed
  // while this task, or the next one, is suspended.
  [[nodiscard]] Task<std::optional<Timestamp>> find_commit(TransactionId id) const;
  // Returns the ids of the stored batches whose commits are all below `cutoff`.
  [[nodiscard]] Task<std::vector<TransactionId>> find_expired_batches(Timestamp cutoff) const;
  void expire_batch(TransactionId batch_id);
  // Returns the highest id with a commit barrier of each id block.
  [[nodiscard]] std::vector<TransactionId> list_last_barrier_ids() const;
  // Makes is_expired true for the ids of one block up to `last_id`, and deletes their barriers.
  void expire_ids(TransactionId last_id);

  void save_state(proto::SavedShardState& state) const;
  void restore_state(const proto::SavedShardState& state);

 private:
  void write_batches();

  MvccStore& store_;
  ShardId shard_id_;
  std::vector<Decision> recent_decisions_;
  absl::btree_set<TransactionId> barrier_ids_;
  // Maps an id block to its highest expired id.
  absl::btree_map<uint64_t, TransactionId> expiry_marks_;
  // No transaction has an id of block 0.
  uint64_t lost_id_block_ = 0;
};

}  // namespace tessera
