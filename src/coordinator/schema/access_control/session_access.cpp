#include "coordinator/schema/access_control/session_access.h"

#include "catalog/entry_types.h"
#include "coordinator/schema/access_control/role_changes.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/ast_access_control.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

// That of the catalog, which DDL needs anyway.
constexpr ShardId kRoleLockShardId = 0;

CatalogKey make_role_changes_key() { return {kRoleListDatabaseOid, "pg_catalog", "role changes"}; }

}  // namespace

RelationDescriptor make_role_list_entry() {
  const CatalogKey key = make_roles_key();
  return {.name = key.name,
          .schema = key.schema,
          .kind = RelationKind::kRoleList,
          .database_oid = key.database_oid};
}

std::shared_ptr<const RoleDirectory> SessionAccess::decode_roles(const DescriptorPtr& entry) {
  RoleCache& cache = session_.loop.role_cache;
  if (!cache.roles || cache.entry != entry) {
    cache.roles = std::make_shared<RoleDirectory>(
        entry ? entry->get_definition<RoleListDefinition>().encoded_roles : "",
        session_.loop.options.user);
    cache.entry = entry;
  }
  return cache.roles;
}

Task<std::shared_ptr<const RoleDirectory>> SessionAccess::load_roles() {
  co_return add_role_changes(decode_roles(
      co_await session_.catalog.find_entry(make_roles_key(), CatalogStore::Source::kCache)));
}

Task<RoleRights> SessionAccess::load_rights() {
  return load_rights(session_.settings.get_current_role().oid);
}

Task<RoleRights> SessionAccess::load_rights(uint32_t role_oid) {
  if (role_oid == kBootstrapRoleOid) co_return RoleRights();
  // Its lookup validates the cache.
  const DescriptorPtr database = co_await load_database();
  const DescriptorPtr unchanged_roles =
      session_.catalog.has_changes() ? nullptr
                                     : session_.loop.change_tracker.find_unchanged_roles(role_oid);
  const auto roles = unchanged_roles ? decode_roles(unchanged_roles) : co_await load_roles();
  co_return RoleRights(*roles, role_oid, get_owner_oid(*database));
}

Task<DescriptorPtr> SessionAccess::load_database() {
  const CatalogKey key{.name = session_.catalog.get_database_name()};
  DescriptorPtr database = co_await session_.catalog.find_entry(key, CatalogStore::Source::kCache);
  if (database) co_return database;
  throw SqlError(SqlState::kInvalidCatalogName, R"(database "{}" does not exist)", key.name);
}

Task<> SessionAccess::require_privilege(DescriptorPtr entry, Privileges privileges) {
  (co_await load_rights()).require_privilege(*entry, privileges);
}

Task<bool> SessionAccess::has_schema_privilege(std::string schema, Privileges privilege) {
  const RoleRights rights = co_await load_rights();
  if (rights.is_superuser()) co_return true;
  if (is_system_schema(schema)) co_return privilege == kUsagePrivilege;
  if (is_temporary_schema(schema)) {
    if (privilege == kUsagePrivilege) co_return true;
    co_return (rights.get_privileges(*co_await load_database()) & kTemporaryPrivilege) != 0;
  }
  const CatalogKey key = session_.catalog.make_key({"", std::move(schema)});
  const DescriptorPtr entry =
      co_await session_.catalog.find_entry(key, CatalogStore::Source::kCache);
  co_return !entry || (rights.get_privileges(*entry) & privilege) != 0;
}

Task<> SessionAccess::require_schema_privilege(std::string schema, Privileges privilege) {
  if (co_await has_schema_privilege(schema, privilege)) co_return;
  if (is_temporary_schema(schema)) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   R"(permission denied to create temporary tables in database "{}")",
                   session_.catalog.get_database_name());
  }
  throw SqlError(SqlState::kInsufficientPrivilege, "permission denied for schema {}", schema);
}

Task<> SessionAccess::authorize_column_types(std::span<const ColumnDescriptor> columns) {
  for (const ColumnDescriptor& column : columns) {
    const TypeId type = find_named_type(column.type);
    if (type == TypeId::kNone) continue;
    const RoleRights rights = co_await load_rights();
    if (rights.is_superuser()) co_return;
    const DescriptorPtr entry = co_await session_.catalog.find_object(get_type_entry_oid(type));
    if (entry && entry->kind == RelationKind::kType)
      rights.require_privilege(*entry, kUsagePrivilege);
  }
}

Task<> SessionAccess::lock_role(uint32_t lock_id, LockMode mode) {
  // A role has no catalog row of its own, and no relation has its OID.
  session_.transaction.begin_statement();
  const auto stream = session_.transaction.get_distributed_transaction().start_request(
      {.shards = {{.shard_id = kRoleLockShardId}},
       .relation = {make_revocation_relation_id(lock_id), 0},
       .takes_locks = true,
       .relation_lock = {mode}});
  std::string batch;
  co_await stream->read_batch(batch);
}

Task<std::shared_ptr<const RoleDirectory>> SessionAccess::load_newest_roles() {
  co_return add_role_changes(decode_roles(
      co_await session_.catalog.find_entry(make_roles_key(), CatalogStore::Source::kCatalog)));
}

