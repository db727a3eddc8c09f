#include "coordinator/schema/access_control/role_changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <xxhash.h>

#include <map>

namespace tessera {
namespace {

// Every commit of a change rewrites the whole list.
constexpr int kMaxRoleCount = 10'000;

template <typename Predicate>
void retain_memberships(proto::Role& role, const Predicate& has_role) {
  auto& memberships = *role.mutable_memberships();
  memberships.erase(
      std::remove_if(memberships.begin(), memberships.end(),
                     [&](const auto& membership) { return !has_role(membership.role_oid()); }),
      memberships.end());
}

SqlError make_role_conflict_error(const proto::Role& role) {
  return {SqlState::kSerializationFailure,
          R"(could not change role "{}" due to a concurrent change of roles)", role.name()};
}

}  // namespace

uint32_t get_role_name_lock_id(std::string_view name) {
  return (2 * kFirstRoleChangeLockId) | XXH32(name.data(), name.size(), /*seed=*/0);
}

bool is_same_role(const proto::Role& left, const proto::Role& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

void check_role_count(int role_count) {
  if (role_count <= kMaxRoleCount) return;
  throw SqlError(SqlState::kProgramLimitExceeded, "a cluster can have at most {} roles",
                 kMaxRoleCount);
}

void record_role_change(proto::RoleChanges& changes, const proto::Role* old_role,
                        const proto::Role* new_role) {
  if (old_role != nullptr && changes.mutable_new_roles()->erase(old_role->oid()) == 0)
    (*changes.mutable_old_roles())[old_role->oid()] = *old_role;
  if (new_role != nullptr) (*changes.mutable_new_roles())[new_role->oid()] = *new_role;
}

std::string apply_role_changes(const RoleDirectory& committed, const proto::RoleChanges& changes) {
  proto::RoleList list;
  list.set_revision(absl::HashOf(committed.get_list().revision(), changes.revision()));
  std::map<uint32_t, const proto::Role*> new_roles;
  for (const auto& [oid, role] : changes.new_roles()) new_roles[oid] = &role;
  for (const proto::Role& role : committed.get_list().roles()) {
    if (const auto changed = new_roles.extract(role.oid())) {
      *list.add_roles() = *changed.mapped();
    } else if (!changes.old_roles().contains(role.oid())) {
      *list.add_roles() = role;
    }
  }
  for (const auto& [oid, role] : new_roles) *list.add_roles() = *role;
  absl::flat_hash_set<uint32_t> oids;
  for (const proto::Role& role : list.roles()) oids.insert(role.oid());
  for (proto::Role& role : *list.mutable_roles())
    retain_memberships(role, [&](uint32_t oid) { return oids.contains(oid); });
  return list.SerializeAsString();
}

void verify_role_changes(const RoleDirectory& committed, const proto::RoleChanges& changes,
                         const RoleDirectory& merged) {
  const auto encode_role = [&](proto::Role role) {
    retain_memberships(role, [&](uint32_t oid) { return merged.find_role(oid) != nullptr; });
    return role.SerializeAsString();
  };
  // The locks exclude all of these conflicts but a cycle. A lost update could undo a revocation, so
  // the commit does not rely on them.
  for (const auto& [oid, role] : changes.old_roles()) {
    if (encode_role(committed.get_role(oid)) != encode_role(role))
      throw make_role_conflict_error(role);
  }
  for (const auto& [oid, role] : changes.new_roles()) {
    const proto::Role* namesake = committed.find_role(role.name());
    if (committed.get_role(oid).name() != role.name() && namesake != nullptr &&
        merged.get_role(namesake->oid()).name() == role.name())
      throw make_role_conflict_error(role);
    const std::vector<uint32_t> oids = merged.list_memberships(oid, /*requires_inherit=*/false);
    for (const uint32_t reached_oid : oids) {
      if (std::ranges::count(merged.get_role(reached_oid).memberships(), oid,
                             &proto::Role::Membership::role_oid) > 0)
        throw make_role_conflict_error(role);
    }
  }
  check_role_count(merged.get_list().roles_size());
}

}  // namespace tessera
