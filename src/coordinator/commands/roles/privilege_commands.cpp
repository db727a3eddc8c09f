#include "coordinator/commands/roles/privilege_commands.h"

#include <absl/strings/ascii.h>

#include <map>
#include <set>

#include "catalog/object_dependencies.h"
#include "catalog/partition_tables.h"
#include "coordinator/commands/ddl/drop.h"
#include "coordinator/commands/ddl/extensions.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/policy_ddl.h"
#include "coordinator/commands/ddl/routine_ddl.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/roles/command_authorization.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "sql/functions/registry.h"

namespace tessera {
namespace {

constexpr SqlState kPrivilegeNotRevoked{encode_sqlstate("01006")};
constexpr SqlState kPrivilegeNotGranted{encode_sqlstate("01007")};

bool is_owned_sequence(const RelationDescriptor& entry) { return get_owner_table_oid(entry) != 0; }

// Returns 0 for ALL.
Privileges parse_privileges(const ast::GrantStatement& statement) {
  const RelationKind kind = convert_object_kind(statement.kind);
  // TABLE also accepts a sequence.
  const Privileges valid =
      get_all_privileges(kind) | (kind == RelationKind::kTable ? kUsagePrivilege : 0);
  Privileges privileges = 0;
  for (const std::string& name : statement.privileges) {
    const Privileges privilege = find_privilege(name);
    if (privilege == 0)
      throw SqlError(SqlState::kSyntaxError, R"(unrecognized privilege type "{}")", name);
    if ((privilege & valid) == 0) {
      throw SqlError(kInvalidGrantOperation, "invalid privilege type {} for {}",
                     absl::AsciiStrToUpper(name), get_kind_name(kind));
    }
    privileges |= privilege;
  }
  return privileges;
}

ast::ObjectName make_object_name(ast::ObjectKind kind, const RelationDescriptor& entry) {
  ast::ObjectName object{kind, make_table_name(entry.get_qualified_name())};
  if (entry.kind == RelationKind::kRoutine)
    object.routine = std::make_shared<ast::RoutineSelector>(ast::RoutineSelector{.oid = entry.oid});
  return object;
}

Task<std::vector<ast::ObjectName>> list_granted_objects(SessionContext& session,
                                                        const ast::GrantStatement& statement) {
  if (!statement.is_for_schemas) co_return statement.objects;
  std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries();
  project_listed_partitions(entries);
  std::vector<ast::ObjectName> names;
  for (const ast::ObjectName& object : statement.objects) {
    const ast::TableName& schema = object.name;
    if (!co_await session.catalog.has_schema(schema.name))
      throw make_undefined_schema_error(schema.name);
    if (is_system_schema(schema.name))
      throw SqlError(SqlState::kFeatureNotSupported,
                     "privileges on system catalogs are not supported");
    co_await session.access.require_schema_privilege(schema.name, kUsagePrivilege);
    for (const DescriptorPtr& entry : entries) {
      const RelationKind kind =
          entry->kind == RelationKind::kView ? RelationKind::kTable : entry->kind;
      if (entry->schema == schema.name && kind == convert_object_kind(statement.kind) &&
          (kind != RelationKind::kRoutine || has_routine_kind(*entry, statement.kind))) {
        names.push_back(make_object_name(statement.kind, *entry));
      }
    }
  }
  co_return names;
}

// A cycle of grant options would survive the revocation of its source.
// For a column, `relation_acl` has the options on its relation.
void reject_circular_grant(Acl acl, const AclItem& grant, uint32_t owner_oid,
                           const Acl& relation_acl) {
  if (grant.grantor_oid == owner_oid ||
      (grant.grant_options & ~get_grant_options(relation_acl, grant.grantor_oid)) == 0)
    return;
  for (const AclItem& item : Acl(acl)) {
    if (item.grantee_oid == grant.grantee_oid)
      remove_from_acl(acl, item, owner_oid, /*is_cascading=*/true);
  }
  if ((grant.grant_options & ~get_grant_options(acl, grant.grantor_oid)) == 0) return;
  throw SqlError(kInvalidGrantOperation,
                 "grant options cannot be granted back to your own grantor");
}

// Returns the grantor and the part of `requested` that it may change, and warns about the rest.
AclItem choose_grant(SessionContext& session, const ast::GrantStatement& statement,
                     const RoleRights& rights, const RelationDescriptor& entry,
                     Privileges requested, bool is_all) {
  const AclItem grant = rights.choose_grantor(entry, requested);
  if (grant.privileges == 0) rights.require_privilege(entry, get_all_privileges(entry.kind));
  if (grant.privileges == 0 || (grant.privileges != requested && !is_all)) {
    session.send_notice(NoticeSeverity::kWarning,
                        {statement.is_revoke ? kPrivilegeNotRevoked : kPrivilegeNotGranted,
                         R"({} privileges {} for "{}")", grant.privileges == 0 ? "no" : "not all",
                         statement.is_revoke ? "could be revoked" : "were granted", entry.name});
  }
  return grant;
}

// The same for the privileges of `statement` on the whole of `entry`.
AclItem restrict_grant(SessionContext& session, const ast::GrantStatement& statement,
                       const RoleRights& rights, const RelationDescriptor& entry) {
  if (entry.kind == RelationKind::kIndex)
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is an index)", entry.name);
  const Privileges all_privileges = get_all_privileges(entry.kind);
  Privileges requested =
      statement.privileges.empty() ? all_privileges : parse_privileges(statement);
  if ((requested & ~all_privileges) != 0) {
    if (entry.kind != RelationKind::kSequence)
      throw SqlError(kInvalidGrantOperation, "invalid privilege type USAGE for table");
    session.send_notice(
        NoticeSeverity::kWarning,
        {kInvalidGrantOperation,
         R"(sequence "{}" only supports USAGE, SELECT, and UPDATE privileges)", entry.name});
    requested &= all_privileges;
  }
  return choose_grant(session, statement, rights, entry, requested,
                      /*is_all=*/statement.privileges.empty());
}

void apply_grant(const ast::GrantStatement& statement, AclItem grant, uint32_t owner_oid,
                 const RoleDirectory& roles, Acl& acl, const Acl& relation_acl) {
  if (statement.is_revoke || statement.has_grant_option) grant.grant_options = grant.privileges;
  if (statement.is_revoke) {
    if (statement.has_grant_option) grant.privileges = 0;
    return remove_from_acl(acl, grant, owner_oid, statement.is_cascading, &roles);
  }
  if (statement.has_grant_option) {
    if (grant.grantee_oid == kPublicRoleOid)
      throw SqlError(kInvalidGrantOperation, "grant options can only be granted to roles");
    reject_circular_grant(acl, grant, owner_oid, relation_acl);
  }
  if (grant.privileges != 0) add_to_acl(acl, grant);
}

// Returns the column privileges of `statement`, by the index of each column of `entry`.
std::map<uint32_t, Privileges> resolve_column_privileges(const ast::GrantStatement& statement,
                                                         const RelationDescriptor& entry) {
  std::map<uint32_t, Privileges> result;
  for (const auto& [name, columns] : statement.column_privileges) {
    if (statement.kind != ast::ObjectKind::kTable ||
        (entry.kind != RelationKind::kTable && entry.kind != RelationKind::kView))
      throw SqlError(kInvalidGrantOperation, "column privileges are only valid for relations");
    const Privileges privileges = name.empty() ? kColumnPrivileges : find_privilege(name);
    if (privileges == 0)
      throw SqlError(SqlState::kSyntaxError, R"(unrecognized privilege type "{}")", name);
    if ((privileges & ~kColumnPrivileges) != 0) {
      throw SqlError(kInvalidGrantOperation, "invalid privilege type {} for column",
                     absl::AsciiStrToUpper(name));
    }
    for (const std::string& column : columns) {
      const std::optional<uint32_t> index = entry.find_column(column);
      if (!index) throw make_undefined_column_error(entry, column);
      result[*index] |= privileges;
    }
  }
  return result;
}

// PUBLIC can call every built-in function, and that cannot be revoked.
bool is_redundant_grant(const ast::GrantStatement& statement, const ast::ObjectName& object) {
  return !statement.is_revoke && !statement.has_grant_option &&
         statement.column_privileges.empty() && object.routine && object.routine->oid == 0 &&
         object.kind != ast::ObjectKind::kProcedure &&
         (object.name.schema.empty() || object.name.schema == kSystemSchemaName) &&
         !get_function_overloads(object.name.name).empty();
}

// The new owner must be able to create the publication.
Task<> authorize_publication_owner(SessionContext& session, const RelationDescriptor& publication,
                                   uint32_t owner_oid) {
  if ((co_await session.access.load_rights()).is_superuser()) co_return;
  const RoleRights owner_rights = co_await session.access.load_rights(owner_oid);
  owner_rights.require_privilege(*co_await session.access.load_database(), kCreatePrivilege);
  if (publication.get_definition<PublicationDefinition>().has_all_tables)
    owner_rights.require_superuser("own a FOR ALL TABLES publication");
}

Task<> store_owner(SessionContext& session, DescriptorPtr entry, uint32_t owner_oid) {
  if (entry->kind == RelationKind::kPublication && get_owner_oid(*entry) != owner_oid)
    co_await authorize_publication_owner(session, *entry, owner_oid);
  std::vector<DescriptorPtr> entries = co_await lock_owned_sequences(session, *entry);
  entries.push_back(entry);
  for (const DescriptorPtr& old_entry : entries) {
    RelationDescriptor changed = *old_entry;
    set_owner(changed, owner_oid);
    co_await session.catalog.replace_entry(*old_entry, std::move(changed));
  }
}

// Throws unless the current role has the rights of all `names`.
Task<std::set<uint32_t>> resolve_old_owners(SessionContext& session,
                                            std::span<const std::string> names) {
  const auto roles = co_await session.access.load_newest_roles();
  const RoleRights rights = co_await session.access.load_rights();
  std::set<uint32_t> oids;
  for (const std::string& name : names) {
    const proto::Role& role = roles->get_role(session.access.resolve_role(*roles, name));
    if (!rights.has_rights_of(role.oid())) {
      throw SqlError(SqlState::kInsufficientPrivilege,
                     R"(permission denied for the objects of role "{}")", role.name());
    }
    reject_system_role(role);
    oids.insert(role.oid());
  }
  for (const uint32_t oid : oids) co_await session.access.lock_old_owner(oid);
  // Those locks exclude DROP ROLE.
  const auto newest_roles = co_await session.access.load_newest_roles();
  for (const uint32_t oid : oids) {
    if (newest_roles->find_role(oid) == nullptr)
      throw make_undefined_role_error(roles->get_role(oid).name());
  }
  co_return oids;
}

// Locks and returns the databases, and the entries of the current one, that refer to `role_oids`.
Task<std::vector<DescriptorPtr>> lock_dependent_entries(SessionContext& session,
                                                        const std::set<uint32_t>& role_oids) {
  std::vector<DescriptorPtr> locked_entries;
  for (const uint32_t database_oid : {0U, session.catalog.get_database_oid()}) {
    const std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries(database_oid);
    for (const DescriptorPtr& entry : entries) {
      if (std::ranges::none_of(role_oids,
                               [&](uint32_t oid) { return depends_on_role(*entry, oid); }))
        continue;
      if (DescriptorPtr locked = co_await session.catalog.lock_entry(get_oid_key(*entry)))
        locked_entries.push_back(std::move(locked));
    }
  }
  co_return locked_entries;
}

Task<> reassign_extensions(SessionContext& session, CatalogKey schema_key, uint32_t old_owner_oid,
                           uint32_t new_owner_oid) {
  const DescriptorPtr schema = co_await session.catalog.lock_entry(std::move(schema_key));
  RelationDescriptor changed = *schema;
  for (const std::string& name : list_owned_extensions(*schema, old_owner_oid)) {
    std::string& text = changed.options.at(name);
    InstalledExtension extension = decode_extension(text);
    extension.owner_oid = new_owner_oid;
    text = encode_extension(extension);
  }
  if (changed.options != schema->options)
    co_await session.catalog.replace_entry(*schema, std::move(changed));
}

Task<> reassign_objects(SessionContext& session, const ast::ReassignOwnedStatement& statement) {
  const std::set<uint32_t> oids = co_await resolve_old_owners(session, statement.roles);
  const uint32_t owner_oid = co_await resolve_new_owner(session, statement.new_owner);
  const std::vector<DescriptorPtr> entries = co_await lock_dependent_entries(session, oids);
  for (const DescriptorPtr& entry : entries) {
    if (oids.contains(entry->owner_oid) && !is_owned_sequence(*entry)) {
      if (entry->owner_oid != owner_oid)
        co_await authorize_namespace_creation(session, entry->kind);
      co_await store_owner(session, entry, owner_oid);
    }
    if (entry->kind != RelationKind::kSchema) continue;
    for (const uint32_t oid : oids)
      co_await reassign_extensions(session, get_oid_key(*entry), oid, owner_oid);
  }
}

Task<> drop_objects_of_roles(SessionContext& session, const ast::DropOwnedStatement& statement) {
  const std::set<uint32_t> oids = co_await resolve_old_owners(session, statement.roles);
  const std::vector<DescriptorPtr> entries = co_await lock_dependent_entries(session, oids);
  const RoleRights rights = co_await session.access.load_rights();
  std::vector<DescriptorPtr> objects;
  std::vector<DescriptorPtr> schemas;
  ast::ExtensionStatement extension_drop{.action = ast::ExtensionStatement::Action::kDrop,
                                         .is_cascading = statement.is_cascading};
  for (DescriptorPtr entry : entries) {
    entry = co_await remove_policy_roles(session, entry, oids);
    for (const uint32_t oid : oids)
      std::ranges::copy(list_owned_extensions(*entry, oid),
                        std::back_inserter(extension_drop.names));
    if (oids.contains(entry->owner_oid)) {
      if (entry->kind == RelationKind::kDatabase || entry->kind == RelationKind::kSubscription ||
          is_owned_sequence(*entry))
        continue;
      (entry->kind == RelationKind::kSchema ? schemas : objects).push_back(entry);
      continue;
    }
    RelationDescriptor changed = *entry;
    std::erase_if(changed.options, [&](const auto& option) {
      return entry->kind == RelationKind::kSchema && is_search_configuration_key(option.first) &&
             oids.contains(decode_extension(option.second).owner_oid);
    });
    std::vector<std::pair<Acl*, AclItem>> items;
    for (const AclItem& item : changed.acl.emplace(get_acl(*entry)))
      items.emplace_back(&*changed.acl, item);
    for (ColumnDescriptor& column : changed.columns) {
      for (const AclItem& item : column.acl) items.emplace_back(&column.acl, item);
    }
    for (const auto& [acl, item] : items) {
      if (!oids.contains(item.grantee_oid)) continue;
      if (rights.has_rights_of(item.grantor_oid) || rights.has_rights_of(get_owner_oid(*entry))) {
        remove_from_acl(*acl, item, get_owner_oid(*entry), /*is_cascading=*/true);
      } else {
        session.send_notice(
            NoticeSeverity::kWarning,
            {kPrivilegeNotRevoked, R"(no privileges could be revoked for "{}")", entry->name});
      }
    }
    co_await session.catalog.replace_entry(*entry, std::move(changed));
  }
  DropCascade cascade(statement.is_cascading);
  co_await drop_entries(session, std::move(objects), cascade);
  std::erase_if(extension_drop.names, is_search_configuration_key);
  if (!extension_drop.names.empty()) co_await change_extension(session, extension_drop);
  co_await drop_entries(session, std::move(schemas), cascade);
  cascade.send_notice(session);
}

}  // namespace

