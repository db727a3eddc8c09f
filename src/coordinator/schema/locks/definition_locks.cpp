#include "coordinator/schema/locks/definition_locks.h"

#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/locks/writer_locks.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

template <typename Node>
const Node* find_change(const ast::Statement& statement) {
  const auto* change = std::get_if<ast::SchemaChangeStatement>(&statement.node);
  return change == nullptr ? nullptr : std::get_if<Node>(&change->change->node);
}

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
  if (const auto* refresh = find_change<ast::RefreshStatement>(statement);
      refresh != nullptr && !refresh->is_concurrent)
    return {refresh->name};
  std::span<const ast::ObjectName> objects;
  if (const auto* drop = find_change<ast::DropStatement>(statement)) {
    objects = drop->objects;
  } else if (const auto* sequence = find_change<ast::AlterSequenceStatement>(statement)) {
    objects = {&sequence->object, 1};
  } else if (const auto* creation = find_change<ast::CreateTriggerStatement>(statement)) {
    objects = {&creation->table, 1};
  } else if (const auto* removal = find_change<ast::DropTriggerStatement>(statement)) {
    objects = {&removal->table, 1};
  } else if (const auto* policy = find_change<ast::PolicyStatement>(statement)) {
    objects = {&policy->table, 1};
  } else if (const auto* rename = find_change<ast::RenameStatement>(statement)) {
    objects = {&rename->object, 1};
  } else if (const auto* alter = find_change<ast::AlterStatement>(statement);
             alter != nullptr && std::ranges::any_of(alter->actions, needs_access_exclusive)) {
    // Readers of the parent need not end before it gets another partition.
    if (const ast::AlterAction& action = alter->actions.front();
        action.kind == ast::AlterAction::Kind::kAttachPartition &&
        alter->object.kind == ast::ObjectKind::kTable)
      return {action.partition.value().table};
    objects = {&alter->object, 1};
  }
  std::vector<ast::TableName> names;
  for (const ast::ObjectName& object : objects) {
    if (object.kind == ast::ObjectKind::kTable || object.kind == ast::ObjectKind::kView ||
        object.kind == ast::ObjectKind::kSequence ||
        object.kind == ast::ObjectKind::kMaterializedView)
      names.push_back(object.name);
  }
  return names;
}

// Returns the shared relations on which `statement` needs ACCESS EXCLUSIVE, without the dependents
// of other relations.
Task<std::vector<DescriptorPtr>> find_altered_relations(SessionCatalog& catalog,
                                                        const ast::Statement& statement) {
  std::vector<DescriptorPtr> relations;
  for (const ast::TableName& name : list_altered_relations(statement))
    relations.push_back(co_await catalog.find_relation(name, Source::kCatalog));
  if (const auto* drop = std::get_if<ast::DropIndexStatement>(&statement.node);
      drop != nullptr && !drop->is_concurrent) {
    for (const ast::TableName& name : drop->indexes)
      relations.push_back(co_await find_lock_target(catalog, name));
  }
  if (const auto* view = find_change<ast::CreateViewStatement>(statement);
      view != nullptr && view->is_replacing) {
    const DescriptorPtr old_view = co_await catalog.find_relation(view->view, Source::kCatalog);
    if (old_view && old_view->kind == RelationKind::kView) relations.push_back(old_view);
  }
  if (const auto* drop = find_change<ast::DropStatement>(statement);
      drop != nullptr && drop->is_cascading &&
      drop->objects.front().kind == ast::ObjectKind::kSchema) {
    std::vector<DescriptorPtr> entries = co_await catalog.list_entries();
    std::erase_if(entries, [&](const DescriptorPtr& entry) {
      return std::ranges::none_of(drop->objects, [&](const ast::ObjectName& object) {
        return object.name.name == entry->schema;
      });
    });
    // A query locks its views, then its tables, then its sequences.
    std::ranges::sort(entries, {}, [](const DescriptorPtr& entry) {
      return std::tuple(entry->kind != RelationKind::kView, entry->kind != RelationKind::kTable,
                        entry->oid);
    });
    relations = std::move(entries);
  }
  std::erase_if(relations, std::not_fn(is_shared_relation));
  co_return relations;
}

