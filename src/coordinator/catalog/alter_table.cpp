#include "coordinator/catalog/alter_table.h"

#include "coordinator/catalog/column_options.h"
#include "coordinator/catalog/distribution.h"
#include "coordinator/catalog/table_constraints.h"
#include "coordinator/catalog/table_storage.h"
#include "sql/binder/table_definition.h"

namespace tessera {
namespace {

// Returns null if IF EXISTS skips the statement.
Task<DescriptorPtr> lock_altered_table(SessionContext& session, const ast::TableName& table,
                                       bool if_exists) {
  session.transaction.check_writable("ALTER TABLE");
  DescriptorPtr relation = co_await session.catalog.lock_table(table);
  if (relation) co_return relation;
  if (!if_exists) throw make_undefined_table_error(table);
  session.send_notice(
      NoticeSeverity::kNotice,
      {SqlState::kSuccessfulCompletion, R"(relation "{}" does not exist, skipping)", table.name});
  co_return nullptr;
}

}  // namespace

Task<> alter_column_options(SessionContext& session,
                            const ast::AlterColumnOptionsStatement& statement) {
  const DescriptorPtr table =
      co_await lock_altered_table(session, statement.table, statement.if_exists);
  if (!table) co_return;
  RelationDescriptor changed = *table;
  for (const auto& change : statement.changes) apply_column_option(change, changed);
  co_await store_table_version(session, table, std::move(changed));
}

Task<> add_table_primary_key(SessionContext& session,
                             const ast::AddPrimaryKeyStatement& statement) {
  DescriptorPtr table = co_await lock_altered_table(session, statement.table, statement.if_exists);
  if (!table) co_return;
  if (statement.constraints.primary_key) {
    RelationDescriptor changed = *table;
    bind_constraints(statement.constraints, session.create_binding_context({}), changed);
    co_await name_primary_key(session, statement.constraints, changed);
    table = co_await rewrite_table(session, table, std::move(changed), "adding a primary key to");
  }
  co_await add_enforcing_constraints(session, table, statement.constraints);
}

}  // namespace tessera
