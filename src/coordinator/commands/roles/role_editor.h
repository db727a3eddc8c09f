#pragma once

#include <absl/functional/function_ref.h>

#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// A copy of the roles that one command changes on behalf of the current role.
class RoleEditor {
 public:
  // `roles` is the result of SessionAccess::lock_roles.
  RoleEditor(SessionContext& session, std::shared_ptr<const RoleDirectory> roles);

  // The current role, as it was before the command.
  [[nodiscard]] const proto::Role& get_actor() const { return actor_; }
  [[nodiscard]] bool has_role(std::string_view name) const;
  // `role` is from the syntax tree. Throws 42704.
  proto::Role& get_role(std::string_view role);
  // Throws 42501 unless the actor may do `action`, such as "drop", to `role`.
  void require_authority(const proto::Role& role, std::string_view action) const;

  proto::Role& add_role(uint32_t oid, const std::string& name);
  void set_name(proto::Role& role, const std::string& name) const;
  void remove_role(uint32_t oid);
  // Applies to later calls of add_member. Only a superuser can name another role than its own.
  void set_grantor(const proto::Role& grantor);
  void add_member(const proto::Role& role, proto::Role& member, bool has_admin_option);
  void remove_member(const proto::Role& role, proto::Role& member, bool is_only_admin_option);
  // Adds the scope if there is none.
  proto::SettingScope& open_scope(uint32_t database_oid, uint32_t role_oid);
  void remove_database_scopes(uint32_t database_oid);
  auto& get_system_settings() { return *list_.mutable_system_settings(); }
  Task<> store_changes();

 private:
  void require_admin_option(const proto::Role& role) const;
  void remove_scopes(absl::FunctionRef<bool(const proto::SettingScope&)> is_removed);

  SessionContext& session_;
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
