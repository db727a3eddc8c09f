#pragma once

#include <cstdint>
#include <vector>

namespace tessera {

// A set of the bits below, which are stored and equal to PostgreSQL's.
using Privileges = uint32_t;
inline constexpr Privileges kInsertPrivilege = 1 << 0;
inline constexpr Privileges kSelectPrivilege = 1 << 1;
inline constexpr Privileges kUpdatePrivilege = 1 << 2;
inline constexpr Privileges kDeletePrivilege = 1 << 3;
inline constexpr Privileges kTruncatePrivilege = 1 << 4;
inline constexpr Privileges kReferencesPrivilege = 1 << 5;
inline constexpr Privileges kTriggerPrivilege = 1 << 6;
inline constexpr Privileges kExecutePrivilege = 1 << 7;
inline constexpr Privileges kUsagePrivilege = 1 << 8;
inline constexpr Privileges kCreatePrivilege = 1 << 9;
inline constexpr Privileges kTemporaryPrivilege = 1 << 10;
inline constexpr Privileges kConnectPrivilege = 1 << 11;

// The grantee that stands for every role.
inline constexpr uint32_t kPublicRoleOid = 0;
// The superuser whose name and password the coordinator is started with.
inline constexpr uint32_t kBootstrapRoleOid = 10;

// What one role has granted to another on one object.
struct AclItem {
  uint32_t grantee_oid = kPublicRoleOid;
  uint32_t grantor_oid = 0;
  Privileges privileges = 0;
  // The subset that the grantee can grant to others.
  Privileges grant_options = 0;

  bool operator==(const AclItem&) const = default;
};
using Acl = std::vector<AclItem>;

}  // namespace tessera