Task<> change_privileges(SessionContext& session, const ast::GrantStatement& statement) {
  const auto roles = co_await session.access.load_newest_roles();
  const RoleRights rights = co_await session.access.load_rights();
  if (session.access.resolve_role(*roles, statement.grantor) != rights.get_role_oid()) {
    throw SqlError(SqlState::kFeatureNotSupported, "grantor must be current user");
  }
  std::vector<uint32_t> grantee_oids;
  grantee_oids.reserve(statement.grantees.size());
  for (const std::string& name : statement.grantees) {
    if (name == "public") {
      grantee_oids.push_back(kPublicRoleOid);
    } else if (statement.is_revoke) {
      grantee_oids.push_back(session.access.resolve_role(*roles, name));
    } else {
      grantee_oids.push_back(co_await session.access.retain_role(*roles, name));
    }
  }
  const std::vector<ast::ObjectName> objects = co_await list_granted_objects(session, statement);
  for (const ast::ObjectName& object : objects) {
    const ast::TableName& name = object.name;
    if (statement.kind == ast::ObjectKind::kSchema ? is_system_schema(name.name)
                                                   : is_system_table(name)) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "privileges on system catalogs are not supported");
    }
    if (!name.schema.empty())
      co_await session.access.require_schema_privilege(name.schema, kUsagePrivilege);
    if (is_redundant_grant(statement, object) &&
        !co_await lock_named_routine(session.catalog, object)) {
      parse_privileges(statement);
      continue;
    }
    const DescriptorPtr entry = co_await lock_object(session, object, /*requires_kind=*/false);
    RelationDescriptor changed = *entry;
    const auto apply_to_grantees = [&](AclItem grant, Acl& acl, const Acl& relation_acl = {}) {
      for (const uint32_t grantee_oid : grantee_oids) {
        grant.grantee_oid = grantee_oid;
        apply_grant(statement, grant, get_owner_oid(*entry), *roles, acl, relation_acl);
      }
    };
    if (!statement.privileges.empty() || statement.column_privileges.empty()) {
      const AclItem grant = restrict_grant(session, statement, rights, *entry);
      apply_to_grantees(grant, changed.acl.emplace(get_acl(*entry)));
      for (ColumnDescriptor& column : changed.columns) {
        if (statement.is_revoke) apply_to_grantees(grant, column.acl);
      }
    }
    for (const auto [index, privileges] : resolve_column_privileges(statement, *entry)) {
      ColumnDescriptor& column = changed.columns[index];
      apply_to_grantees(choose_grant(session, statement, rights, make_column_entry(*entry, column),
                                     privileges, /*is_all=*/privileges == kColumnPrivileges),
                        column.acl, get_acl(*entry));
    }
    co_await session.catalog.replace_entry(*entry, std::move(changed));
  }
}

