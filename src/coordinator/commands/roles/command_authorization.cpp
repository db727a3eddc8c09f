#include "coordinator/commands/roles/command_authorization.h"

#include "common/shared_memory_pool.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"
#include "types/record_type_scope.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

// Throws 42501 if `view` reads a system catalog on which ordinary roles have only SELECT.
void reject_system_sources(const RelationDescriptor& view) {
  const auto statements = parse_statements(expand_stored_text(view, view.get_view().query));
  for (const ast::TableName& name : statements.at(0).referenced_tables) {
    if (name.is_type || name.is_function || name.schema.empty() || name.name == "pg_settings")
      continue;
    if (is_system_table(name))
      throw SqlError(SqlState::kInsufficientPrivilege, "permission denied for table {}", name.name);
  }
}

bool creates_index_or_sequence(const ast::AlterAction& action) {
  using enum ast::AlterAction::Kind;
  using enum ast::ColumnDefinition::Generation;
  const auto generation = action.column.generation;
  return action.constraints.primary_key || !action.constraints.unique_constraints.empty() ||
         action.kind == kAddIdentity ||
         (action.kind == kAddColumn && generation != kNone && generation != kStored);
}

// It skips an object that does not exist, which the command reports.
class CommandAuthorizer {
 public:
  CommandAuthorizer(SessionContext& session, RoleRights rights)
      : session_(session), rights_(std::move(rights)) {}

  Task<> check_statement(const ast::Statement& statement) {
    co_await authorize_qualified_names(session_, statement);
    const auto& node = statement.node;
    if (const auto* change = std::get_if<ast::SchemaChangeStatement>(&node)) {
      co_await std::visit(*this, change->change->node);
    } else if (const auto* table = std::get_if<ast::CreateTableStatement>(&node)) {
      for (const ast::LikeClause& like : table->like_clauses)
        co_await check_privilege(like.table, kSelectPrivilege);
      co_await check_references(table->constraints);
    } else if (const auto* index = std::get_if<ast::CreateIndexStatement>(&node)) {
      const DescriptorPtr indexed_table = co_await check_ownership({.name = index->table});
      co_await check_creation_in_schema(indexed_table);
    } else if (const auto* drop = std::get_if<ast::DropIndexStatement>(&node)) {
      for (const ast::TableName& name : drop->indexes) co_await check_removal({.name = name});
    } else if (const auto* reindex = std::get_if<ast::ReindexStatement>(&node)) {
      co_await check_ownership({.name = reindex->relation});
    } else if (const auto* truncate = std::get_if<ast::TruncateStatement>(&node)) {
      for (const ast::TableName& name : truncate->tables)
        co_await check_privilege(name, kTruncatePrivilege);
    } else if (const auto* vacuum = std::get_if<ast::VacuumStatement>(&node)) {
      for (const ast::TableName& name : vacuum->tables) co_await check_schema_usage(name);
    } else if (const auto* lock = std::get_if<ast::LockTableStatement>(&node)) {
      Privileges privileges = kUpdatePrivilege | kDeletePrivilege | kTruncatePrivilege;
      if (lock->policy.mode == LockMode::kAccessShare) privileges = kSelectPrivilege;
      if (lock->policy.mode == LockMode::kRowExclusive) privileges |= kInsertPrivilege;
      for (const ast::TableName& name : lock->tables) co_await check_lock(name, privileges);
    }
  }

  // Returns the entry, or the table of an index.
  Task<DescriptorPtr> check_ownership(ast::ObjectName object) {
    DescriptorPtr entry = co_await lock_owned_entry(object);
    if (entry) rights_.require_ownership(*entry);
    if (entry && entry->kind == RelationKind::kType) co_await check_type_memory();
    co_return entry;
  }

