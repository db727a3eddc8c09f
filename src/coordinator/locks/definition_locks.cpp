#include "coordinator/locks/definition_locks.h"

#include "coordinator/access_control/role_directory.h"
#include "coordinator/ddl/table_storage.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

bool needs_access_exclusive(const ast::AlterAction& action) {
  using enum ast::AlterAction::Kind;
  constexpr ast::AlterAction::Kind kWeakerKinds[] = {kSetColumnOptions, kResetColumnOptions,
                                                     kTuneColumn,       kValidateConstraint,
                                                     kSetOptions,       kResetOptions};
  if (action.kind == kAddConstraint) return action.constraints.foreign_keys.empty();
  return std::ranges::count(kWeakerKinds, action.kind) == 0;
}

std::vector<ast::TableName> list_altered_relations(const ast::Statement& statement) {
  if (const auto* truncate = std::get_if<ast::TruncateStatement>(&statement.node))
    return truncate->tables;
  const auto* change = std::get_if<ast::SchemaChangeStatement>(&statement.node);
  if (change == nullptr) return {};
  std::span<const ast::ObjectName> objects;
  if (const auto* drop = std::get_if<ast::DropStatement>(&change->change->node)) {
    objects = drop->objects;
  } else if (const auto* sequence =
                 std::get_if<ast::AlterSequenceStatement>(&change->change->node)) {
    objects = {&sequence->object, 1};
  } else if (const auto* rename = std::get_if<ast::RenameStatement>(&change->change->node)) {
    objects = {&rename->object, 1};
  } else if (const auto* alter = std::get_if<ast::AlterStatement>(&change->change->node);
             alter != nullptr && std::ranges::any_of(alter->actions, needs_access_exclusive)) {
    objects = {&alter->object, 1};
  }
  std::vector<ast::TableName> names;
  for (const ast::ObjectName& object : objects) {
    if (object.kind == ast::ObjectKind::kTable || object.kind == ast::ObjectKind::kSequence)
      names.push_back(object.name);
  }
  return names;
}

// Returns the table or the index of a concurrent index operation, or null.
const ast::TableName* find_concurrent_target(const ast::Statement& statement) {
  if (const auto* create = std::get_if<ast::CreateIndexStatement>(&statement.node))
    return create->is_concurrent ? &create->table : nullptr;
  if (const auto* drop = std::get_if<ast::DropIndexStatement>(&statement.node))
    return drop->is_concurrent ? drop->indexes.data() : nullptr;
  const auto* reindex = std::get_if<ast::ReindexStatement>(&statement.node);
  return reindex != nullptr && reindex->is_concurrent ? &reindex->relation : nullptr;
}

bool is_shared_relation(const DescriptorPtr& relation) {
  return relation && (relation->kind == RelationKind::kTable || relation->sequence) &&
         relation->persistence != RelationPersistence::kTemporary;
}

// Returns false if an unreachable coordinator can still have readers of `table`.
Task<bool> wait_for_readers(SessionContext& session, const RelationDescriptor& table) {
  const bool is_complete = co_await session.access_share_locks.announce_lock(table, Duration());
  co_await session.access_share_locks.exclude_other_sessions(table, LockWaitPolicy::kWait);
  co_return is_complete;
}

}  // namespace

Task<> lock_owned_tables(SessionContext& session, const ast::Statement& statement) {
  if (session.settings.get_transaction_modes().is_read_only) co_return;
  SessionCatalog& catalog = session.catalog;
  if (const ast::TableName* name = find_concurrent_target(statement)) {
    DescriptorPtr relation = co_await catalog.find_relation(*name, Source::kCatalog);
    if (relation && relation->kind == RelationKind::kIndex) {
      const CatalogKey key = catalog.make_key({relation->schema, relation->index_table});
      relation = co_await catalog.find_entry(key, Source::kCatalog);
    }
    if (is_shared_relation(relation)) co_await session.access_share_locks.lock_table(*relation);
  }
  for (const ast::TableName& name : list_altered_relations(statement)) {
    const DescriptorPtr table = co_await catalog.find_relation(name, Source::kCatalog);
    if (!is_shared_relation(table)) continue;
    const RoleRights rights = co_await session.access.load_rights();
    if (rights.has_rights_of(get_owner_oid(*table))) co_await wait_for_readers(session, *table);
  }
}

Task<> lock_altered_tables(SessionContext& session, const ast::Statement& statement) {
  if (session.settings.get_transaction_modes().is_read_only) co_return;
  for (const ast::TableName& name : list_altered_relations(statement)) {
    // The statement reports a name that is not that of a table.
    if (is_shared_relation(co_await session.catalog.find_relation(name, Source::kCatalog)))
      co_await exclude_table_readers(session, co_await session.catalog.lock_relation(name));
  }
}

Task<DescriptorPtr> exclude_table_readers(SessionContext& session, DescriptorPtr table) {
  if (!is_shared_relation(table) || co_await wait_for_readers(session, *table)) co_return table;
  // An unreachable coordinator discards its range of a sequence by itself.
  if (table->sequence) co_return table;
  RelationDescriptor changed = *table;
  ++changed.lock_revocation_count;
  const DescriptorPtr stored = co_await store_table_version(session, table, std::move(changed));
  session.access_share_locks.retain_lock(*stored);
  co_return stored;
}

}  // namespace tessera
