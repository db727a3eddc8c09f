#include "coordinator/schema/access_control/role_directory.h"

#include <absl/container/flat_hash_set.h>

#include "catalog/privileges.h"

namespace tessera {
namespace {

constexpr uint32_t kMonitorRoleOid = 3373;
constexpr uint32_t kReadAllSettingsRoleOid = 3374;
constexpr uint32_t kScanTablesRoleOid = 3377;

// The list of an earlier release lacks some of them.
void add_predefined_roles(proto::RoleList& list) {
  constexpr std::pair<uint32_t, const char*> kRoles[] = {
      {kDatabaseOwnerRoleOid, "pg_database_owner"},
      {kReadAllDataRoleOid, "pg_read_all_data"},
      {kWriteAllDataRoleOid, "pg_write_all_data"},
      {kReadAllStatsRoleOid, "pg_read_all_stats"},
      {kSignalBackendRoleOid, "pg_signal_backend"},
      {kMonitorRoleOid, "pg_monitor"},
      {kReadAllSettingsRoleOid, "pg_read_all_settings"},
      {kScanTablesRoleOid, "pg_stat_scan_tables"},
      {4544, "pg_checkpoint"},
      {4569, "pg_read_server_files"},
      {4570, "pg_write_server_files"},
      {4571, "pg_execute_server_program"}};
  for (const auto& [oid, name] : kRoles) {
    if (std::ranges::count(list.roles(), oid, &proto::Role::oid) > 0) continue;
    proto::Role& role = *list.add_roles();
    role.set_oid(oid);
    role.set_name(name);
    role.set_inherits(true);
    if (oid != kMonitorRoleOid) continue;
    for (const uint32_t granted_oid :
         {kReadAllSettingsRoleOid, kReadAllStatsRoleOid, kScanTablesRoleOid}) {
      proto::Role::Membership& membership = *role.add_memberships();
      membership.set_role_oid(granted_oid);
      membership.set_grantor_oid(kBootstrapRoleOid);
    }
  }
}

void add_bootstrap_role(proto::RoleList& list) {
  proto::Role& bootstrap = *list.add_roles();
  bootstrap.set_oid(kBootstrapRoleOid);
  bootstrap.set_inherits(true);
  bootstrap.set_is_superuser(true);
  bootstrap.set_can_create_roles(true);
  bootstrap.set_can_create_databases(true);
  bootstrap.set_can_log_in(true);
  bootstrap.set_can_replicate(true);
  bootstrap.set_bypasses_row_security(true);
}

}  // namespace

RoleDirectory::RoleDirectory(const std::string& encoded_roles, const std::string& bootstrap_name) {
  if (!list_.ParseFromString(encoded_roles)) {
    throw SqlError(SqlState::kDataCorrupted, "the stored list of roles is malformed");
  }
  if (list_.roles().empty()) add_bootstrap_role(list_);
  add_predefined_roles(list_);
  list_.mutable_roles(0)->set_name(bootstrap_name);
  for (const proto::Role& role : list_.roles()) {
    roles_by_oid_.emplace(role.oid(), &role);
    // A stored role named `bootstrap_name` replaces the first entry, which get_role detects.
    roles_by_name_.insert_or_assign(role.name(), &role);
  }
}

const proto::Role* RoleDirectory::find_role(uint32_t oid) const {
  const auto entry = roles_by_oid_.find(oid);
  return entry == roles_by_oid_.end() ? nullptr : entry->second;
}

const proto::Role* RoleDirectory::find_role(std::string_view name) const {
  const auto entry = roles_by_name_.find(name);
  return entry == roles_by_name_.end() ? nullptr : entry->second;
}

const proto::SettingScope& RoleDirectory::get_scope(uint32_t database_oid,
                                                    uint32_t role_oid) const {
  for (const proto::SettingScope& scope : list_.scopes()) {
    if (scope.database_oid() == database_oid && scope.role_oid() == role_oid) return scope;
  }
  return proto::SettingScope::default_instance();
}

const proto::Role& RoleDirectory::get_role(uint32_t oid) const {
  const proto::Role* role = find_role(oid);
  return role == nullptr ? proto::Role::default_instance() : *role;
}

const proto::Role& RoleDirectory::get_role(std::string_view name) const {
  const proto::Role* role = find_role(name);
  if (role == nullptr) throw make_undefined_role_error(name);
  if (role->oid() != kBootstrapRoleOid && name == list_.roles(0).name()) {
    throw SqlError(SqlState::kDuplicateObject,
                   R"(role name "{}" refers to both the bootstrap superuser and a stored role)",
                   name)
        .with_hint("Restart the coordinator with another --user.");
  }
  return *role;
}

std::vector<uint32_t> RoleDirectory::list_memberships(uint32_t oid, bool requires_inherit,
                                                      uint32_t database_owner_oid) const {
  std::vector<uint32_t> oids{oid};
  absl::flat_hash_set<uint32_t> visited_oids{oid};
  for (size_t index = 0; index < oids.size(); ++index) {
    const proto::Role* role = find_role(oids[index]);
    if (role == nullptr || (requires_inherit && !role->inherits())) continue;
    for (const auto& membership : role->memberships()) {
      if (visited_oids.insert(membership.role_oid()).second) oids.push_back(membership.role_oid());
    }
    if (role->oid() == database_owner_oid && visited_oids.insert(kDatabaseOwnerRoleOid).second) {
      oids.push_back(kDatabaseOwnerRoleOid);
    }
  }
  return oids;
}

bool RoleDirectory::is_member(uint32_t member_oid, uint32_t role_oid) const {
  return std::ranges::count(list_memberships(member_oid, /*requires_inherit=*/false), role_oid) > 0;
}

bool RoleDirectory::has_admin_option(uint32_t member_oid, uint32_t role_oid) const {
  for (const uint32_t oid : list_memberships(member_oid, /*requires_inherit=*/false)) {
    for (const auto& membership : get_role(oid).memberships()) {
      if (membership.role_oid() == role_oid && membership.has_admin_option()) return true;
    }
  }
  return false;
}

SqlError make_undefined_role_error(std::string_view name) {
  return {SqlState::kUndefinedObject, R"(role "{}" does not exist)", name};
}

void reject_system_role(const proto::Role& role) {
  if (role.oid() != kBootstrapRoleOid && !role.name().starts_with("pg_")) return;
  throw SqlError(SqlState::kDependentObjectsStillExist,
                 R"(role "{}" and its objects are required by the database system)", role.name());
}

}  // namespace tessera