// As in PostgreSQL, replacing a view locks its tables first. DDL on one of them can need the view.
Task<> lock_view_sources(SessionContext& session, const ast::CreateViewStatement& statement,
                         const RelationDescriptor& old_view) {
  std::vector<ast::TableName> names = statement.query->referenced_tables;
  names.push_back(statement.view);
  const std::vector<DescriptorPtr> sources =
      co_await session.catalog.find_tables(names, Source::kCatalog);
  for (const DescriptorPtr& source : sources) {
    if (is_shared_relation(source) && source->oid != old_view.oid)
      co_await session.access_share_locks.lock_table(*source);
  }
}

// Returns false if `table` can still have readers, whose locks must be revoked.
Task<bool> wait_for_readers(SessionContext& session, const RelationDescriptor& table) {
  co_await session.access_share_locks.announce_lock(table.get_root_oid());
  co_return co_await session.access_share_locks.exclude_other_sessions(table,
                                                                       LockWaitPolicy::kWait);
}

}  // namespace

bool can_drop_tables(const ast::Statement& statement) {
  using enum ast::ObjectKind;
  const auto* drop = find_change<ast::DropStatement>(statement);
  if (drop == nullptr) return false;
  const ast::ObjectKind kind = drop->objects.front().kind;
  return kind == kTable || kind == kMaterializedView || kind == kSchema || kind == kDatabase;
}

Task<> lock_owned_tables(SessionContext& session, const ast::Statement& statement) {
  if (session.settings.get_transaction_modes().is_read_only) co_return;
  SessionCatalog& catalog = session.catalog;
  co_await lock_indexed_tables(session, statement);
  std::vector<DescriptorPtr> relations = co_await find_altered_relations(catalog, statement);
  if (relations.empty()) co_return;
  const RoleRights rights = co_await session.access.load_rights();
  std::erase_if(relations, [&](const DescriptorPtr& relation) {
    return !rights.has_rights_of(get_owner_oid(*relation));
  });
  if (const auto* view = find_change<ast::CreateViewStatement>(statement);
      view != nullptr && !relations.empty())
    co_await lock_view_sources(session, *view, *relations.front());
  if (relations.size() > 1) {
    std::vector<uint32_t> oids;
    for (const DescriptorPtr& relation : relations) {
      if (std::ranges::count(oids, relation->get_root_oid()) == 0)
        oids.push_back(relation->get_root_oid());
    }
    co_await session.access_share_locks.announce_locks(std::move(oids));
  }
  for (const DescriptorPtr& relation : relations) {
    std::optional<SessionProgress::Scope> progress;
    if (relation->kind == RelationKind::kTable &&
        find_change<ast::AlterStatement>(statement) != nullptr)
      progress.emplace(session.progress, "ALTER TABLE", relation.get());
    session.progress.start_phase("waiting for writers");
    co_await wait_for_readers(session, *relation);
  }
}

Task<> lock_altered_tables(SessionContext& session, const ast::Statement& statement) {
  if (session.settings.get_transaction_modes().is_read_only) co_return;
  for (const ast::TableName& name : list_altered_relations(statement)) {
    const DescriptorPtr relation = co_await session.catalog.find_relation(name, Source::kCatalog);
    // The statement reports a name that is not that of a table.
    if (!is_shared_relation(relation)) continue;
    co_await wait_for_readers(session, *relation);
    co_await exclude_table_readers(session, co_await session.catalog.lock_relation(name));
  }
}

Task<DescriptorPtr> exclude_table_readers(SessionContext& session, DescriptorPtr table) {
  if (!is_shared_relation(table) || co_await wait_for_readers(session, *table)) co_return table;
  RelationDescriptor changed = *table;
  changed.lock_revocation_count = co_await session.access_share_locks.revoke_locks(
      table->get_root_oid(), table->lock_revocation_count);
  co_return co_await (table->kind == RelationKind::kTable
                          ? store_table_version(session, table, std::move(changed))
                          : session.catalog.replace_entry(*table, std::move(changed)));
}

}  // namespace tessera
