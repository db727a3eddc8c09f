#pragma once

#include <list>
#include <optional>

#include "coordinator/state/session_transaction.h"

namespace tessera {

// A statement's request for a table lock that another transaction has announced
// (lock_announcements.h).
//
// All such requests go to one shard, so a loop sends only kMaxSentCount at a time for each table
// and mode. The others wait in the loop's LockQueue, until one of those has ended or the
// announcement has. In the latter case they need no request at all. The shard's queue thus grows
// with the number of loops, and not with that of the connections (journal/ddl-on-busy-tables.md).
//
// No deadlock probe can follow a wait on the loop. A request is therefore sent at once when another
// transaction waits for its session: see SessionTransaction::record_blocked_waiter.
class QueuedLockRequest {
 public:
  static constexpr size_t kMaxSentCount = 4;

  // `announced_oid` is as in LockAnnouncement. With `skips_queue`, the request never waits on the
  // loop.
  QueuedLockRequest(LoopContext& loop, SessionTransaction& transaction, uint32_t announced_oid,
                    LockMode mode, bool skips_queue);
  QueuedLockRequest(const QueuedLockRequest&) = delete;
  QueuedLockRequest& operator=(const QueuedLockRequest&) = delete;
  ~QueuedLockRequest();

  // Returns the result of `send_request()`, or nothing if the announcement has ended before that
  // call. Throws 55P03 after lock_timeout, and the error of a cancellation.
  template <typename Result>
  Task<std::optional<Result>> run_request(absl::FunctionRef<Task<Result>()> send_request) {
    if (!co_await wait_for_admission()) co_return std::nullopt;
    try {
      co_return co_await send_request();
    } catch (const SqlError& error) {
      // The others would otherwise wait for the unavailable shard one after another.
      if (error.sqlstate == SqlState::kSerializationFailure) admit_waiters(SIZE_MAX);
      throw;
    }
  }

  // Wakes the waiters of `loop` whose announcements have ended.
  static void release_waiters(LoopContext& loop);

  // True while the request waits on the loop.
  [[nodiscard]] bool is_waiting() const { return state_ == State::kWaiting; }
  [[nodiscard]] Duration get_wait_duration() const {
    return (is_waiting() ? loop_.event_loop.get_time() : admission_time_) - start_time_;
  }
  // Returns the transaction ids of the sessions whose sent requests this one waits behind.
  [[nodiscard]] std::vector<TransactionId> list_preceding_ids() const;

 private:
  enum class State : uint8_t { kNew, kWaiting, kSent, kReleased };

  Task<bool> wait_for_admission();
  void leave_waiters(State state);
  void admit_waiters(size_t max_sent_count);

  LoopContext& loop_;
  SessionTransaction& transaction_;
  const LockQueue::Key key_;
  const bool skips_queue_;
  const TimePoint start_time_ = loop_.event_loop.get_time();
  TimePoint admission_time_ = start_time_;
  State state_ = State::kNew;
  // In kWaiting and kSent, the position in that list of the LockQueue.
  std::list<QueuedLockRequest*>::iterator position_;
};

}  // namespace tessera
