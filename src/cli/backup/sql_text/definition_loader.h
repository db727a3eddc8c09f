#pragma once

#include "cli/backup/restore_session.h"
#include "cli/backup/sql_text/script_parser.h"

namespace tessera::backup {

// Runs the scripts of one database, each statement in a transaction of its own. A refused statement
// does not stop the others, and runs again in finish_statements, since it can need a later one.
class DefinitionLoader {
 public:
  // See Manifest::dump_release.
  DefinitionLoader(const std::string& database_name, FailureLog& failures,
                   std::string dump_release = "off")
      : database_name_(database_name),
        session_(database_name),
        failures_(failures),
        dump_release_(std::move(dump_release)) {}

  // Postpones a foreign key or a separate check, which must follow the rows.
  void run_statement(ScriptStatement statement);
  void postpone_statement(ScriptStatement statement) { pending_.push_back({std::move(statement)}); }
  // Repeats the refused statements that can precede the rows. pg_dump orders a dependency cycle
  // arbitrarily, such as a table that owns the sequence in the default of its column's domain.
  void retry_statements();
  // Drops the checks and secondary indexes of `table`, and postpones their creation.
  void postpone_constraints(const std::string& table);
  // Runs the postponed statements, and logs those that are refused.
  void finish_statements();

 private:
  // Runs the first of `parts`, and postpones the others. Returns false if it fails or is absent.
  bool create_in_parts(std::vector<ScriptStatement> parts);
  struct PendingStatement {
    ScriptStatement statement;
    std::string error_message{};
  };

  std::optional<QueryError> try_transaction(absl::FunctionRef<void(SqlConnection&)> run_statements);
  std::optional<QueryError> try_statement(const ScriptStatement& statement);
  // Returns false unless `statement`, which has failed with `error`, is a CREATE TABLE whose
  // columns now exist.
  bool create_table_in_parts(const ScriptStatement& statement, const QueryError& error);
  // Creates the pending routines whose unquoted bodies call each other, in one transaction. Returns
  // false if there are none.
  bool create_recursive_routines();
  // Drops the view with one row of NULLs that `statement`, which was refused, should replace.
  void drop_placeholder_view(const ScriptStatement& statement);
  void log_failure(const ScriptStatement& statement, std::string_view cause);

  std::string database_name_;
  RestoreSession session_;
  FailureLog& failures_;
  std::string dump_release_;
  std::vector<PendingStatement> pending_;
  // A view may now read itself, after which nothing else can be defined on it.
  bool is_finishing_ = false;
};

}  // namespace tessera::backup