Task<> change_owner(SessionContext& session, const ast::AlterStatement& statement) {
  for (const ast::AlterAction& action : statement.actions) {
    if (action.kind != ast::AlterAction::Kind::kSetOwner) continue;
    const DescriptorPtr entry = co_await lock_named_entry(session.catalog, statement.object);
    if (!entry) co_return;
    const uint32_t owner_oid = co_await resolve_new_owner(session, action.name);
    if (entry->kind == RelationKind::kIndex) {
      if (owner_oid == get_owner_oid(*co_await lock_index_table(session, *entry))) continue;
      session.send_notice(
          NoticeSeverity::kWarning,
          {SqlState::kWrongObjectType, R"(cannot change owner of index "{}")", entry->name});
      continue;
    }
    if (owner_oid == get_owner_oid(*entry)) continue;
    if (entry->kind == RelationKind::kSubscription)
      (co_await session.access.load_rights(owner_oid)).require_superuser("own a subscription");
    if (is_owned_sequence(*entry)) {
      throw SqlError(SqlState::kFeatureNotSupported, R"(cannot change owner of sequence "{}")",
                     entry->name)
          .with_hint("Change the owner of its table.");
    }
    const RoleRights rights = co_await session.access.load_rights();
    rights.require_ownership(*entry);
    if (!rights.is_superuser() && !entry->schema.empty() && !is_temporary_schema(entry->schema)) {
      const CatalogKey key = session.catalog.make_key({"", entry->schema});
      const DescriptorPtr schema =
          co_await session.catalog.find_entry(key, CatalogStore::Source::kCatalog);
      if (schema)
        (co_await session.access.load_rights(owner_oid))
            .require_privilege(*schema, kCreatePrivilege);
    }
    co_await store_owner(session, entry, owner_oid);
  }
}

Task<> reassign_owned_objects(SessionContext& session,
                              const ast::ReassignOwnedStatement& statement) {
  return reassign_objects(session, statement);
}

Task<> drop_owned_objects(SessionContext& session, const ast::DropOwnedStatement& statement) {
  return drop_objects_of_roles(session, statement);
}

}  // namespace tessera
