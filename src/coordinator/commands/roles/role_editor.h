#pragma once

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
  Task<> store_changes() { return session_.access.store_roles(std::move(list_)); }

 private:
  void require_admin_option(const proto::Role& role) const;

  SessionContext& session_;
  const std::shared_ptr<const RoleDirectory> original_;
  const proto::Role& actor_;
  proto::RoleList list_;
  uint32_t grantor_oid_ = actor_.oid();
};

// Throws 42939 for a name with the prefix of the predefined roles.
void reject_reserved_role_name(std::string_view name);

}  // namespace tessera
