#include "coordinator/commands/roles/role_editor.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

namespace tessera {
namespace {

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

void require_alterable_role(const proto::Role& role) {
  reject_reserved_role_name(role.name());
  if (role.oid() != kBootstrapRoleOid) return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 R"(altering the bootstrap role "{}" is not supported)", role.name())
      .with_hint(
          "To change its password, edit each coordinator's password file and restart the "
          "coordinator.");
}

proto::Role& get_altered_role(RoleEditor& editor, std::string_view name, bool is_self_service) {
  proto::Role& role = editor.get_role(name);
  if (!is_self_service || role.oid() != editor.get_actor().oid())
    editor.require_authority(role, "alter");
  editor.mark_altered(role);
  return role;
}

void check_stored_size(const RoleEditor& editor, std::string_view description, size_t size) {
  constexpr size_t kMaxSize = 8192;
  if (size <= kMaxSize || editor.get_actor().is_superuser()) return;
  throw SqlError(SqlState::kProgramLimitExceeded, "the {} would take {} bytes, but the limit is {}",
                 description, size, kMaxSize);
}

Task<> RoleEditor::edit_roles(SessionContext& session,
                              absl::FunctionRef<Task<>(RoleEditor&)> edit) {
  // The roles are read in other transactions.
  co_await session.transaction.fix_snapshot();
  SessionAccess& access = session.access;
  std::set<std::string> notices;
  std::set<std::pair<uint32_t, LockMode>> held_locks;
  while (true) {
    RoleEditor editor(session, co_await access.load_newest_roles(), notices);
    co_await edit(editor);
    const Changes changes = editor.list_changes();
    bool has_new_lock = false;
    for (const auto& [lock_id, mode] : editor.list_locks(changes)) {
      if (!held_locks.emplace(lock_id, mode).second) continue;
      has_new_lock = true;
      co_await access.lock_role(lock_id, mode);
    }
    if (has_new_lock) {
      const auto newest_roles = co_await access.load_newest_roles();
      if (newest_roles->get_list().revision() != editor.original_->get_list().revision()) {
        notices.merge(editor.notices_);
        continue;
      }
    }
    editor.record_changes(changes);
    co_return;
  }
}

std::map<uint32_t, LockMode> RoleEditor::list_locks(const Changes& changes) const {
  std::map<uint32_t, LockMode> locks;
  // kRowShare conflicts only with the kExclusive of DROP ROLE.
  for (const uint32_t oid : granted_oids_) locks[oid] = LockMode::kRowShare;
  for (const MembershipKey key : changed_memberships_) {
    const uint32_t member_oid = get_member_oid(key);
    // No other transaction knows a member that the command creates.
    if (original_->find_role(member_oid) == nullptr) continue;
    locks[get_role_change_lock_id(member_oid)] = LockMode::kRowShare;
    locks[get_membership_lock_id(key)] = LockMode::kExclusive;
  }
  for (const auto& [key, versions] : list_scope_changes(original_->get_list(), list_))
    locks[get_scope_lock_id(key)] = LockMode::kExclusive;
  for (const auto& [old_role, new_role] : changes) {
    if (old_role != nullptr) {
      locks[get_role_change_lock_id(old_role->oid())] =
          new_role != nullptr ? LockMode::kShareRowExclusive : LockMode::kExclusive;
    }
    if (new_role != nullptr && (old_role == nullptr || old_role->name() != new_role->name()))
      locks[get_role_name_lock_id(new_role->name())] = LockMode::kExclusive;
  }
  return locks;
}

void RoleEditor::record_changes(const Changes& changes) const {
  const ScopeChanges scope_changes = list_scope_changes(original_->get_list(), list_);
  if (changes.empty() && changed_memberships_.empty() && scope_changes.empty()) return;
  proto::RoleChanges all_changes = session_.access.get_role_changes();
  for (const auto& [old_role, new_role] : changes)
    record_role_change(all_changes, old_role, new_role);
  const RoleDirectory edited(list_.SerializeAsString(), session_.loop.options.user);
  for (const MembershipKey key : changed_memberships_) {
    record_membership_change(all_changes, key, find_membership(*original_, key),
                             find_membership(edited, key));
  }
  record_scope_changes(all_changes, scope_changes);
  session_.access.set_role_changes(std::move(all_changes));
}

RoleEditor::Changes RoleEditor::list_changes() const {
  Changes changes;
  absl::flat_hash_set<uint32_t> oids;
  for (const proto::Role& role : list_.roles()) {
    oids.insert(role.oid());
    const proto::Role* old_role = original_->find_role(role.oid());
    if (old_role == nullptr || altered_oids_.contains(role.oid()) ||
        !has_same_attributes(*old_role, role))
      changes.emplace_back(old_role, &role);
  }
  for (const proto::Role& role : original_->get_list().roles()) {
    if (!oids.contains(role.oid())) changes.emplace_back(&role, nullptr);
  }
  return changes;
}

void RoleEditor::send_notice(NoticeSeverity severity, const SqlError& notice) {
  notices_.insert(notice.message);
  if (!earlier_notices_.contains(notice.message)) session_.send_notice(severity, notice);
}

RoleEditor::RoleEditor(SessionContext& session, std::shared_ptr<const RoleDirectory> roles,
                       const std::set<std::string>& earlier_notices)
    : session_(session),
      earlier_notices_(earlier_notices),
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
  check_role_count(list_.roles_size() + 1);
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

proto::SettingScope& RoleEditor::open_scope(uint32_t database_oid, uint32_t role_oid) {
  for (proto::SettingScope& scope : *list_.mutable_scopes()) {
    if (scope.database_oid() == database_oid && scope.role_oid() == role_oid) return scope;
  }
  proto::SettingScope& scope = *list_.add_scopes();
  scope.set_database_oid(database_oid);
  scope.set_role_oid(role_oid);
  return scope;
}

void RoleEditor::remove_database_scopes(uint32_t database_oid) {
  auto& scopes = *list_.mutable_scopes();
  const auto is_removed = [&](const auto& scope) { return scope.database_oid() == database_oid; };
  scopes.erase(std::remove_if(scopes.begin(), scopes.end(), is_removed), scopes.end());
}

void RoleEditor::remove_role(uint32_t oid) { list_.mutable_roles()->erase(find_role(list_, oid)); }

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
    return send_notice(NoticeSeverity::kNotice, {SqlState::kSuccessfulCompletion,
                                                 R"(role "{}" is already a member of role "{}")",
                                                 member.name(), role.name()});
  }
  granted_oids_.insert(role.oid());
  changed_memberships_.insert(make_membership_key(member.oid(), role.oid()));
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
    return send_notice(NoticeSeverity::kWarning,
                       {SqlState::kWarning, R"(role "{}" is not a member of role "{}")",
                        member.name(), role.name()});
  }
  // Even a membership without the option is locked, because an open transaction can have granted
  // it.
  changed_memberships_.insert(make_membership_key(member.oid(), role.oid()));
  if (is_only_admin_option) {
    membership->set_has_admin_option(false);
  } else {
    member.mutable_memberships()->erase(membership);
  }
}

}  // namespace tessera
