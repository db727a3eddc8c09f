#pragma once

#include <map>

#include "coordinator/schema/access_control/role_directory.h"

// All roles are one catalog entry, which a transaction locks only for its commit. Until then, it
// keeps its changes to itself, and locks the changed roles, memberships and setting scopes, and
// the new names (journal/role-changes.md).
namespace tessera {

// The ids of SessionAccess::lock_role from this one on are not OIDs.
inline constexpr uint32_t kFirstRoleChangeLockId = uint32_t{1} << 30;
constexpr uint32_t get_role_change_lock_id(uint32_t oid) { return kFirstRoleChangeLockId | oid; }
// Two names can have the same lock.
uint32_t get_role_name_lock_id(std::string_view name);

// The OID of a member, and below it the OID of the granted role.
using MembershipKey = uint64_t;
constexpr MembershipKey make_membership_key(uint32_t member_oid, uint32_t role_oid) {
  return uint64_t{member_oid} << 32 | role_oid;
}
constexpr uint32_t get_member_oid(MembershipKey key) { return key >> 32; }
// It can be the lock of another membership, or of a name.
uint32_t get_membership_lock_id(MembershipKey key);
// Returns null if `roles` has no such membership.
const proto::Role::Membership* find_membership(const RoleDirectory& roles, MembershipKey key);

// The OID of a database, and below it the OID of a role. RoleList::system_settings has a key too.
using ScopeKey = uint64_t;
// The old and the new version of each changed scope.
using ScopeChanges = std::map<ScopeKey, std::pair<proto::SettingScope, proto::SettingScope>>;
// It can be the lock of another scope, of a membership, or of a name.
uint32_t get_scope_lock_id(ScopeKey key);
ScopeChanges list_scope_changes(const proto::RoleList& old_list, const proto::RoleList& new_list);

bool has_same_attributes(const proto::Role& left, const proto::Role& right);
// Throws 54000 if the role list cannot have `role_count` roles.
void check_role_count(int role_count);

// Ignores the memberships. `old_role` is null for a created role, and `new_role` for a dropped one.
void record_role_change(proto::RoleChanges& changes, const proto::Role* old_role,
                        const proto::Role* new_role);
// `old_membership` is null for a granted membership, and `new_membership` for a revoked one.
void record_membership_change(proto::RoleChanges& changes, MembershipKey key,
                              const proto::Role::Membership* old_membership,
                              const proto::Role::Membership* new_membership);
void record_scope_changes(proto::RoleChanges& changes, const ScopeChanges& scope_changes);
// Returns the encoded proto::RoleList that has `changes` on top of `committed`.
std::string apply_role_changes(const RoleDirectory& committed, const proto::RoleChanges& changes);
// `merged` is the result of apply_role_changes. Throws 40001 if `changes` conflict with those that
// other transactions have committed meanwhile, and 54000 if they make too many roles together.
void verify_role_changes(const RoleDirectory& committed, const proto::RoleChanges& changes,
                         const RoleDirectory& merged);

}  // namespace tessera