  Task<> operator()(const ast::DropStatement& statement) {
    for (const ast::ObjectName& object : statement.objects) co_await check_removal(object);
  }
  Task<> operator()(const ast::AlterStatement& statement) {
    const DescriptorPtr entry = co_await check_ownership(statement.object);
    if (std::ranges::any_of(statement.actions, creates_index_or_sequence))
      co_await check_creation_in_schema(entry);
    for (const ast::AlterAction& action : statement.actions)
      co_await check_references(action.constraints);
    co_await check_creation(statement.object.kind);
  }
  Task<> operator()(const ast::RenameStatement& statement) {
    const DescriptorPtr entry = co_await check_ownership(statement.object);
    co_await check_creation(statement.object.kind);
    if (statement.part == ast::RenameStatement::Part::kName)
      co_await check_creation_in_schema(entry);
  }
  Task<> operator()(const ast::AlterSequenceStatement& statement) {
    co_await check_ownership(statement.object);
  }
  Task<> operator()(const ast::CreateTriggerStatement& statement) {
    co_await check_privilege(statement.table.name, kTriggerPrivilege);
    co_await check_schema_usage(statement.function.name);
  }
  Task<> operator()(const ast::DropTriggerStatement& statement) {
    co_await check_ownership(statement.table);
  }
  Task<> operator()(const ast::PolicyStatement& statement) {
    co_await check_ownership(statement.table);
  }
  Task<> operator()(const ast::AlterEnumStatement& statement) {
    co_await check_ownership(statement.object);
  }
  Task<> operator()(const ast::CommentStatement& statement) {
    co_await check_ownership(statement.object);
  }
  Task<> operator()(const ast::LabelStatement& statement) {
    co_await check_ownership(statement.object);
  }
  Task<> operator()(const ast::CreateSchemaStatement& /*statement*/) {
    return check_creation(ast::ObjectKind::kSchema);
  }
  Task<> operator()(const ast::PublicationStatement& statement) {
    for (const ast::PublishedTable& table : statement.tables)
      co_await check_schema_usage(table.name);
    if (statement.action == ast::PublicationStatement::Action::kCreate) {
      co_await check_creation(ast::ObjectKind::kSchema);
    } else {
      co_await check_ownership(statement.get_object());
    }
  }
  Task<> operator()(const ast::SubscriptionStatement& /*statement*/) {
    rights_.require_superuser("manage subscriptions");
    co_return;
  }
  // As for PostgreSQL's trusted extensions, creation needs CREATE on the database.
  // change_extension checks the ownership for the other actions.
  Task<> operator()(const ast::ExtensionStatement& statement) {
    if (statement.action == ast::ExtensionStatement::Action::kCreate)
      co_await check_creation(ast::ObjectKind::kSchema);
  }
  Task<> operator()(const ast::CreateDatabaseStatement& /*statement*/) {
    return check_creation(ast::ObjectKind::kDatabase);
  }
  // change_search_configuration checks the privileges.
  Task<> operator()(const ast::SearchConfigurationStatement& /*statement*/) { co_return; }
  Task<> operator()(const ast::CreateEnumStatement& /*statement*/) { return check_type_memory(); }
  Task<> operator()(const ast::CreateDomainStatement& /*statement*/) { return check_type_memory(); }
  Task<> operator()(const ast::CreateCompositeStatement& /*statement*/) {
    return check_type_memory();
  }
  Task<> operator()(const ast::CreateRoutineStatement& /*statement*/) { co_return; }
  Task<> operator()(const ast::AlterRoutineStatement& statement) {
    co_await check_ownership(statement.object);
  }
  Task<> operator()(const ast::CreateViewStatement& /*statement*/) { co_return; }
  Task<> operator()(const ast::CreateTableAsStatement& /*statement*/) { co_return; }
  Task<> operator()(const ast::CreateMaterializedViewStatement& /*statement*/) { co_return; }
  Task<> operator()(const ast::RefreshStatement& statement) {
    co_await check_ownership({.name = statement.name});
  }
  Task<> operator()(const ast::AccessChangeStatement& /*statement*/) { co_return; }

 private:
  // A new version of a type takes memory until the process ends, even if its statement fails.
  Task<> check_type_memory() {
    const SharedMemoryPool* pool = session_.loop.get_memory_pool();
    if (pool == nullptr || session_.settings.get_login_role().is_superuser ||
        get_pinned_type_size() <= pool->capacity / 2)
      co_return;
    throw SqlError(SqlState::kProgramLimitExceeded, "too many versions of types have been defined")
        .with_detail(fmt::format("The versions that a coordinator has used can have {} bytes.",
                                 pool->capacity / 2))
        .with_hint("Restart the coordinator, or raise its --memory-mib.");
  }

  Task<> check_schema_usage(const ast::TableName& name) {
    if (!name.schema.empty())
      co_await session_.access.require_schema_privilege(name.schema, kUsagePrivilege);
  }

  // For a new name in the schema of `entry`, which can be null.
  Task<> check_creation_in_schema(DescriptorPtr entry) {
    if (entry && !entry->schema.empty())
      co_await session_.access.require_schema_privilege(entry->schema, kCreatePrivilege);
  }

  Task<DescriptorPtr> lock_owned_entry(const ast::ObjectName& object) {
    co_await check_schema_usage(object.name);
    DescriptorPtr entry = co_await lock_named_entry(session_.catalog, object);
    if (entry && entry->kind == RelationKind::kIndex)
      entry = co_await lock_index_table(session_, *entry);
    co_return entry;
  }

  // The owner of a schema can drop everything in it.
  Task<> check_removal(ast::ObjectName object) {
    const DescriptorPtr entry = co_await lock_owned_entry(object);
    if (!entry) co_return;
    if (!entry->schema.empty()) {
      const CatalogKey key = session_.catalog.make_key({"", entry->schema});
      const DescriptorPtr schema = co_await session_.catalog.find_entry(key, Source::kCatalog);
      if (schema && rights_.has_rights_of(get_owner_oid(*schema))) co_return;
    }
    rights_.require_ownership(*entry);
  }

