#pragma once

#include <string_view>
#include <utility>

#include "coordinator/commands/ddl/temporary_tables.h"
#include "coordinator/session/portal_table.h"
#include "coordinator/state/savepoint_stack.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// PostgreSQL's transaction state machine. Outside a block, statements run in an implicit
// transaction, which lasts until the end of the Query message or until Sync.
class TransactionBlock {
 public:
  // The other statements of an implicit transaction, from the view of the next one.
  enum class OtherStatements : uint8_t { kNone, kEarlierInPipeline, kSameQueryOrRoutine };

  TransactionBlock(SessionContext& session, PortalTable& portals)
      : session_(session), portals_(portals), savepoints_(session, portals) {}

  [[nodiscard]] BlockStatus get_status() const { return status_; }
  [[nodiscard]] bool has_implicit_transaction() const {
    return is_open_ && status_ == BlockStatus::kIdle;
  }

  // Starts a transaction if none is open. In a failed block, throws 25P02 unless `syntax` is null
  // or ends the block or rolls back to a savepoint.
  void admit_statement(const ast::Statement* syntax);
  // Records that the transaction has other statements than the next one.
  void mark_several_statements() { other_statements_ = OtherStatements::kSameQueryOrRoutine; }
  [[nodiscard]] OtherStatements get_other_statements() const { return other_statements_; }
  void set_other_statements(OtherStatements statements) { other_statements_ = statements; }
  [[nodiscard]] bool has_single_statement() const {
    return status_ == BlockStatus::kIdle && other_statements_ == OtherStatements::kNone;
  }
  // As in PostgreSQL, COMMIT or ROLLBACK in a routine also ends a pipeline's earlier statements.
  [[nodiscard]] bool can_end_in_routine() const {
    return status_ == BlockStatus::kIdle &&
           other_statements_ != OtherStatements::kSameQueryOrRoutine;
  }
  // For a statement that has no effect outside a block.
  void warn_outside_block(std::string_view command);
  // Throws 25P01 if the statement is alone in its transaction.
  void reject_outside_block(std::string_view command) const;
  // Throws 25001 unless the statement is alone in its transaction. That transaction must then
  // commit before the next statement of a pipeline, as in PostgreSQL.
  void reject_inside_block(std::string_view command);
  [[nodiscard]] bool needs_immediate_commit() const { return needs_immediate_commit_; }

  // Starts or ends a security-restricted operation, and returns the previous state.
  bool exchange_security_restriction(bool is_restricted) {
    return std::exchange(is_security_restricted_, is_restricted);
  }
  // Throws 42501 within one. `action` would leave state in the session.
  void reject_if_restricted(std::string_view action) const;

  // Runs a transaction control statement and returns the command tag.
  Task<std::string_view> run_statement(const ast::TransactionStatement& statement);
  // Whether a request of the transaction's last statement may commit it on its shard.
  [[nodiscard]] bool can_commit_in_statement() const;
  // Ends the transaction, also when it throws.
  Task<> commit_transaction(bool is_chained = false);
  // For COMMIT or ROLLBACK in a routine, which continues in a new implicit transaction.
  Task<> restart_transaction(bool is_commit, bool is_chained);
  // Replaces an `error` that would make the client repeat a routine which has committed a part of
  // its writes. Call it before an error leaves the session.
  void report_partial_commit(SqlError& error) const;
  // Call it at ReadyForQuery. Until then, any error aborts the routine's last transaction.
  void clear_partial_commit() { has_partial_commit_ = false; }
  SavepointStack& get_savepoints() { return savepoints_; }
  // Rolls back to the innermost savepoint or, without one, aborts. Either releases the locks at
  // once. A block then fails every statement until it ends or returns to a savepoint.
  void fail_transaction();
  // The same, ignoring savepoints.
  void fail_whole_transaction();
  // Aborts, and ends the block. `keeps_modes` is for a chained transaction.
  void abort_transaction(bool keeps_modes);

 private:
  Task<std::string_view> run_savepoint_statement(const ast::TransactionStatement& statement);
  [[nodiscard]] bool has_precommit_work() const;
  // Runs the deferred checks and the ON COMMIT actions, and records a lost invalidation.
  Task<CommitActionKeys> run_precommit_work();
  void reset_state(BlockStatus status);

  SessionContext& session_;
  PortalTable& portals_;
  SavepointStack savepoints_;
  BlockStatus status_ = BlockStatus::kIdle;
  bool is_open_ = false;
  OtherStatements other_statements_ = OtherStatements::kNone;
  bool needs_immediate_commit_ = false;
  // The block has failed, and its transaction is still open for a rollback to a savepoint.
  bool is_recoverable_ = false;
  // ROLLBACK TO has failed for an existing savepoint. Drivers only log that error, because in
  // PostgreSQL it implies a lost connection, so COMMIT must fail too.
  bool has_failed_rollback_ = false;
  // A COMMIT in a routine can have committed writes.
  bool has_partial_commit_ = false;
  bool is_security_restricted_ = false;
};

}  // namespace tessera
