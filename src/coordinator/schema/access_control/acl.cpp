#include "coordinator/schema/access_control/acl.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <bit>

#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "types/array.h"

#include "coordinator/schema/catalog/catalog_setup.h"
#include "coordinator/schema/catalog/installed_extension.h"

namespace tessera {
namespace {

// Both are in the order of the bits of Privileges.
constexpr std::string_view kPrivilegeLetters = "arwdDxtXUCTc";
constexpr std::string_view kPrivilegeNames[] = {"insert",   "select",     "update",    "delete",
                                                "truncate", "references", "trigger",   "execute",
                                                "usage",    "create",     "temporary", "connect"};

// These have password verifiers.
constexpr std::string_view kRestrictedSystemTables[] = {"pg_authid", "pg_file_settings",
                                                        "pg_shadow"};

bool is_initial_public_schema(const RelationDescriptor& entry) {
  static const uint32_t kOid = make_public_schema(0).oid;
  return entry.kind == RelationKind::kSchema && entry.oid == kOid;
}

bool is_built_in(const RelationDescriptor& entry) { return entry.version == 0; }

std::string format_acl_role(const RoleDirectory& roles, uint32_t oid) {
  const std::string& name = roles.get_role(oid).name();
  const bool is_plain = std::ranges::all_of(
      name, [](char letter) { return absl::ascii_isalnum(letter) || letter == '_'; });
  return is_plain ? name : '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

Acl::iterator find_item(Acl& acl, const AclItem& grant) {
  return std::ranges::find_if(acl, [&](const AclItem& item) {
    return item.grantee_oid == grant.grantee_oid && item.grantor_oid == grant.grantor_oid;
  });
}

// Returns the grant options that the grantee of `grant` has without it, and without the grants
// that depend on it.
Privileges get_inherited_options(Acl acl, const AclItem& grant, uint32_t owner_oid,
                                 const RoleDirectory& roles) {
  remove_from_acl(acl, grant, owner_oid, /*is_cascading=*/true);
  Privileges options = 0;
  for (const uint32_t oid : roles.list_memberships(grant.grantee_oid, /*requires_inherit=*/true))
    options |= oid == owner_oid ? grant.grant_options : get_grant_options(acl, oid);
  return options;
}

}  // namespace

RoleRights::RoleRights(const RoleDirectory& roles, uint32_t role_oid, uint32_t database_owner_oid)
    : role_oid_(role_oid),
      is_superuser_(roles.get_role(role_oid).is_superuser()),
      bypasses_row_security_(is_superuser_ || roles.get_role(role_oid).bypasses_row_security()),
      inherited_oids_(
          roles.list_memberships(role_oid, /*requires_inherit=*/true, database_owner_oid)) {}

bool RoleRights::has_rights_of(uint32_t role_oid) const {
  return is_superuser_ || std::ranges::count(inherited_oids_, role_oid) > 0;
}

bool RoleRights::is_restricted_by(const RelationDescriptor& table) const {
  return table.has_row_security && !bypasses_row_security_ &&
         (table.forces_row_security || !has_rights_of(get_owner_oid(table)));
}

Privileges RoleRights::get_privileges(const Acl& column_acl) const {
  Privileges privileges = 0;
  for (const AclItem& item : column_acl) {
    if (item.grantee_oid == kPublicRoleOid || has_rights_of(item.grantee_oid))
      privileges |= item.privileges;
  }
  return privileges;
}

Privileges RoleRights::get_privileges(const RelationDescriptor& entry) const {
  if (is_superuser_) return get_all_privileges(entry.kind);
  Privileges privileges = get_privileges(get_acl(entry));
  const bool is_schema = entry.kind == RelationKind::kSchema;
  if (has_rights_of(kReadAllDataRoleOid))
    privileges |= is_schema ? kUsagePrivilege : kSelectPrivilege;
  if (has_rights_of(kWriteAllDataRoleOid)) {
    privileges |=
        is_schema ? kUsagePrivilege : kInsertPrivilege | kUpdatePrivilege | kDeletePrivilege;
  }
  return privileges & get_all_privileges(entry.kind);
}

AclItem RoleRights::choose_grantor(const RelationDescriptor& entry, Privileges privileges) const {
  const uint32_t owner_oid = get_owner_oid(entry);
  if (has_rights_of(owner_oid)) return {.grantor_oid = owner_oid, .privileges = privileges};
  const Acl acl = get_acl(entry);
  AclItem best{.grantor_oid = role_oid_};
  for (const uint32_t oid : inherited_oids_) {
    const Privileges options = get_grant_options(acl, oid) & privileges;
    if (std::popcount(options) > std::popcount(best.privileges))
      best = {.grantor_oid = oid, .privileges = options};
  }
  return best;
}

void RoleRights::require_privilege(const RelationDescriptor& entry, Privileges privileges) const {
  if (is_superuser_ || (get_privileges(entry) & privileges) != 0) return;
  throw SqlError(SqlState::kInsufficientPrivilege, "permission denied for {} {}",
                 get_kind_name(entry.kind), entry.name);
}

void RoleRights::require_column_privilege(const RelationDescriptor& entry, Privileges privilege,
                                          std::span<const uint32_t> column_indexes) const {
  const auto is_granted = [&](const ColumnDescriptor& column) {
    return !column.is_dropped && (get_privileges(column.acl) & privilege) != 0;
  };
  const auto is_index_granted = [&](uint32_t index) {
    return index < entry.columns.size() && is_granted(entry.columns[index]);
  };
  if (column_indexes.empty() ? std::ranges::none_of(entry.columns, is_granted)
                             : !std::ranges::all_of(column_indexes, is_index_granted))
    require_privilege(entry, privilege);
}

void RoleRights::require_ownership(const RelationDescriptor& entry) const {
  if (has_rights_of(get_owner_oid(entry))) return;
  throw SqlError(SqlState::kInsufficientPrivilege, "must be owner of {} {}",
                 get_kind_name(entry.kind), entry.name);
}

void RoleRights::require_superuser(std::string_view action) const {
  if (!is_superuser_)
    throw SqlError(SqlState::kInsufficientPrivilege, "must be superuser to {}", action);
}

uint32_t get_owner_oid(const RelationDescriptor& entry) {
  if (entry.owner_oid != 0) return entry.owner_oid;
  return is_initial_public_schema(entry) ? kDatabaseOwnerRoleOid : kBootstrapRoleOid;
}

Privileges get_all_privileges(RelationKind kind) {
  switch (kind) {
    case RelationKind::kSequence:
      return kSelectPrivilege | kUpdatePrivilege | kUsagePrivilege;
    case RelationKind::kType:
      return kUsagePrivilege;
    case RelationKind::kRoutine:
      return kExecutePrivilege;
    case RelationKind::kSchema:
      return kUsagePrivilege | kCreatePrivilege;
    case RelationKind::kDatabase:
      return kCreatePrivilege | kTemporaryPrivilege | kConnectPrivilege;
    default:
      return kInsertPrivilege | kSelectPrivilege | kUpdatePrivilege | kDeletePrivilege |
             kTruncatePrivilege | kReferencesPrivilege | kTriggerPrivilege;
  }
}

Privileges find_privilege(std::string_view name) {
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  if (lowercase_name == "temp") return kTemporaryPrivilege;
  const auto* match = std::ranges::find(kPrivilegeNames, lowercase_name);
  return match == std::end(kPrivilegeNames) ? 0 : 1U << (match - std::begin(kPrivilegeNames));
}

Acl get_acl(const RelationDescriptor& entry) {
  if (entry.acl) return *entry.acl;
  const uint32_t owner_oid = get_owner_oid(entry);
  const AclItem for_owner{owner_oid, owner_oid, get_all_privileges(entry.kind)};
  if (entry.kind == RelationKind::kDatabase) {
    return {{kPublicRoleOid, owner_oid, kTemporaryPrivilege | kConnectPrivilege}, for_owner};
  }
  if (entry.kind == RelationKind::kType || entry.kind == RelationKind::kRoutine)
    return {{kPublicRoleOid, owner_oid, for_owner.privileges}, for_owner};
  if (is_initial_public_schema(entry) ||
      (is_built_in(entry) && std::ranges::count(kRestrictedSystemTables, entry.name) == 0)) {
    return {
        for_owner,
        {kPublicRoleOid, owner_oid, for_owner.privileges & (kUsagePrivilege | kSelectPrivilege)}};
  }
  return {for_owner};
}

Value format_acl(const RelationDescriptor& entry, const RoleDirectory& roles) {
  if (!entry.acl && !is_initial_public_schema(entry)) return {};
  return format_acl(get_acl(entry), roles);
}

Value format_acl(const Acl& acl, const RoleDirectory& roles) {
  Row items;
  for (const AclItem& item : acl) {
    std::string letters;
    for (size_t bit = 0; bit < kPrivilegeLetters.size(); ++bit) {
      if ((item.privileges >> bit & 1) != 0) letters += kPrivilegeLetters[bit];
      if ((item.grant_options >> bit & 1) != 0) letters += '*';
    }
    items.push_back(
        Value::from_string(fmt::format("{}={}/{}", format_acl_role(roles, item.grantee_oid),
                                       letters, format_acl_role(roles, item.grantor_oid))));
  }
  return make_array(items);
}

AclItem parse_acl_item(std::string_view text, const RoleDirectory& roles) {
  static const RE2 kItem(R"re((\w*|"(?:[^"]|"")*")=([arwdDxtXUCTc*]*)/(\w+|"(?:[^"]|"")*"))re");
  std::string grantee;
  std::string letters;
  std::string grantor;
  if (!RE2::FullMatch(std::string(text), kItem, &grantee, &letters, &grantor))
    throw SqlError(SqlState::kInvalidTextRepresentation, R"(invalid ACL item "{}")", text);
  const auto resolve_role = [&](std::string name) {
    if (name.starts_with('"'))
      name = absl::StrReplaceAll(name.substr(1, name.size() - 2), {{"\"\"", "\""}});
    return name.empty() ? kPublicRoleOid : roles.get_role(name).oid();
  };
  AclItem item{resolve_role(grantee), resolve_role(grantor)};
  Privileges privilege = 0;
  for (const char letter : letters) {
    if (letter != '*') privilege = 1U << kPrivilegeLetters.find(letter);
    (letter == '*' ? item.grant_options : item.privileges) |= privilege;
  }
  return item;
}

std::string get_privilege_name(Privileges privilege) {
  return absl::AsciiStrToUpper(std::string(kPrivilegeNames[std::countr_zero(privilege)]));
}

RelationDescriptor make_column_entry(const RelationDescriptor& table,
                                     const ColumnDescriptor& column) {
  RelationDescriptor entry{.name = table.name, .kind = table.kind};
  entry.owner_oid = get_owner_oid(table);
  Acl& acl = entry.acl.emplace(get_acl(table));
  if (!column.is_dropped) acl.insert(acl.end(), column.acl.begin(), column.acl.end());
  return entry;
}

Acl list_acl_items(const RelationDescriptor& entry) {
  Acl items = entry.acl.value_or(Acl());
  for (const ColumnDescriptor& column : entry.columns) {
    if (!column.is_dropped) items.insert(items.end(), column.acl.begin(), column.acl.end());
  }
  return items;
}

void add_to_acl(Acl& acl, const AclItem& grant) {
  const auto item = find_item(acl, grant);
  if (item == acl.end()) return acl.push_back(grant);
  item->privileges |= grant.privileges;
  item->grant_options |= grant.grant_options;
}

void remove_from_acl(Acl& acl, const AclItem& grant, uint32_t owner_oid, bool is_cascading,
                     const RoleDirectory* roles) {
  const auto item = find_item(acl, grant);
  if (item == acl.end()) return;
  Privileges old_options = item->grant_options;
  if (roles != nullptr && old_options != 0)
    old_options &= ~get_inherited_options(acl, grant, owner_oid, *roles);
  item->privileges &= ~grant.privileges;
  item->grant_options &= ~grant.grant_options;
  if (item->privileges == 0) acl.erase(item);
  if (grant.grantee_oid == owner_oid) return;
  const Privileges lost_options = old_options & ~get_grant_options(acl, grant.grantee_oid);
  for (const AclItem& dependent : Acl(acl)) {
    if (dependent.grantor_oid != grant.grantee_oid || (dependent.privileges & lost_options) == 0)
      continue;
    if (!is_cascading) {
      throw SqlError(SqlState::kDependentObjectsStillExist, "dependent privileges exist")
          .with_hint("Use CASCADE to revoke them too.");
    }
    remove_from_acl(acl, {dependent.grantee_oid, dependent.grantor_oid, lost_options, lost_options},
                    owner_oid, is_cascading, roles);
  }
}

void set_owner(RelationDescriptor& entry, uint32_t owner_oid) {
  const auto replace_owner = [&](const Acl& old_acl) {
    Acl acl;
    for (AclItem item : old_acl) {
      if (item.grantee_oid == get_owner_oid(entry)) item.grantee_oid = owner_oid;
      if (item.grantor_oid == get_owner_oid(entry)) item.grantor_oid = owner_oid;
      add_to_acl(acl, item);
    }
    return acl;
  };
  if (entry.acl || is_initial_public_schema(entry)) entry.acl = replace_owner(get_acl(entry));
  for (ColumnDescriptor& column : entry.columns) column.acl = replace_owner(column.acl);
  entry.owner_oid = owner_oid;
}

Privileges get_grant_options(const Acl& acl, uint32_t grantee_oid) {
  Privileges options = 0;
  for (const AclItem& item : acl) {
    if (item.grantee_oid == grantee_oid) options |= item.grant_options;
  }
  return options;
}

bool depends_on_role(const RelationDescriptor& entry, uint32_t role_oid) {
  const auto names_role = [&](const AclItem& item) {
    return item.grantee_oid == role_oid || item.grantor_oid == role_oid;
  };
  const auto applies_to_role = [&](const PolicyDescriptor& policy) {
    return std::ranges::count(policy.role_oids, role_oid) > 0;
  };
  return entry.owner_oid == role_oid || std::ranges::any_of(entry.policies, applies_to_role) ||
         std::ranges::any_of(list_acl_items(entry), names_role) ||
         !list_owned_extensions(entry, role_oid).empty();
}

}  // namespace tessera