Task<> SessionAccess::retain_current_role() {
  const uint32_t role_oid = session_.settings.get_current_role().oid;
  if (role_oid == kBootstrapRoleOid) co_return;
  co_await lock_role(role_oid, LockMode::kRowShare);
  std::ignore = resolve_role(*co_await load_newest_roles(), "");
}

Task<uint32_t> SessionAccess::retain_role(const RoleDirectory& roles, std::string name) {
  const uint32_t role_oid = resolve_role(roles, name);
  if (role_oid == kBootstrapRoleOid) co_return role_oid;
  co_await lock_role(role_oid, LockMode::kRowExclusive);
  if ((co_await load_newest_roles())->find_role(role_oid) == nullptr)
    throw make_undefined_role_error(roles.get_role(role_oid).name());
  co_return role_oid;
}

Task<> SessionAccess::lock_old_owner(uint32_t role_oid) {
  return lock_role(role_oid, LockMode::kShareRowExclusive);
}

Task<> SessionAccess::lock_dropped_role(uint32_t role_oid) {
  return lock_role(role_oid, LockMode::kExclusive);
}

Task<std::shared_ptr<const RoleDirectory>> SessionAccess::lock_roles() {
  DescriptorPtr entry = co_await session_.catalog.lock_entry(make_roles_key());
  if (!entry) {
    // An absent entry has no lock, so its first writers queue on that of an OID that no role has.
    co_await lock_role(get_role_change_lock_id(0), LockMode::kExclusive);
    entry = co_await session_.catalog.lock_entry(make_roles_key());
  }
  co_return decode_roles(entry);
}

DescriptorPtr SessionAccess::find_role_changes() const {
  if (!session_.catalog.has_changes()) return nullptr;
  const auto& changes = session_.catalog.get_changes();
  const auto change = changes.find(make_role_changes_key());
  return change == changes.end() ? nullptr : change->second;
}

proto::RoleChanges SessionAccess::get_role_changes() const {
  proto::RoleChanges changes;
  if (const DescriptorPtr entry = find_role_changes())
    changes.ParseFromString(entry->get_definition<RoleListDefinition>().encoded_roles);
  return changes;
}

void SessionAccess::set_role_changes(proto::RoleChanges changes) {
  changes.set_revision(session_.loop.id_allocator.allocate_unique_id());
  session_.catalog.stage_entry(make_role_changes_key(),
                               std::make_shared<RelationDescriptor>(RelationDescriptor{
                                   .kind = RelationKind::kRoleList,
                                   .definition = RoleListDefinition{changes.SerializeAsString()}}));
}

std::shared_ptr<const RoleDirectory> SessionAccess::add_role_changes(
    std::shared_ptr<const RoleDirectory> committed) {
  const DescriptorPtr changes = find_role_changes();
  if (!changes) {
    merged_ = {};
    return committed;
  }
  const uint64_t revision = committed->get_list().revision();
  if (merged_.changes != changes || merged_.committed_revision != revision) {
    merged_ = {revision, changes,
               std::make_shared<RoleDirectory>(apply_role_changes(*committed, get_role_changes()),
                                               session_.loop.options.user)};
  }
  return merged_.roles;
}

Task<> SessionAccess::store_role_changes() {
  const auto committed = co_await lock_roles();
  const auto merged = add_role_changes(committed);
  verify_role_changes(*committed, get_role_changes(), *merged);
  co_await store_roles(merged->get_list());
  session_.catalog.stage_entry(make_role_changes_key(), nullptr);
  merged_ = {};
}

Task<> SessionAccess::store_roles(proto::RoleList list) {
  const DescriptorPtr old_entry = co_await session_.catalog.lock_entry(make_roles_key());
  RelationDescriptor entry = old_entry ? *old_entry : make_role_list_entry();
  list.set_revision(session_.loop.id_allocator.allocate_unique_id());
  entry.definition = RoleListDefinition{list.SerializeAsString()};
  const auto old_roles = decode_roles(old_entry);
  const RoleDirectory new_roles(list.SerializeAsString(), session_.loop.options.user);
  for (const RoleDirectory* roles : {old_roles.get(), &new_roles}) {
    for (const proto::Role& role : roles->get_list().roles()) {
      if (RoleRights(*old_roles, role.oid(), /*database_owner_oid=*/0) !=
          RoleRights(new_roles, role.oid(), /*database_owner_oid=*/0))
        session_.catalog.stage_entry(make_rights_key(role.oid()), nullptr);
    }
  }
  if (old_entry) {
    co_await session_.catalog.replace_entry(*old_entry, std::move(entry));
  } else {
    co_await session_.catalog.insert_entry(std::move(entry));
  }
}

Task<> SessionAccess::overwrite_roles(proto::RoleList list) {
  co_await lock_roles();
  co_await store_roles(std::move(list));
}

uint32_t SessionAccess::resolve_role(const RoleDirectory& roles, std::string_view role) const {
  if (!role.empty() && role != ast::kSessionUserRole) return roles.get_role(role).oid();
  const RoleIdentity& identity = role.empty() ? session_.settings.get_current_role()
                                              : session_.settings.get_values().session_role;
  if (roles.find_role(identity.oid) == nullptr) throw make_undefined_role_error(identity.name);
  return identity.oid;
}

}  // namespace tessera
