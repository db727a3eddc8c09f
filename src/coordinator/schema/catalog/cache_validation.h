#pragma once

#include <exception>
#include <utility>

#include "coordinator/state/loop_context.h"
#include "pgwire/session.h"

namespace tessera {

class SessionTransaction;

// Compares the loop's DescriptorCache with the catalog timestamp of a round that is fresh for the
// arrival of a session's statement. Statements of one transaction that have arrived together share
// the round.
class CacheValidation {
 public:
  // The state of the cache before a use that is validated later.
  struct Mark {
    Timestamp validity_limit = 0;
    uint64_t generation = 0;
  };

  // Lets lookups use the cache at once. The caller must pass a Mark from before them to
  // confirm_mark, before their results have an effect that cannot be undone.
  class [[nodiscard]] Deferral {
   public:
    explicit Deferral(CacheValidation& owner)
        : owner_(owner), was_deferred_(std::exchange(owner.is_deferred_, true)) {}
    Deferral(const Deferral&) = delete;
    Deferral& operator=(const Deferral&) = delete;
    ~Deferral() { owner_.is_deferred_ = was_deferred_; }

   private:
    CacheValidation& owner_;
    const bool was_deferred_;
  };

  CacheValidation(LoopContext& loop, SessionTransaction& transaction, SessionClient& client)
      : loop_(loop), transaction_(transaction), client_(client) {}

  // Returns false unless the cache is valid, or a Deferral exists. Requests the round.
  bool try_use_cache();
  // Waits for the round, and refreshes the cache if necessary. Returns the round's catalog
  // timestamp. Throws 40001.
  Task<Timestamp> validate_cache();
  // The same for a round that is fresh for this call.
  Task<> apply_committed_changes();

  [[nodiscard]] Mark create_mark() const {
    return {loop_.change_tracker.get_validity_limit(), loop_.descriptor_cache.get_generation()};
  }
  // Returns true if the cache is known to have been valid at `mark`. Requests the round.
  bool try_confirm_mark(const Mark& mark);
  // Includes validate_cache. Returns false if entries that were cached at `mark` can be outdated.
  Task<bool> confirm_mark(Mark mark);

  // Runs the Task of `work` under a Deferral. If it fails, and outdated entries can be the cause,
  // it runs again with a valid cache.
  template <typename Work>
  auto run_deferred(Work work) -> decltype(work()) {
    const Mark mark = create_mark();
    const uint64_t use_count = deferred_use_count_;
    std::exception_ptr failure;
    try {
      const Deferral deferral(*this);
      co_return co_await work();
    } catch (const SqlError& error) {
      if (deferred_use_count_ == use_count || !can_depend_on_definitions(error)) throw;
      failure = std::current_exception();
    }
    if (co_await confirm_mark(mark)) std::rethrow_exception(failure);
    co_return co_await work();
  }
  // False for cancellations, lock timeouts, and errors that ask for a retry.
  static bool can_depend_on_definitions(const SqlError& error);

  // The next transaction can follow one that has seen the rows of a later change.
  void end_transaction() {
    ended_read_count_ = client_.get_read_count();
    round_ = 0;
  }

 private:
  RoundNumber request_round();

  LoopContext& loop_;
  SessionTransaction& transaction_;
  SessionClient& client_;
  // The last result of request_round, or 0, and what it is for.
  RoundNumber round_ = 0;
  TimePoint request_time_;
  uint64_t read_count_ = 0;
  uint64_t statement_number_ = 0;
  // SessionClient::get_read_count at the end of the last transaction.
  uint64_t ended_read_count_ = 0;
  bool is_deferred_ = false;
  uint64_t deferred_use_count_ = 0;
};

}  // namespace tessera
