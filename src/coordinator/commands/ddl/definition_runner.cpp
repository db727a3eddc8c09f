#include "coordinator/commands/ddl/definition_runner.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/enums.h"
#include "coordinator/commands/ddl/routine_links.h"
#include "coordinator/commands/ddl/schema_change_runner.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/truncate.h"
#include "coordinator/commands/indexes/index_ddl.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {
namespace {

// `statement` creates a table or an index, or is a schema change.
bool can_define_row_expressions(const ast::Statement& statement) {
  const auto* change = std::get_if<ast::SchemaChangeStatement>(&statement.node);
  return change == nullptr || std::holds_alternative<ast::AlterStatement>(change->change->node) ||
         std::holds_alternative<ast::CreateDomainStatement>(change->change->node) ||
         std::holds_alternative<ast::CreateSchemaStatement>(change->change->node);
}

Task<std::optional<std::string_view>> dispatch_definition(SessionContext& session,
                                                          TransactionBlock& block,
                                                          const CompiledStatement& compiled,
                                                          const Row& parameters) {
  const ast::Statement& statement = *compiled.syntax;
  const absl::Cleanup cleanup = [&] { session.catalog.clear_definition_types(); };
  if (std::holds_alternative<ast::CreateTableStatement>(statement.node) ||
      std::holds_alternative<ast::CreateIndexStatement>(statement.node) ||
      std::holds_alternative<ast::SchemaChangeStatement>(statement.node)) {
    co_await session.catalog.lock_definition_types(statement.referenced_tables);
    for (const DescriptorPtr& type : session.catalog.get_definition_types()) {
      if (type && type->kind == RelationKind::kType)
        co_await session.access.require_privilege(type, kUsagePrivilege);
    }
    if (can_define_row_expressions(statement)) co_await link_definition_routines(session);
  }
  if (const auto* create = std::get_if<ast::CreateTableStatement>(&statement.node)) {
    session.transaction.check_writable("CREATE TABLE");
    co_await create_table(session, *create);
    co_return "CREATE TABLE";
  }
  if (const auto* create = std::get_if<ast::CreateSequenceStatement>(&statement.node)) {
    session.transaction.check_writable("CREATE SEQUENCE");
    co_await create_sequence(session, *create);
    co_return "CREATE SEQUENCE";
  }
  if (const auto* truncate = std::get_if<ast::TruncateStatement>(&statement.node)) {
    co_await truncate_tables(session, *truncate);
    co_return "TRUNCATE TABLE";
  }
  if (const auto* change = std::get_if<ast::SchemaChangeStatement>(&statement.node)) {
    session.command_tag = co_await run_schema_change(session, block, *change->change,
                                                     compiled.parameter_types, parameters);
    co_return session.command_tag;
  }
  if (const auto* create = std::get_if<ast::CreateIndexStatement>(&statement.node)) {
    co_await create_index(session, block, *create);
    co_return "CREATE INDEX";
  }
  if (const auto* drop = std::get_if<ast::DropIndexStatement>(&statement.node)) {
    co_await drop_indexes(session, block, *drop);
    co_return "DROP INDEX";
  }
  if (const auto* reindex = std::get_if<ast::ReindexStatement>(&statement.node)) {
    co_await rebuild_indexes(session, block, *reindex);
    co_return "REINDEX";
  }
  co_return std::nullopt;
}

}  // namespace

Task<std::optional<std::string_view>> run_definition(SessionContext& session,
                                                     TransactionBlock& block,
                                                     const CompiledStatement& compiled,
                                                     const Row& parameters) {
  std::unique_ptr<SqlError> failure;
  try {
    const auto command_tag = co_await dispatch_definition(session, block, compiled, parameters);
    if (command_tag) session.catalog.clear_new_names();
    if (command_tag) co_await reject_changed_active_tables(session);
    co_return command_tag;
  } catch (SqlError& error) {
    if (error.sqlstate != SqlState::kUndefinedFunction) throw;
    failure = std::make_unique<SqlError>(std::move(error));
  }
  co_await reject_type_name_call(session.catalog, *failure);
  throw SqlError(std::move(*failure));
}

}  // namespace tessera
