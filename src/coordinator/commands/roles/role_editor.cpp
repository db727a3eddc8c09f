#include "coordinator/commands/roles/role_editor.h"

#include <absl/algorithm/container.h>

namespace tessera {
namespace {

// Every change rewrites the whole list.
constexpr int kMaxRoleCount = 10'000;

auto find_membership(proto::Role& member, uint32_t role_oid) {
  return absl::c_find_if(*member.mutable_memberships(),
                         [&](const auto& membership) { return membership.role_oid() == role_oid; });
}

auto find_role(proto::RoleList& list, uint32_t oid) {
  return absl::c_find_if(*list.mutable_roles(),
                         [&](const auto& role) { return role.oid() == oid; });
}

}  // namespace

void reject_reserved_role_name(std::string_view name) {
  if (name.starts_with("pg_"))
    throw SqlError(SqlState::kReservedName, R"(role name "{}" is reserved)", name);
}

RoleEditor::RoleEditor(SessionContext& session, std::shared_ptr<const RoleDirectory> roles)
    : session_(session),
      original_(std::move(roles)),
      actor_(original_->get_role(session.settings.get_current_role().oid)),
      list_(original_->get_list()) {}

bool RoleEditor::has_role(std::string_view name) const {
  return absl::c_any_of(list_.roles(), [&](const auto& role) { return role.name() == name; });
}

proto::Role& RoleEditor::get_role(std::string_view role) {
  const auto match = find_role(list_, session_.access.resolve_role(*original_, role));
  if (match == list_.mutable_roles()->end()) throw make_undefined_role_error(role);
  return *match;
}

void RoleEditor::require_authority(const proto::Role& role, std::string_view action) const {
  if (actor_.is_superuser()) return;
  if (role.is_superuser())
    throw SqlError(SqlState::kInsufficientPrivilege, "must be superuser to {} superusers", action);
  if (!actor_.can_create_roles())
    throw SqlError(SqlState::kInsufficientPrivilege, "permission denied to {} role", action);
}

proto::Role& RoleEditor::add_role(uint32_t oid, const std::string& name) {
  if (list_.roles_size() >= kMaxRoleCount) {
    throw SqlError(SqlState::kProgramLimitExceeded, "a cluster can have at most {} roles",
                   kMaxRoleCount);
  }
  proto::Role& role = *list_.add_roles();
  require_authority(role, "create");
  role.set_oid(oid);
  role.set_inherits(true);
  set_name(role, name);
  return role;
}

void RoleEditor::set_name(proto::Role& role, const std::string& name) const {
  reject_reserved_role_name(name);
  if (has_role(name))
    throw SqlError(SqlState::kDuplicateObject, R"(role "{}" already exists)", name);
  role.set_name(name);
}

void RoleEditor::remove_role(uint32_t oid) {
  list_.mutable_roles()->erase(find_role(list_, oid));
  for (proto::Role& member : *list_.mutable_roles()) {
    const auto membership = find_membership(member, oid);
    if (membership != member.mutable_memberships()->end())
      member.mutable_memberships()->erase(membership);
  }
}

void RoleEditor::require_admin_option(const proto::Role& role) const {
  if (role.is_superuser() || actor_.is_superuser() || actor_.can_create_roles())
    return require_authority(role, "alter");
  if (original_->has_admin_option(actor_.oid(), role.oid())) return;
  throw SqlError(SqlState::kInsufficientPrivilege, R"(must have admin option on role "{}")",
                 role.name());
}

void RoleEditor::set_grantor(const proto::Role& grantor) {
  if (grantor.oid() != actor_.oid() && !actor_.is_superuser()) {
    throw SqlError(SqlState::kInsufficientPrivilege, "must be superuser to set grantor");
  }
  grantor_oid_ = grantor.oid();
}

void RoleEditor::add_member(const proto::Role& role, proto::Role& member, bool has_admin_option) {
  require_admin_option(role);
  if (role.oid() == kDatabaseOwnerRoleOid || member.oid() == kDatabaseOwnerRoleOid) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(role "pg_database_owner" cannot have explicit members or memberships)");
  }
  if (RoleDirectory(list_.SerializeAsString(), session_.loop.options.user)
          .is_member(role.oid(), member.oid())) {
    throw SqlError(kInvalidGrantOperation, R"(role "{}" is a member of role "{}")", role.name(),
                   member.name());
  }
  const auto existing = find_membership(member, role.oid());
  const bool is_new = existing == member.mutable_memberships()->end();
  if (!is_new && (!has_admin_option || existing->has_admin_option())) {
    return session_.send_notice(
        NoticeSeverity::kNotice,
        {SqlState::kSuccessfulCompletion, R"(role "{}" is already a member of role "{}")",
         member.name(), role.name()});
  }
  proto::Role::Membership& membership = is_new ? *member.add_memberships() : *existing;
  membership.set_role_oid(role.oid());
  membership.set_grantor_oid(grantor_oid_);
  membership.set_has_admin_option(has_admin_option);
}

void RoleEditor::remove_member(const proto::Role& role, proto::Role& member,
                               bool is_only_admin_option) {
  require_admin_option(role);
  const auto membership = find_membership(member, role.oid());
  if (membership == member.mutable_memberships()->end()) {
    session_.send_notice(NoticeSeverity::kWarning,
                         {SqlState::kWarning, R"(role "{}" is not a member of role "{}")",
                          member.name(), role.name()});
  } else if (is_only_admin_option) {
    membership->set_has_admin_option(false);
  } else {
    member.mutable_memberships()->erase(membership);
  }
}

}  // namespace tessera
