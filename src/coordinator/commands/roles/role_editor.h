#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "coordinator/schema/access_control/role_changes.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// A copy of the roles that one command changes on behalf of the current role.
class RoleEditor {
 public:
  // Calls `edit` on the newest roles, locks what it has changed, and adds that to the transaction's
  // changes. It calls `edit` again if another transaction has changed roles before those locks.
  static Task<> edit_roles(SessionContext& session, absl::FunctionRef<Task<>(RoleEditor&)> edit);

  // The current role, as it was before the command.
  [[nodiscard]] const proto::Role& get_actor() const { return actor_; }
  [[nodiscard]] bool has_role(std::string_view name) const;
  // `role` is from the syntax tree. Throws 42704.
  proto::Role& get_role(std::string_view role);
  // Throws 42501 unless the actor may do `action`, such as "drop", to `role`.
  void require_authority(const proto::Role& role, std::string_view action) const;

  proto::Role& add_role(uint32_t oid, const std::string& name);
  void set_name(proto::Role& role, const std::string& name) const;
  // The memberships in the role and its setting scopes end when the changes are applied.
  void remove_role(uint32_t oid);
  // Applies to later calls of add_member. Only a superuser can name another role than its own.
  void set_grantor(const proto::Role& grantor);
  void add_member(const proto::Role& role, proto::Role& member, bool has_admin_option);
  void remove_member(const proto::Role& role, proto::Role& member, bool is_only_admin_option);
  // Locks `role` even if the command leaves it as it is.
  void mark_altered(const proto::Role& role) { altered_oids_.insert(role.oid()); }
  // Omits a notice that an earlier call of `edit` has sent.
  void send_notice(NoticeSeverity severity, const SqlError& notice);
  // Adds the scope if there is none.
  proto::SettingScope& open_scope(uint32_t database_oid, uint32_t role_oid);
  void remove_database_scopes(uint32_t database_oid);
  auto& get_system_settings() { return *list_.mutable_system_settings(); }

 private:
  // The old and the new version of each role. One of them can be null.
  using Changes = std::vector<std::pair<const proto::Role*, const proto::Role*>>;

  RoleEditor(SessionContext& session, std::shared_ptr<const RoleDirectory> roles,
             const std::set<std::string>& earlier_notices);
  void require_admin_option(const proto::Role& role) const;
  [[nodiscard]] Changes list_changes() const;
  // Returns the modes by the ids of SessionAccess::lock_role.
  [[nodiscard]] std::map<uint32_t, LockMode> list_locks(const Changes& changes) const;
  void record_changes(const Changes& changes) const;

  SessionContext& session_;
  const std::set<std::string>& earlier_notices_;
  std::set<std::string> notices_;
  std::set<uint32_t> altered_oids_;
  // The roles that have got a member.
  std::set<uint32_t> granted_oids_;
  std::set<MembershipKey> changed_memberships_;
  const std::shared_ptr<const RoleDirectory> original_;
  const proto::Role& actor_;
  proto::RoleList list_;
  uint32_t grantor_oid_ = actor_.oid();
};

// Throws 42939 for a name with the prefix of the predefined roles.
void reject_reserved_role_name(std::string_view name);
// The bootstrap role logs in without the catalog, so the catalog cannot define it.
void require_alterable_role(const proto::Role& role);
// Every role can change its own password and settings.
proto::Role& get_altered_role(RoleEditor& editor, std::string_view name, bool is_self_service);
// All roles share one catalog entry, which self-service changes must not fill.
void check_stored_size(const RoleEditor& editor, std::string_view description, size_t size);

}  // namespace tessera
