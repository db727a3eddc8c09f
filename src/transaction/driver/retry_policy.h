#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "transaction/undo_reason.h"

namespace tessera {

// Decides whether a failed statement of one transaction may be undone and run again (README.md).
// A statement consists of the commands from its savepoint id on.
class RetryPolicy {
 public:
  // The command begins a statement that the session can run again.
  void record_attempt(uint32_t command_id) {
    attempt_command_id_ = command_id;
    if (!follows_deadlock(command_id)) deadlock_retry_count_ = 0;
  }
  // The command repeats the victim of a deadlock.
  void record_deadlock_retry(uint32_t command_id) {
    deadlock_retry_command_id_ = command_id;
    ++deadlock_retry_count_;
  }
  // The command repeats a statement that has kept its locks, so it can lock rows out of order.
  void record_recheck_retry(uint32_t command_id) { recheck_retry_command_id_ = command_id; }
  // For a locking request whose shard keeps no undo mark.
  void record_unmarked_request(uint32_t command_id) {
    previous_unmarked_command_id_ = std::exchange(unmarked_command_id_, command_id);
  }
  // The shard has responded to that request with kStalePlan or an error of
  // keeps_unwritten_transaction, so it either has written nothing or has aborted the transaction.
  void record_unmarked_failure() { unmarked_command_id_ = previous_unmarked_command_id_; }
  // For a locking request to several shards, which acquires its locks in no defined order.
  void record_unordered_request(uint32_t command_id) { unordered_command_id_ = command_id; }
  // The lock wait `wait_id` is part of a cycle, in which it waits for this transaction.
  void record_blocked_wait(uint64_t wait_id) {
    const auto known = std::ranges::find(blocked_wait_ids_, wait_id);
    // Only the last cycle counts, because a probe of an undone attempt can arrive late.
    has_persistent_cycle_ = std::cmp_less(known - blocked_wait_ids_.begin(), undone_wait_count_);
    if (known == blocked_wait_ids_.end()) blocked_wait_ids_.push_back(wait_id);
  }
  void record_undo() {
    undone_wait_count_ = blocked_wait_ids_.size();
    has_persistent_cycle_ = false;
  }

  [[nodiscard]] bool follows_deadlock(uint32_t command_id) const {
    return command_id == deadlock_retry_command_id_;
  }
  [[nodiscard]] bool has_retried_deadlock() const { return deadlock_retry_command_id_ != 0; }
  [[nodiscard]] bool follows_recheck(uint32_t command_id) const {
    return command_id == recheck_retry_command_id_;
  }
  // Whether the command, which locks rows in an order that its client has not chosen, should be a
  // deadlock's victim because it can run again. With `has_ordered_rows`, its second attempt locks
  // the rows in order.
  [[nodiscard]] bool is_preferred_victim(uint32_t command_id, bool has_ordered_rows) const {
    return command_id == attempt_command_id_ &&
           deadlock_retry_count_ < (has_ordered_rows ? 1 : kMaxPreferredRetryCount);
  }
  // Whether a deadlock in any later request of the current attempt would make it run again.
  [[nodiscard]] bool is_attempt_unordered() const {
    return attempt_command_id_ != 0 && unordered_command_id_ >= attempt_command_id_;
  }
  [[nodiscard]] bool allows_retry(uint32_t savepoint_id, UndoReason reason) const {
    if (unmarked_command_id_ >= savepoint_id) return false;
    if (reason != UndoReason::kDeadlock) return true;
    return !has_persistent_cycle_ &&
           (unordered_command_id_ >= savepoint_id || follows_deadlock(savepoint_id) ||
            recheck_retry_command_id_ >= savepoint_id);
  }

 private:
  // After that many, a statement wins by its age, so that short transactions cannot starve it.
  static constexpr uint32_t kMaxPreferredRetryCount = 16;

  // Of the current statement.
  uint32_t deadlock_retry_count_ = 0;
  // The latest such commands, or 0.
  uint32_t attempt_command_id_ = 0;
  uint32_t deadlock_retry_command_id_ = 0;
  uint32_t recheck_retry_command_id_ = 0;
  uint32_t unmarked_command_id_ = 0;
  uint32_t previous_unmarked_command_id_ = 0;
  uint32_t unordered_command_id_ = 0;
  // The first `undone_wait_count_` were recorded before the last undo.
  std::vector<uint64_t> blocked_wait_ids_;
  size_t undone_wait_count_ = 0;
  // A wait has outlasted an undo, so it is for a lock of an earlier statement.
  bool has_persistent_cycle_ = false;
};

}  // namespace tessera
