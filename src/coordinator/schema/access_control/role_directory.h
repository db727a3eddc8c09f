#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "common/sql_error.h"
#include "coordinator/schema/access_control/roles.pb.h"

namespace tessera {

// PostgreSQL's predefined roles. The owner of the current database is a member of the first.
inline constexpr uint32_t kDatabaseOwnerRoleOid = 6171;
inline constexpr uint32_t kReadAllDataRoleOid = 6181;
inline constexpr uint32_t kWriteAllDataRoleOid = 6182;
inline constexpr uint32_t kReadAllStatsRoleOid = 3375;
inline constexpr uint32_t kSignalBackendRoleOid = 4200;

// An immutable version of the cluster's roles. An unknown OID is a role without any rights.
class RoleDirectory {
 public:
  // `encoded_roles` is a proto::RoleList, which is empty until a role is changed. Throws XX001.
  RoleDirectory(const std::string& encoded_roles, const std::string& bootstrap_name);
  RoleDirectory(const RoleDirectory&) = delete;
  RoleDirectory& operator=(const RoleDirectory&) = delete;

  [[nodiscard]] const proto::RoleList& get_list() const { return list_; }
  // These two return null if there is no such role.
  [[nodiscard]] const proto::Role* find_role(uint32_t oid) const;
  [[nodiscard]] const proto::Role* find_role(std::string_view name) const;
  [[nodiscard]] const proto::Role& get_role(uint32_t oid) const;
  // Throws 42704.
  [[nodiscard]] const proto::Role& get_role(std::string_view name) const;

  // Returns an empty scope if there is none.
  [[nodiscard]] const proto::SettingScope& get_scope(uint32_t database_oid,
                                                     uint32_t role_oid) const;

  // Returns `oid` and the roles that it is a member of, the nearest first. With `requires_inherit`,
  // only those whose privileges it has without SET ROLE.
  [[nodiscard]] std::vector<uint32_t> list_memberships(uint32_t oid, bool requires_inherit,
                                                       uint32_t database_owner_oid = 0) const;
  // Ignores that a superuser counts as a member of every role.
  [[nodiscard]] bool is_member(uint32_t member_oid, uint32_t role_oid) const;
  [[nodiscard]] bool has_admin_option(uint32_t member_oid, uint32_t role_oid) const;

 private:
  proto::RoleList list_;
  absl::flat_hash_map<uint32_t, const proto::Role*> roles_by_oid_;
  absl::flat_hash_map<std::string_view, const proto::Role*> roles_by_name_;
};

// Returns the limit of a role or a scope as the catalogs show it.
template <typename Owner>
int64_t get_connection_limit(const Owner& owner) {
  return owner.has_connection_limit() ? int64_t{owner.connection_limit()} : -1;
}

SqlError make_undefined_role_error(std::string_view name);
// Throws 2BP01 for the bootstrap role and the predefined ones.
void reject_system_role(const proto::Role& role);

}  // namespace tessera
