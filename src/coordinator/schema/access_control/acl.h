#pragma once

#include <span>
#include <string_view>

#include "catalog/relation_descriptor.h"
#include "common/sql_error.h"

// The owners and access control lists of catalog entries, with PostgreSQL's rules.
namespace tessera {

class RoleDirectory;

inline constexpr SqlState kInvalidGrantOperation{encode_sqlstate("0LP01")};

inline constexpr Privileges kColumnPrivileges =
    kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kReferencesPrivilege;

// What one role may do in one database.
class RoleRights {
 public:
  // The rights of the bootstrap role.
  RoleRights() = default;
  RoleRights(const RoleDirectory& roles, uint32_t role_oid, uint32_t database_owner_oid);
  bool operator==(const RoleRights&) const = default;

  [[nodiscard]] uint32_t get_role_oid() const { return role_oid_; }
  [[nodiscard]] bool is_superuser() const { return is_superuser_; }
  [[nodiscard]] bool has_rights_of(uint32_t role_oid) const;
  [[nodiscard]] Privileges get_privileges(const RelationDescriptor& entry) const;
  // Without those that the role has on the column's relation.
  [[nodiscard]] Privileges get_privileges(const Acl& column_acl) const;
  // Whether the policies of `table` limit the rows that the role can see and change.
  [[nodiscard]] bool is_restricted_by(const RelationDescriptor& table) const;
  [[nodiscard]] bool can_read_all_rows(const RelationDescriptor& table) const {
    return (get_privileges(table) & kSelectPrivilege) != 0 && !is_restricted_by(table);
  }
  // Returns the role in whose name this one grants as much of `privileges` as possible, and that
  // part.
  [[nodiscard]] AclItem choose_grantor(const RelationDescriptor& entry,
                                       Privileges privileges) const;

  // These throw 42501. One of `privileges` suffices.
  void require_privilege(const RelationDescriptor& entry, Privileges privileges) const;
  // Column privileges suffice too: on all of `column_indexes`, or if that is empty on any column.
  void require_column_privilege(const RelationDescriptor& entry, Privileges privilege,
                                std::span<const uint32_t> column_indexes) const;
  void require_ownership(const RelationDescriptor& entry) const;
  void require_superuser(std::string_view action) const;

 private:
  uint32_t role_oid_ = kBootstrapRoleOid;
  bool is_superuser_ = true;
  bool bypasses_row_security_ = true;
  // The role itself, and then those that it inherits from.
  std::vector<uint32_t> inherited_oids_;
};

uint32_t get_owner_oid(const RelationDescriptor& entry);
// Returns the privileges that exist for entries of `kind`.
Privileges get_all_privileges(RelationKind kind);
// Returns 0 unless `name`, in any case, is a keyword of GRANT.
Privileges find_privilege(std::string_view name);
// Returns the list of `entry`, or the default one.
Acl get_acl(const RelationDescriptor& entry);
// Returns the value of a column such as pg_class.relacl.
Value format_acl(const RelationDescriptor& entry, const RoleDirectory& roles);
Value format_acl(const Acl& acl, const RoleDirectory& roles);
// Parses an element of that value. Throws 22P02 and 42704.
AclItem parse_acl_item(std::string_view text, const RoleDirectory& roles);
// Returns the keyword of one privilege, in upper case.
std::string get_privilege_name(Privileges privilege);
// Returns an entry with the owner of `table`, and the privileges that apply to `column`.
RelationDescriptor make_column_entry(const RelationDescriptor& table,
                                     const ColumnDescriptor& column);
// Returns the stored items of `entry` and of its columns.
Acl list_acl_items(const RelationDescriptor& entry);
bool depends_on_role(const RelationDescriptor& entry, uint32_t role_oid);

Privileges get_grant_options(const Acl& acl, uint32_t grantee_oid);
void add_to_acl(Acl& acl, const AclItem& grant);
// Removes the privileges and grant options of `grant`. Throws 2BP01 if the grantee has used a grant
// option that it loses, unless `is_cascading`. With `roles`, it keeps the options that it inherits.
void remove_from_acl(Acl& acl, const AclItem& grant, uint32_t owner_oid, bool is_cascading,
                     const RoleDirectory* roles = nullptr);
// The new owner takes the old one's place in the list too.
void set_owner(RelationDescriptor& entry, uint32_t owner_oid);

}  // namespace tessera
