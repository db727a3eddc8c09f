#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>
#include <vector>

#include "storage/mvcc_store.h"
#include "transaction/log_entries.pb.h"
#include "types/increment.h"

namespace tessera {

// Turns the increments in a shard's log, whose commit timestamps arrive out of order, into ordinary
// row versions in timestamp order. It is replicated state: a function of the applied entries that
// never reads the store, so a replay writes the same versions again.
//
// It relies on these properties of the log, which the primary establishes:
// 1. The timestamp of a PREPARE or COMMIT entry exceeds that of every earlier entry, and a commit
//    timestamp exceeds the transaction's PREPARE timestamps. So only a prepared increment can still
//    commit below a committed one, and everything below a row's oldest prepared increment is final.
// 2. An increment's `value` is its row after all commits that precede the entry in the log.
// 3. No other write of a row is logged while the row has a prepared increment.
//
// Invariant: each committed increment is either in `Backlog::committed` or in the stored versions
// from its commit timestamp on, never in both.
class IncrementMerger {
 public:
  IncrementMerger(MvccStore& store, ShardId shard_id) : store_(store), shard_id_(shard_id) {}

  // Each `write` has an increment.
  void prepare_increment(const proto::RowWrite& write, TransactionId id, Timestamp timestamp);
  // The increment need not have been prepared.
  void commit_increment(const proto::RowWrite& write, TransactionId id, Timestamp timestamp);
  void abort_increment(const proto::RowWrite& write, TransactionId id);

  // Returns the row with all committed increments. It must have a prepared one. `sum` adds those
  // that are not in the store.
  [[nodiscard]] Row compute_committed_row(RelationId relation_id, std::string_view key,
                                          IncrementSum& sum) const;
  // Returns the number of the row's committed increments that are not in the store.
  [[nodiscard]] size_t count_unmerged_increments(RelationId relation_id,
                                                 std::string_view key) const;

  void save_state(proto::SavedShardState& state) const;
  void restore_state(const proto::SavedShardState& state);

 private:
  // Exists exactly while its row has a prepared increment.
  struct Backlog {
    // The newest version that has been written to the store.
    Row merged_row;
    // In log order, which is timestamp order.
    std::vector<std::pair<TransactionId, Timestamp>> prepared;
    // Encoded increments by commit timestamp. Different home shards can choose the same one.
    absl::btree_multimap<Timestamp, std::string> committed;
  };
  using KeyView = std::pair<RelationId, std::string_view>;
  struct KeyOrder {
    using is_transparent = void;
    bool operator()(KeyView left, KeyView right) const { return left < right; }
  };
  using Backlogs = std::map<std::pair<RelationId, std::string>, Backlog, KeyOrder>;

  Backlogs::iterator open_backlog(const proto::RowWrite& write);
  // Removes the prepared increment of `id`, if any, and writes the versions that are then final.
  void merge_backlog(Backlogs::iterator entry, TransactionId id);

  MvccStore& store_;
  ShardId shard_id_;
  Backlogs backlogs_;
};

}  // namespace tessera