  Task<DescriptorPtr> check_privilege(const ast::TableName& name, Privileges privileges) {
    co_await check_schema_usage(name);
    DescriptorPtr entry = co_await session_.catalog.find_relation(name, Source::kCatalog);
    if (entry) rights_.require_privilege(*entry, privileges);
    co_return entry;
  }

  // Locking a view locks the relations below it, with the rights of each view's owner.
  Task<> check_lock(const ast::TableName& name, Privileges privileges) {
    const DescriptorPtr entry = co_await check_privilege(name, privileges);
    if (!entry || entry->kind != RelationKind::kView) co_return;
    const std::vector<DescriptorPtr> relations =
        co_await session_.catalog.find_tables({&name, 1}, Source::kCatalog);
    for (const DescriptorPtr& view : relations) {
      const RoleRights owner = co_await session_.access.load_rights(
          has_view_option(*view, "security_invoker") ? rights_.get_role_oid()
                                                     : get_owner_oid(*view));
      if (view->kind == RelationKind::kView && privileges != kSelectPrivilege &&
          !owner.is_superuser())
        reject_system_sources(*view);
      for (const DescriptorPtr& source : relations) {
        if (source->kind != RelationKind::kType &&
            std::ranges::count(view->get_view().sources, source->oid, &ViewSource::oid) > 0) {
          owner.require_privilege(*source, privileges);
        }
      }
    }
  }

  Task<> check_references(const ast::TableConstraints& constraints) {
    for (const ast::ForeignKeyConstraint& key : constraints.foreign_keys) {
      const ast::ObjectName object{.name = key.referenced_table};
      const DescriptorPtr table = co_await lock_owned_entry(object);
      if (!table) continue;
      std::vector<uint32_t> columns;
      for (const std::string& name : key.referenced_columns)
        columns.push_back(table->find_column(name).value_or(UINT32_MAX));
      if (columns.empty()) columns.assign(table->primary_key.begin(), table->primary_key.end());
      rights_.require_column_privilege(*table, kReferencesPrivilege, columns);
    }
  }

  Task<> check_creation(ast::ObjectKind kind) {
    if (kind == ast::ObjectKind::kSchema || kind == ast::ObjectKind::kDatabase)
      co_await authorize_namespace_creation(session_, convert_object_kind(kind));
  }

  SessionContext& session_;
  const RoleRights rights_;
};

}  // namespace

Task<> authorize_namespace_creation(SessionContext& session, RelationKind kind) {
  const RoleRights rights = co_await session.access.load_rights();
  if (rights.is_superuser()) co_return;
  if (kind == RelationKind::kSchema) {
    rights.require_privilege(*co_await session.access.load_database(), kCreatePrivilege);
  } else if (kind == RelationKind::kDatabase) {
    const auto roles = co_await session.access.load_roles();
    if (roles->get_role(rights.get_role_oid()).can_create_databases()) co_return;
    throw SqlError(SqlState::kInsufficientPrivilege, "permission denied to create database");
  }
}

Task<> authorize_command(SessionContext& session, const ast::Statement& statement) {
  // Pools and drivers send these unasked, so they must not depend on the catalog's shard.
  if (std::holds_alternative<ast::CloseStatement>(statement.node) ||
      std::holds_alternative<ast::DeallocateStatement>(statement.node) ||
      std::holds_alternative<ast::DiscardStatement>(statement.node) ||
      std::holds_alternative<ast::NotificationStatement>(statement.node)) {
    co_return;
  }
  const RoleRights rights = co_await session.access.load_rights();
  session.settings.update_superuser_attribute(rights.is_superuser());
  // LOCK of a view also needs the privileges of its owner.
  if (!rights.is_superuser() || std::holds_alternative<ast::LockTableStatement>(statement.node))
    co_await CommandAuthorizer(session, rights).check_statement(statement);
}

Task<> require_table_ownership(SessionContext& session, ast::TableName name) {
  const RoleRights rights = co_await session.access.load_rights();
  const ast::ObjectName table{.name = std::move(name)};
  if (!rights.is_superuser()) co_await CommandAuthorizer(session, rights).check_ownership(table);
}

Task<uint32_t> resolve_new_owner(SessionContext& session, std::string role) {
  const uint32_t current_oid = session.settings.get_current_role().oid;
  if (role.empty()) {
    co_await session.access.retain_current_role();
    co_return current_oid;
  }
  const auto roles = co_await session.access.load_newest_roles();
  const uint32_t oid = co_await session.access.retain_role(*roles, role);
  if (roles->get_role(current_oid).is_superuser() || roles->is_member(current_oid, oid))
    co_return oid;
  throw SqlError(SqlState::kInsufficientPrivilege, R"(must be member of role "{}")",
                 roles->get_role(oid).name());
}

}  // namespace tessera
