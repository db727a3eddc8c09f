#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "coordinator/execution/command_runner.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/routines/procedural/compiled_routine.h"
#include "coordinator/routines/procedural/session_evaluator.h"

namespace tessera::procedural {

// Compiles and runs the SQL of a routine at the innermost level of the session's statement stack.
class SessionSqlRunner final : public EmbeddedSqlRunner {
 public:
  SessionSqlRunner(SessionContext& session, CommandRunner& commands, CompiledRoutine& routine,
                   VariableStore& variables, SessionEvaluator& evaluator)
      : EmbeddedSqlRunner(routine.syntax, variables, evaluator),
        session_(session),
        commands_(commands),
        compiled_routine_(routine),
        session_evaluator_(evaluator),
        compiler_(commands.get_compiler()),
        plan_charge_(session.memory_account) {}

  // Both return a portal that has not started. The second runs the earlier statements of a text
  // that has several.
  Task<Portal> create_portal(const EmbeddedSql& sql);
  Task<Portal> create_portal(const DynamicSql& sql);
  Task<Portal> create_portal(const Query& query) {
    return std::visit([this](const auto& sql) { return this->create_portal(sql); }, query);
  }
  // Returns the variables that receive the outputs of `portal`, which is for the CALL in `sql`.
  Task<TargetList> resolve_call_targets(const EmbeddedSql& sql, const Portal& portal);
  // Writes the next rows to `sink`. Returns the count of the command tag. With `is_expression`,
  // PG_CONTEXT omits the text of the query.
  Task<uint64_t> run_portal(Portal& portal, RowSink& sink, size_t max_row_count,
                            bool is_expression = false);
  // A query ends after `max_row_count` rows.
  Task<SqlResult> read_first_row(Portal portal, size_t max_row_count = kNoRowLimit,
                                 bool is_expression = false);
  // Follows a statement that run_portal has not run.
  void end_statement();

 private:
  // A static statement or an expression, as this call of the routine uses it.
  struct StatementUse {
    // Never null. Other calls can share it.
    std::shared_ptr<const SessionStatement> cached;
    // SessionCatalog::get_generation when `cached` was known to be current.
    uint64_t catalog_generation = 0;
    // Null until a portal needs it. It is private, because a portal can plan it again with
    // uncommitted DDL or another search_path.
    PreparedStatementPtr prepared;
    // Its part of `plan_charge_`.
    size_t charged_size = 0;

    // `parameters` have the types of `cached`.
    Portal create_portal(Row parameters);
  };
  struct ElementAssignment {
    PreparedStatementPtr statement;
    std::vector<DataType> parameter_types;
    size_t charged_size = 0;
  };

  // Returns the entry of `statements_`, which starts with the routine's shared statement. The
  // reference is valid until a call for another `sql`.
  StatementUse& get_use(const EmbeddedSql& sql);
  const CachedStatement& get_statement(const EmbeddedSql& sql) override {
    return *get_use(sql).cached;
  }
  Task<> compile_statement(const EmbeddedSql& sql) override;
  Task<SqlResult> run_expression(const EmbeddedSql& sql, Row parameters) override {
    return read_first_row(get_use(sql).create_portal(std::move(parameters)), /*max_row_count=*/2,
                          /*is_expression=*/true);
  }
  Task<SqlResult> run_assignment(const Indirection* site, SyntaxBuilder build_syntax,
                                 const std::vector<DataType>& types, Row parameters) override;
  // Charges the newly compiled `statement` in place of the one that `charged_size` is for.
  void charge_statement(const PreparedStatement& statement, size_t& charged_size);
  Task<uint64_t> dispatch_portal(Portal& portal, RowSink& sink, size_t max_row_count);

  SessionContext& session_;
  CommandRunner& commands_;
  CompiledRoutine& compiled_routine_;
  SessionEvaluator& session_evaluator_;
  StatementCompiler& compiler_;
  absl::flat_hash_map<const EmbeddedSql*, StatementUse> statements_;
  // For assign_element, by the first subscript.
  absl::flat_hash_map<const Indirection*, ElementAssignment> element_assignments_;
  // For the statements that this call has compiled.
  AccountCharge plan_charge_;
};

// Returns the argument of run_portal for a caller that needs only `max_row_count` rows.
size_t choose_row_limit(const Portal& portal, size_t max_row_count);

}  // namespace tessera::procedural
