#pragma once

#include "coordinator/execution/statement_compiler.h"

namespace tessera {

// Lets an attempt of a client's statement run beside the round that validates its cached
// definitions and privileges. Such an attempt can be undone, and nothing that it has read reaches
// the client before confirm_attempt.
class StatementValidation {
 public:
  StatementValidation(SessionContext& session, StatementCompiler& compiler)
      : session_(session),
        compiler_(compiler),
        cache_validation_(session.transaction.get_cache_validation()) {}
  StatementValidation(const StatementValidation&) = delete;
  StatementValidation& operator=(const StatementValidation&) = delete;
  ~StatementValidation() { set_pending(false); }

  // Precedes the attempt's lookups, which can then run under a CacheValidation::Deferral.
  void begin_attempt() { mark_ = cache_validation_.create_mark(); }
  // Follows them. Returns false if the attempt must call validate_before_attempt.
  bool try_defer_validation(const CompiledStatement& compiled, bool is_last_statement);
  // Returns false if the lookups must be repeated.
  Task<bool> validate_before_attempt() { return cache_validation_.confirm_mark(mark_); }
  // Whether the shards must be able to undo the attempt's only request.
  [[nodiscard]] bool needs_undo_mark() const { return is_pending_ && has_unchecked_writes_; }

  // Returns false if the attempt's rows, row count or error need confirm_attempt.
  bool try_confirm_attempt();
  // Throws kStalePlan if the attempt has used an outdated definition, or 42501.
  Task<> confirm_attempt(std::shared_ptr<const CompiledStatement> compiled);
  // The same for an attempt that has failed. Returns the error to report or to retry.
  Task<SqlError> confirm_failure(std::shared_ptr<const CompiledStatement> compiled, SqlError error);

 private:
  void set_pending(bool is_pending) {
    if (std::exchange(is_pending_, is_pending) != is_pending)
      session_.statement->has_deferred_validation = is_pending;
  }

  SessionContext& session_;
  StatementCompiler& compiler_;
  CacheValidation& cache_validation_;
  CacheValidation::Mark mark_;
  bool is_pending_ = false;
  // That of SessionSequenceValues at the start of the attempt.
  uint64_t unvalidated_count_ = 0;
  bool has_unchecked_writes_ = false;
};

}  // namespace tessera
