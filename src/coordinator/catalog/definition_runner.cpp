#include "coordinator/catalog/definition_runner.h"

#include "coordinator/catalog/alter_table.h"
#include "coordinator/catalog/create_table.h"
#include "coordinator/catalog/drop.h"
#include "coordinator/catalog/truncate.h"
#include "coordinator/indexes/index_ddl.h"
#include "coordinator/sequences/sequence_ddl.h"

namespace tessera {

Task<std::optional<std::string_view>> run_definition(SessionContext& session,
                                                     const TransactionBlock& block,
                                                     const ast::Statement& statement) {
  if (const auto* create = std::get_if<ast::CreateTableStatement>(&statement.node)) {
    co_await create_table(session, *create);
    co_return "CREATE TABLE";
  }
  if (const auto* drop = std::get_if<ast::DropTableStatement>(&statement.node)) {
    co_await drop_relations(session, *drop);
    co_return drop->is_sequence ? "DROP SEQUENCE" : "DROP TABLE";
  }
  if (const auto* create = std::get_if<ast::CreateSequenceStatement>(&statement.node)) {
    co_await create_sequence(session, *create);
    co_return "CREATE SEQUENCE";
  }
  if (const auto* truncate = std::get_if<ast::TruncateStatement>(&statement.node)) {
    co_await truncate_tables(session, *truncate);
    co_return "TRUNCATE TABLE";
  }
  if (const auto* alter = std::get_if<ast::AlterColumnOptionsStatement>(&statement.node)) {
    co_await alter_column_options(session, *alter);
    co_return "ALTER TABLE";
  }
  if (const auto* alter = std::get_if<ast::AddPrimaryKeyStatement>(&statement.node)) {
    co_await add_table_primary_key(session, *alter);
    co_return "ALTER TABLE";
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

}  // namespace tessera
