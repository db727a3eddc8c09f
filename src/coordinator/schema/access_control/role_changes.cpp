#include "coordinator/schema/access_control/role_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <xxhash.h>

#include <map>

namespace tessera {
namespace {

// Every commit of a change rewrites the whole list.
constexpr int kMaxRoleCount = 10'000;
constexpr ScopeKey kSystemScopeKey = UINT64_MAX;

template <typename Predicate>
void retain_memberships(proto::Role& role, const Predicate& has_role) {
  auto& memberships = *role.mutable_memberships();
  memberships.erase(
      std::remove_if(memberships.begin(), memberships.end(),
                     [&](const auto& membership) { return !has_role(membership.role_oid()); }),
      memberships.end());
}

proto::Role strip_memberships(proto::Role role) {
  role.clear_memberships();
  return role;
}

// Keeps the first old version of `key`, and its last new one. Either argument can be null.
template <typename Key, typename Version>
void record_change(google::protobuf::Map<Key, Version>& old_versions,
                   google::protobuf::Map<Key, Version>& new_versions, Key key,
                   const Version* old_version, const Version* new_version) {
  if (old_version != nullptr && new_versions.erase(key) == 0) old_versions[key] = *old_version;
  if (new_version != nullptr) new_versions[key] = *new_version;
}

void apply_membership_changes(proto::RoleList& list, const proto::RoleChanges& changes) {
  absl::flat_hash_map<uint32_t, proto::Role*> roles;
  for (proto::Role& role : *list.mutable_roles()) roles[role.oid()] = &role;
  for (proto::Role& member : *list.mutable_roles()) {
    retain_memberships(member, [&](uint32_t oid) {
      const MembershipKey key = make_membership_key(member.oid(), oid);
      return roles.contains(oid) && !changes.old_memberships().contains(key) &&
             !changes.new_memberships().contains(key);
    });
  }
  const std::map<MembershipKey, proto::Role::Membership> sorted_memberships(
      changes.new_memberships().begin(), changes.new_memberships().end());
  for (const auto& [key, membership] : sorted_memberships) {
    const auto member = roles.find(get_member_oid(key));
    if (member != roles.end() && roles.contains(membership.role_oid()))
      *member->second->add_memberships() = membership;
  }
}

std::map<ScopeKey, proto::SettingScope> list_scopes(const proto::RoleList& list) {
  std::map<ScopeKey, proto::SettingScope> scopes;
  for (const proto::SettingScope& scope : list.scopes())
    scopes[ScopeKey{scope.database_oid()} << 32 | scope.role_oid()] = scope;
  *scopes[kSystemScopeKey].mutable_settings() = list.system_settings();
  return scopes;
}

bool is_empty_scope(const proto::SettingScope& scope) {
  return scope.settings().empty() && !scope.has_connection_limit();
}

bool is_same_scope(const proto::SettingScope& left, const proto::SettingScope& right) {
  return (is_empty_scope(left) && is_empty_scope(right)) ||
         left.SerializeAsString() == right.SerializeAsString();
}

// `list` has its roles, and no scopes.
void apply_scope_changes(proto::RoleList& list, const proto::RoleList& committed,
                         const proto::RoleChanges& changes) {
  std::map<ScopeKey, proto::SettingScope> scopes = list_scopes(committed);
  for (const auto& [key, scope] : changes.new_scopes()) scopes[key] = scope;
  *list.mutable_system_settings() = scopes.extract(kSystemScopeKey).mapped().settings();
  absl::flat_hash_set<uint32_t> role_oids{0};
  for (const proto::Role& role : list.roles()) role_oids.insert(role.oid());
  for (auto& [key, scope] : scopes) {
    if (!is_empty_scope(scope) && role_oids.contains(scope.role_oid()))
      *list.add_scopes() = std::move(scope);
  }
}

void verify_scope_changes(const RoleDirectory& committed, const proto::RoleChanges& changes) {
  std::map<ScopeKey, proto::SettingScope> scopes = list_scopes(committed.get_list());
  for (const auto& [key, scope] : changes.old_scopes()) {
    // The drop of a role removes its scopes without their locks.
    if (scope.role_oid() != 0 && committed.find_role(scope.role_oid()) == nullptr) continue;
    if (is_same_scope(scopes[key], scope)) continue;
    throw SqlError(SqlState::kSerializationFailure,
                   "could not change stored settings due to a concurrent change");
  }
}

bool is_in_cycle(const RoleDirectory& roles, uint32_t oid) {
  return std::ranges::any_of(
      roles.list_memberships(oid, /*requires_inherit=*/false), [&](uint32_t reached_oid) {
        return find_membership(roles, make_membership_key(reached_oid, oid)) != nullptr;
      });
}

SqlError make_role_conflict_error(const proto::Role& role) {
  return {SqlState::kSerializationFailure,
          R"(could not change role "{}" due to a concurrent change of roles)", role.name()};
}

}  // namespace

uint32_t get_role_name_lock_id(std::string_view name) {
  return (2 * kFirstRoleChangeLockId) | XXH32(name.data(), name.size(), /*seed=*/0);
}

uint32_t get_membership_lock_id(MembershipKey key) {
  return get_role_name_lock_id(fmt::format("pg_{}", key));
}

uint32_t get_scope_lock_id(ScopeKey key) {
  return get_role_name_lock_id(fmt::format("pg_scope_{}", key));
}

ScopeChanges list_scope_changes(const proto::RoleList& old_list, const proto::RoleList& new_list) {
  ScopeChanges changes;
  for (auto& [key, scope] : list_scopes(old_list)) changes[key].first = std::move(scope);
  for (auto& [key, scope] : list_scopes(new_list)) changes[key].second = std::move(scope);
  std::erase_if(changes, [](const auto& change) {
    return is_same_scope(change.second.first, change.second.second);
  });
  return changes;
}

const proto::Role::Membership* find_membership(const RoleDirectory& roles, MembershipKey key) {
  const proto::Role* member = roles.find_role(get_member_oid(key));
  if (member == nullptr) return nullptr;
  for (const proto::Role::Membership& membership : member->memberships()) {
    if (make_membership_key(member->oid(), membership.role_oid()) == key) return &membership;
  }
  return nullptr;
}

bool has_same_attributes(const proto::Role& left, const proto::Role& right) {
  return strip_memberships(left).SerializeAsString() ==
         strip_memberships(right).SerializeAsString();
}

void check_role_count(int role_count) {
  if (role_count <= kMaxRoleCount) return;
  throw SqlError(SqlState::kProgramLimitExceeded, "a cluster can have at most {} roles",
                 kMaxRoleCount);
}

void record_role_change(proto::RoleChanges& changes, const proto::Role* old_role,
                        const proto::Role* new_role) {
  const uint32_t oid = (old_role != nullptr ? old_role : new_role)->oid();
  record_change(*changes.mutable_old_roles(), *changes.mutable_new_roles(), oid, old_role,
                new_role);
}

void record_membership_change(proto::RoleChanges& changes, MembershipKey key,
                              const proto::Role::Membership* old_membership,
                              const proto::Role::Membership* new_membership) {
  record_change(*changes.mutable_old_memberships(), *changes.mutable_new_memberships(), key,
                old_membership, new_membership);
}

void record_scope_changes(proto::RoleChanges& changes, const ScopeChanges& scope_changes) {
  for (const auto& [key, versions] : scope_changes) {
    record_change(*changes.mutable_old_scopes(), *changes.mutable_new_scopes(), key,
                  &versions.first, &versions.second);
  }
}

std::string apply_role_changes(const RoleDirectory& committed, const proto::RoleChanges& changes) {
  proto::RoleList list;
  list.set_revision(absl::HashOf(committed.get_list().revision(), changes.revision()));
  std::map<uint32_t, const proto::Role*> new_roles;
  for (const auto& [oid, role] : changes.new_roles()) new_roles[oid] = &role;
  for (const proto::Role& role : committed.get_list().roles()) {
    if (const auto changed = new_roles.extract(role.oid())) {
      proto::Role& altered = *list.add_roles() = *changed.mapped();
      *altered.mutable_memberships() = role.memberships();
    } else if (!changes.old_roles().contains(role.oid())) {
      *list.add_roles() = role;
    }
  }
  for (const auto& [oid, role] : new_roles) *list.add_roles() = strip_memberships(*role);
  apply_membership_changes(list, changes);
  apply_scope_changes(list, committed.get_list(), changes);
  return list.SerializeAsString();
}

void verify_role_changes(const RoleDirectory& committed, const proto::RoleChanges& changes,
                         const RoleDirectory& merged) {
  // The locks exclude all of these conflicts but a cycle. A lost update could undo a revocation, so
  // the commit does not rely on them.
  for (const auto& [oid, role] : changes.old_roles()) {
    if (!has_same_attributes(committed.get_role(oid), role)) throw make_role_conflict_error(role);
  }
  for (const auto& [oid, role] : changes.new_roles()) {
    const proto::Role* namesake = committed.find_role(role.name());
    if (committed.get_role(oid).name() != role.name() && namesake != nullptr &&
        merged.get_role(namesake->oid()).name() == role.name())
      throw make_role_conflict_error(role);
  }
  for (const auto& [key, membership] : changes.old_memberships()) {
    const proto::Role::Membership* current = find_membership(committed, key);
    // The drop of the granted role removes its memberships without their locks.
    if (committed.find_role(membership.role_oid()) != nullptr &&
        (current == nullptr || current->SerializeAsString() != membership.SerializeAsString()))
      throw make_role_conflict_error(committed.get_role(get_member_oid(key)));
  }
  absl::flat_hash_set<uint32_t> member_oids;
  for (const auto& [key, membership] : changes.new_memberships()) {
    const uint32_t oid = get_member_oid(key);
    if ((!changes.old_memberships().contains(key) && find_membership(committed, key) != nullptr) ||
        (member_oids.insert(oid).second && is_in_cycle(merged, oid)))
      throw make_role_conflict_error(merged.get_role(oid));
  }
  verify_scope_changes(committed, changes);
  check_role_count(merged.get_list().roles_size());
}

}  // namespace tessera
