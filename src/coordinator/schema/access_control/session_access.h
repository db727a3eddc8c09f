#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/lock_mode.h"
#include "coordinator/schema/access_control/acl.h"
#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {

struct SessionContext;
namespace proto {
class RoleChanges;
class RoleList;
}  // namespace proto

// Returns the catalog entry of the roles, without ids and without a definition.
RelationDescriptor make_role_list_entry();

// One session's view of the roles.
class SessionAccess {
 public:
  explicit SessionAccess(SessionContext& session) : session_(session) {}

  Task<std::shared_ptr<const RoleDirectory>> load_roles();
  // Reads the catalog instead of the cache.
  Task<std::shared_ptr<const RoleDirectory>> load_newest_roles();
  // Returns the rights of the current role. For the bootstrap role, that needs no shard.
  Task<RoleRights> load_rights();
  Task<RoleRights> load_rights(uint32_t role_oid);
  // Returns the entry of the session's database. Throws 3D000.
  Task<DescriptorPtr> load_database();
  // Throws 42501 unless the current role has one of `privileges`.
  Task<> require_privilege(DescriptorPtr entry, Privileges privileges);
  // A schema that does not exist permits everything.
  Task<bool> has_schema_privilege(std::string schema, Privileges privilege);
  Task<> require_schema_privilege(std::string schema, Privileges privilege);

  // Requires USAGE on the types of `columns`.
  Task<> authorize_column_types(std::span<const ColumnDescriptor> columns);

  // Keeps the current role from being dropped until the transaction ends, so that it can become an
  // owner. Throws 42704 if it has been dropped.
  Task<> retain_current_role();
  // The same for a grantee or a new owner. Returns the result of resolve_role.
  Task<uint32_t> retain_role(const RoleDirectory& roles, std::string name);
  // Waits for the transactions that have called retain_role, and makes later ones wait.
  // Otherwise DROP OWNED could drop an object that the role has received since REASSIGN OWNED.
  Task<> lock_old_owner(uint32_t role_oid);
  // Waits for the transactions that retain `role_oid`, and makes later ones wait.
  Task<> lock_dropped_role(uint32_t role_oid);
  // `lock_id` is the OID of a role, or one of the ids of role_changes.h.
  Task<> lock_role(uint32_t lock_id, LockMode mode);
  // The transaction's changes of roles, which load_roles and load_newest_roles include.
  [[nodiscard]] bool has_role_changes() const { return find_role_changes() != nullptr; }
  [[nodiscard]] proto::RoleChanges get_role_changes() const;
  void set_role_changes(proto::RoleChanges changes);
  // Writes them to the catalog. Call it before the commit.
  Task<> store_role_changes();
  // Replaces all roles and stored settings. Only a standby may, since it has no other writer.
  Task<> overwrite_roles(proto::RoleList list);
  // Returns the OID of a role of the syntax tree. Throws 42704, also for "public".
  [[nodiscard]] uint32_t resolve_role(const RoleDirectory& roles, std::string_view role) const;

 private:
  // Keeps other transactions from committing changes of roles, and returns the committed roles.
  Task<std::shared_ptr<const RoleDirectory>> lock_roles();
  // Call lock_roles first.
  Task<> store_roles(proto::RoleList list);
  [[nodiscard]] DescriptorPtr find_role_changes() const;
  std::shared_ptr<const RoleDirectory> add_role_changes(
      std::shared_ptr<const RoleDirectory> committed);
  std::shared_ptr<const RoleDirectory> decode_roles(const DescriptorPtr& entry);

  SessionContext& session_;
  // The last result of add_role_changes, and its inputs.
  struct MergedRoles {
    uint64_t committed_revision = 0;
    DescriptorPtr changes;
    std::shared_ptr<const RoleDirectory> roles;
  } merged_;
};

}  // namespace tessera
