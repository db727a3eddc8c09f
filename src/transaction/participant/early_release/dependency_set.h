#pragma once

#include <absl/types/span.h>

#include <memory>
#include <vector>

#include "common/ids.h"
#include "common/sql_error.h"
#include "runtime/event_loop.h"

namespace tessera {

struct ShardTransaction;
using ShardTransactionPointer = std::shared_ptr<ShardTransaction>;

// The combined proto::Receipts that a shard has for one transaction.
struct ReceivedReceipts {
  uint32_t voter_mask = 0;
  Timestamp max_timestamp = 0;
};

// A transaction's position in the chains of early release on one shard. Its predecessors are the
// writers of the provisional versions that it has read.
class DependencySet {
 public:
  void add_predecessor(ShardTransaction& writer);
  void clear_predecessors() { predecessors_.clear(); }
  // Takes the transaction's predecessors on all shards, which its own successors inherit.
  void inherit_predecessor_ids(absl::Span<const TransactionId> ids);
  // Call it once the last entry before the outcome is encoded. Has no effect if the chain is too
  // long.
  void allow_early_release();
  void set_visible_timestamp(Timestamp timestamp) { visible_timestamp_ = timestamp; }

  [[nodiscard]] bool is_empty() const { return predecessors_.empty(); }
  [[nodiscard]] const std::vector<ShardTransactionPointer>& get_predecessors() const {
    return predecessors_;
  }
  [[nodiscard]] bool can_release_early() const { return can_release_early_; }
  // See mark_commit_visible.
  [[nodiscard]] bool is_visible() const { return visible_timestamp_ != 0; }
  // Returns the highest commit timestamp of the predecessors that were visible.
  [[nodiscard]] Timestamp get_revealed_timestamp() const { return revealed_timestamp_; }
  // Whether each predecessor was visible when this transaction read its version.
  [[nodiscard]] bool are_predecessors_visible() const { return are_predecessors_visible_; }
  // True if it has started from a provisional version that will never commit.
  [[nodiscard]] bool has_aborted_predecessor() const;
  // False if a commit vote cannot name a predecessor, because its outcome precedes it in the log.
  [[nodiscard]] bool allows_conditional_vote() const;
  // Returns the predecessors on which a commit vote is conditional.
  [[nodiscard]] std::vector<TransactionId> list_vote_conditions() const;
  // Returns the direct and indirect predecessors that some shard can have yet to prepare.
  [[nodiscard]] std::vector<TransactionId> list_preparing_ids() const;
  // Returns the highest commit timestamp of the predecessors that have committed, or 0.
  [[nodiscard]] Timestamp find_max_commit_timestamp() const;
  // Waits for the end of each predecessor that has a commit vote. Returns false if any has aborted,
  // or after a timeout.
  [[nodiscard]] Task<bool> wait_for_predecessors(EventLoop& loop) const;

  ReceivedReceipts receipts;

 private:
  void remove_prepared_ids(std::vector<TransactionId>& ids) const;

  std::vector<ShardTransactionPointer> predecessors_;
  std::vector<TransactionId> preparing_ids_;
  Timestamp visible_timestamp_ = 0;
  Timestamp revealed_timestamp_ = 0;
  bool are_predecessors_visible_ = true;
  bool can_release_early_ = false;
};

// Returns the 40001 error for a transaction that has started from an aborted provisional version.
SqlError make_predecessor_error(ShardId shard_id);

}  // namespace tessera
