#include "coordinator/schema/locks/writer_locks.h"

#include "coordinator/commands/table_locks.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/undo_scope.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

// Each further attempt needs another concurrent change of the table's definition. After the last
// one, the statement takes the lock under that of the catalog entry.
constexpr int kMaxAttemptCount = 8;

struct TableRequest {
  const ast::TableName& name;
  LockMode mode = kWriteBlockingChangeLock;
  // For the progress views.
  std::string_view command = "ALTER TABLE";
  // The statement needs REFERENCES instead of ownership.
  bool is_referenced = false;
};

// Returns the table or the index of a concurrent index operation, or null.
const ast::TableName* find_concurrent_target(const ast::Statement& statement) {
  if (const auto* create = std::get_if<ast::CreateIndexStatement>(&statement.node))
    return create->is_concurrent ? &create->table : nullptr;
  if (const auto* drop = std::get_if<ast::DropIndexStatement>(&statement.node))
    return drop->is_concurrent ? drop->indexes.data() : nullptr;
  const auto* reindex = std::get_if<ast::ReindexStatement>(&statement.node);
  return reindex != nullptr && reindex->is_concurrent ? &reindex->relation : nullptr;
}

void append_referenced_tables(const ast::TableConstraints& constraints,
                              std::vector<TableRequest>& requests) {
  for (const ast::ForeignKeyConstraint& key : constraints.foreign_keys)
    requests.push_back({.name = key.referenced_table, .is_referenced = true});
}

std::vector<TableRequest> list_requests(const ast::Statement& statement) {
  if (const ast::TableName* name = find_concurrent_target(statement))
    return {{.name = *name, .mode = kOnlineChangeLock}};
  if (const auto* create = std::get_if<ast::CreateIndexStatement>(&statement.node))
    return {{.name = create->table, .command = "CREATE INDEX"}};
  if (const auto* create = std::get_if<ast::CreateTableStatement>(&statement.node);
      create != nullptr && !create->if_not_exists) {
    std::vector<TableRequest> requests;
    for (const ast::ForeignKeyConstraint& key : create->constraints.foreign_keys) {
      if (key.referenced_table.name != create->table.name)
        requests.push_back(
            {.name = key.referenced_table, .command = "CREATE TABLE", .is_referenced = true});
    }
    return requests;
  }
  const auto* change = std::get_if<ast::SchemaChangeStatement>(&statement.node);
  const auto* alter =
      change == nullptr ? nullptr : std::get_if<ast::AlterStatement>(&change->change->node);
  if (alter == nullptr || alter->actions.empty() ||
      !std::ranges::all_of(alter->actions, [](const ast::AlterAction& action) {
        return action.kind == ast::AlterAction::Kind::kAddConstraint &&
               !action.constraints.foreign_keys.empty();
      })) {
    return {};
  }
  std::vector<TableRequest> requests{{.name = alter->object.name}};
  for (const ast::AlterAction& action : alter->actions)
    append_referenced_tables(action.constraints, requests);
  return requests;
}

// Returns false if a concurrent change has replaced the descriptor or locked its entry.
Task<bool> try_lock_table(SessionContext& session, const TableRequest& request) {
  const DescriptorPtr table = co_await find_lock_target(session.catalog, request.name);
  if (!is_shared_relation(table) || table->kind != RelationKind::kTable ||
      session.catalog.has_created_relation(table->id))
    co_return true;
  const RoleRights rights = co_await session.access.load_rights();
  if (request.is_referenced ? (rights.get_privileges(*table) & kReferencesPrivilege) == 0
                            : !rights.has_rights_of(get_owner_oid(*table))) {
    co_return true;
  }
  // The entry's holder can go on to write to the table.
  if (!is_same_version(table, co_await session.catalog.wait_for_entry(*table))) co_return false;
  std::optional<SessionProgress::Scope> progress;
  if (request.mode == kWriteBlockingChangeLock) {
    progress.emplace(session.progress, std::string(request.command), table.get());
    session.progress.start_phase("waiting for writers");
    co_await session.access_share_locks.announce_lock(make_writer_oid(table->get_root_oid()));
  }
  const size_t lock_count = session.access_share_locks.get_lock_count();
  co_await session.access_share_locks.lock_table(*table);
  UndoScope scope(session.transaction);
  if (!co_await wait_for_announced_lock(session, *table, request.mode, lock_count)) co_return false;
  // A writer that this transaction waits for can go on to take ACCESS EXCLUSIVE.
  if (request.mode == kWriteBlockingChangeLock &&
      !co_await wait_for_shard_locks(session, *table, request.mode, lock_count)) {
    co_await scope.undo_requests();
    co_return false;
  }
  // This ranks the transaction as DDL in a deadlock. Without the entry's lock it must not set a
  // version.
  co_await session.transaction.get_distributed_transaction().change_relation({}, {});
  if (co_await try_lock_on_shards(session, *table, {request.mode})) {
    // Other DDL locks the entry first, and can be waiting for the shards by now.
    if (co_await session.catalog.try_lock_entry(*table)) co_return true;
  }
  co_await scope.undo_requests();
  co_return false;
}

}  // namespace

Task<> lock_indexed_tables(SessionContext& session, const ast::Statement& statement) {
  for (const TableRequest& request : list_requests(statement)) {
    for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
      if (co_await try_lock_table(session, request)) break;
    }
  }
}

Task<DescriptorPtr> find_lock_target(SessionCatalog& catalog, const ast::TableName& name) {
  const DescriptorPtr relation = co_await catalog.find_relation(name, Source::kCatalog);
  if (!relation || relation->kind != RelationKind::kIndex) co_return relation;
  co_return co_await catalog.find_object(relation->get_indexed_table_oid(), Source::kCatalog);
}

}  // namespace tessera
