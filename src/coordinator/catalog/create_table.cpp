#include "coordinator/catalog/create_table.h"

#include "coordinator/catalog/distribution.h"
#include "coordinator/catalog/table_constraints.h"
#include "coordinator/catalog/table_storage.h"
#include "coordinator/sequences/sequence_ddl.h"
#include "sql/binder/table_definition.h"

namespace tessera {

Task<bool> is_creation_skipped(SessionContext& session, const RelationDescriptor& entry,
                               bool if_not_exists) {
  const DescriptorPtr existing =
      co_await session.catalog.find_entry(get_catalog_key(entry), SessionCatalog::Source::kCatalog);
  if (!existing) co_return false;
  if (existing->kind == RelationKind::kEnum) throw make_duplicate_entry_error(*existing);
  if (!if_not_exists) throw make_duplicate_entry_error(entry);
  SqlError notice = make_duplicate_entry_error(entry);
  notice.message += ", skipping";
  session.send_notice(NoticeSeverity::kNotice, notice);
  co_return true;
}

Task<> create_table(SessionContext& session, ast::CreateTableStatement statement) {
  session.transaction.check_writable("CREATE TABLE");
  RelationDescriptor table =
      co_await session.catalog.prepare_entry(statement.table, RelationKind::kTable);
  if (statement.if_not_exists) {
    if (co_await is_creation_skipped(session, table, /*if_not_exists=*/true)) co_return;
  }
  for (ast::ColumnDefinition& column : statement.columns) {
    co_await prepare_column_default(session, table, column);
  }
  bind_table_elements(statement, session.create_binding_context({}), table);
  co_await name_primary_key(session, statement.constraints, table);
  assign_relation_id(session, table);
  assign_single_shard(session, table);
  const DescriptorPtr stored = co_await session.catalog.insert_entry(std::move(table));
  co_await add_sequence_dependencies(session, *stored);
  co_await create_on_shards(session, *stored);
  // A new table has no rows that could violate a key.
  for (auto& key : statement.constraints.foreign_keys) key.is_not_valid = false;
  co_await add_enforcing_constraints(session, stored, statement.constraints);
}

}  // namespace tessera
