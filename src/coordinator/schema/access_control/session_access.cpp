#include "coordinator/schema/access_control/session_access.h"

#include "catalog/entry_types.h"
#include "coordinator/schema/access_control/role_changes.h"
#include "coordinator/schema/catalog/definition_lease.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/schema/locks/lock_announcements.h"
#include "coordinator/state/session_context.h"
#include "sql/parser/ast_access_control.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

constexpr Duration kRevisionLifetime = kDefinitionLeaseDuration;
// That of the catalog, which DDL needs anyway.
constexpr ShardId kRoleLockShardId = 0;

CatalogKey make_role_changes_key() { return {kRoleListDatabaseOid, "pg_catalog", "role changes"}; }

bool can_change_be_announced(const LoopContext& loop) {
  return can_be_announced(loop, kRoleListOid) || can_be_announced(loop, kPrivilegeListOid);
}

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

Task<> SessionAccess::verify_revision() {
  RoleCache& cache = session_.loop.role_cache;
  const TimePoint start_time = session_.get_time();
  cache.refresh_time = cache.expiry_time;
  co_await fetch_lock_announcements(session_.loop, session_.transaction);
  co_await renew_definition_lease(session_.loop, session_.transaction);
  // A change that this loop has not acknowledged commits only after the lease.
  const TimePoint expiry_time = std::clamp(session_.loop.catalog_state.lease_expiry_time,
                                           start_time, start_time + kRevisionLifetime);
  std::optional<uint64_t> announcement_count;
  if (!can_change_be_announced(session_.loop)) announcement_count = cache.announcement_count;
  const DescriptorPtr entry =
      co_await session_.catalog.find_entry(make_roles_key(), CatalogStore::Source::kCatalog);
  const uint64_t revision = decode_roles(entry)->get_list().revision();
  // The end of an announcement invalidates by itself.
  if (std::exchange(cache.verified_revision, revision) != revision ||
      session_.loop.lock_announcements.contains(kPrivilegeListOid))
    session_.loop.descriptor_cache.invalidate_all_keys();
  cache.refresh_time = expiry_time - kRevisionLifetime / 2;
  cache.expiry_time = expiry_time;
  cache.verified_announcement_count = announcement_count;
  cache.verified_revocation_count = entry ? entry->lock_revocation_count : 0;
}

Task<bool> SessionAccess::confirm_revision() {
  LoopContext& loop = session_.loop;
  RoleCache& cache = loop.role_cache;
  if (cache.verified_announcement_count != cache.announcement_count) co_return false;
  const TimePoint start_time = session_.get_time();
  if (start_time < cache.confirmation_expiry_time) co_return true;
  const ClusterMap& map = loop.cluster_view.get_map();
  ShardId shard_id = 0;
  while (shard_id < map.shards.size() && !has_live_majority(map, shard_id)) ++shard_id;
  if (shard_id == map.shards.size()) co_return false;
  // The lock keeps the request from waiting for a change whose home shard is unavailable.
  const auto transaction = loop.transaction_driver->create_transaction();
  transaction->begin_statement({});
  const auto stream = transaction->start_request(
      {.shards = {{.shard_id = shard_id}},
       .relation = {make_revocation_relation_id(kRoleListOid), cache.verified_revocation_count},
       .takes_locks = true,
       .relation_lock = {LockMode::kAccessShare, LockWaitPolicy::kNoWait}});
  try {
    std::string batch;
    co_await stream->read_batch(batch);
  } catch (const SqlError&) {
    co_return false;
  }
  cache.confirmation_expiry_time = start_time + kRevisionLifetime;
  co_return cache.verified_announcement_count == cache.announcement_count;
}

Task<std::shared_ptr<const RoleDirectory>> SessionAccess::load_roles() {
  co_await confirm_definition_lease(session_.loop, session_.transaction);
  const RoleCache& cache = session_.loop.role_cache;
  const bool has_ended_announcement =
      cache.verified_announcement_count != cache.announcement_count &&
      !can_change_be_announced(session_.loop);
  if (session_.get_time() >= cache.refresh_time || has_ended_announcement) {
    // The outage of the catalog's shard can become known only during the verification.
    std::exception_ptr failure;
    while (!is_extended_by_outage(session_.loop, cache.expiry_time) ||
           !co_await confirm_revision()) {
      if (failure) std::rethrow_exception(failure);
      try {
        co_await verify_revision();
        break;
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::kSerializationFailure) throw;
        failure = std::current_exception();
      }
    }
  }
  co_return add_role_changes(decode_roles(
      co_await session_.catalog.find_entry(make_roles_key(), CatalogStore::Source::kCache)));
}

Task<RoleRights> SessionAccess::load_rights() {
  return load_rights(session_.settings.get_current_role().oid);
}

Task<RoleRights> SessionAccess::load_rights(uint32_t role_oid) {
  if (role_oid == kBootstrapRoleOid) co_return RoleRights();
  const auto roles = co_await load_roles();
  const DescriptorPtr database = co_await load_database();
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
  AccessShareLocks& locks = session_.access_share_locks;
  if (co_await locks.announce_lock(kRoleListOid) == AnnouncementResult::kIncomplete) {
    entry.lock_revocation_count =
        co_await locks.revoke_locks(kRoleListOid, entry.lock_revocation_count);
  }
  list.set_revision(session_.loop.id_allocator.allocate_unique_id());
  entry.definition = RoleListDefinition{list.SerializeAsString()};
  if (old_entry) {
    co_await session_.catalog.replace_entry(*old_entry, std::move(entry));
  } else {
    co_await session_.catalog.insert_entry(std::move(entry));
  }
}

Task<> SessionAccess::replace_revision() {
  const auto roles = co_await lock_roles();
  if (!session_.catalog.get_changes().contains(make_roles_key()))
    co_await store_roles(roles->get_list());
}

Task<> SessionAccess::overwrite_roles(proto::RoleList list) {
  co_await lock_roles();
  co_await store_roles(std::move(list));
}

Task<> SessionAccess::announce_routine_changes() {
  const AnnouncementResult result =
      co_await session_.access_share_locks.announce_lock(kRoleListOid);
  if (result == AnnouncementResult::kIncomplete) co_await replace_revision();
}

bool SessionAccess::has_privilege_changes() const {
  return std::ranges::any_of(privilege_keys_, [this](const CatalogKey& key) {
    return session_.catalog.get_changes().contains(key);
  });
}

Task<bool> SessionAccess::announce_privilege_changes() {
  privilege_keys_.clear();
  if (session_.catalog.get_changes().contains(make_roles_key())) co_return true;
  co_return co_await session_.access_share_locks.announce_lock(kPrivilegeListOid) !=
      AnnouncementResult::kIncomplete;
}

Task<> SessionAccess::replace_privileges(const RelationDescriptor& old_entry,
                                         RelationDescriptor entry) {
  if (!session_.catalog.has_changes()) privilege_keys_.clear();
  // Only this session uses its temporary relations.
  if (entry.persistence != RelationPersistence::kTemporary)
    privilege_keys_.push_back(get_oid_key(old_entry));
  co_await session_.catalog.replace_entry(old_entry, std::move(entry));
}

uint32_t SessionAccess::resolve_role(const RoleDirectory& roles, std::string_view role) const {
  if (!role.empty() && role != ast::kSessionUserRole) return roles.get_role(role).oid();
  const RoleIdentity& identity = role.empty() ? session_.settings.get_current_role()
                                              : session_.settings.get_values().session_role;
  if (roles.find_role(identity.oid) == nullptr) throw make_undefined_role_error(identity.name);
  return identity.oid;
}

}  // namespace tessera
