#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/wait_queue.h"
#include "sql/plan/shard_access.h"

namespace tessera {

// The rows that the SKIP LOCKED statements of one coordinator event loop try to lock. Such an
// attempt gets the lock, or finds that another transaction has had it. So a statement can skip a
// row for which another one has made an attempt since its own start (journal/job-queues.md).
class LockAttempts {
 public:
  // The probe is positive, so it distinguishes the rows that have had one key.
  using RowId = std::tuple<RelationId, ShardId, std::string, RowProbe, RowLockMode>;

  // One statement's use of the attempts. It must exist before the statement reads its rows.
  class Consumer {
   public:
    Consumer(LockAttempts& attempts, RelationId relation_id);
    Consumer(const Consumer&) = delete;
    Consumer& operator=(const Consumer&) = delete;
    ~Consumer();

    // Returns how many rows the recent statements on the relation have needed beyond their results.
    [[nodiscard]] size_t estimate_skipped_rows() const;
    void record_skipped_rows(size_t row_count);

    // Returns false if the caller can skip the row. Otherwise it must send a request for its lock
    // before it suspends, and call finish_attempts after the response.
    bool try_start_attempt(RowId row);
    void finish_attempts();
    // Returns when the attempts that have let the statement skip rows are finished. Throws a
    // recheck error after a timeout, because deadlock detection does not see this wait.
    Task<> wait_for_other_attempts();

   private:
    LockAttempts& attempts_;
    RelationId relation_id_;
    uint64_t start_number_;
    // That of its unfinished attempts, or 0.
    uint64_t request_number_ = 0;
    std::vector<uint64_t> awaited_numbers_;
  };

  explicit LockAttempts(EventLoop& loop) : loop_(loop) {}

 private:
  void remove_old_attempts();

  EventLoop& loop_;
  // Consumers and requests are numbered together, in the order of their starts.
  uint64_t last_number_ = 0;
  absl::btree_set<uint64_t> consumer_numbers_;
  absl::btree_set<uint64_t> open_request_numbers_;
  WaitQueue request_finished_;
  // The number of the latest request for each row, and all attempts in the order of their starts.
  absl::flat_hash_map<RowId, uint64_t> request_numbers_;
  std::deque<std::pair<RowId, uint64_t>> history_;
  size_t history_byte_count_ = 0;
  // Moving averages for estimate_skipped_rows.
  absl::flat_hash_map<RelationId, double> skipped_row_counts_;
};

}  // namespace tessera
