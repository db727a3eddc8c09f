// The catalogs of row security policies.

#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/system_table.h"
#include "types/array.h"

namespace tessera {
namespace {

// An index shares the descriptor of its table.
std::span<const PolicyDescriptor> list_policies(const RelationObject& relation) {
  if (relation.index != nullptr) return {};
  return relation.descriptor->policies;
}

Value encode_policy_condition(const ViewDefinition& condition) {
  return encode_expression_tree(make_policy_tree(condition));
}

void write_pg_policy(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    for (const PolicyDescriptor& policy : list_policies(relation)) {
      Row role_oids;
      for (const uint32_t role_oid : policy.role_oids)
        role_oids.push_back(Value::from_integer(role_oid));
      rows.add_values({policy.oid, policy.name, oid, static_cast<char>(policy.command),
                       policy.is_permissive, make_array(role_oids),
                       encode_policy_condition(policy.using_condition),
                       encode_policy_condition(policy.check_condition)});
    }
  }
}

std::string_view format_policy_command(PolicyCommand command) {
  using enum PolicyCommand;
  return command == kSelect   ? "SELECT"
         : command == kInsert ? "INSERT"
         : command == kUpdate ? "UPDATE"
         : command == kDelete ? "DELETE"
                              : "ALL";
}

void write_pg_policies(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    const RelationDescriptor& table = *relation.descriptor;
    const auto format_condition = [&](const ViewDefinition& condition) {
      if (condition.query.empty()) return Value();
      return Value::from_string(
          format_expression_tree(catalog, table, make_policy_tree(condition), /*is_pretty=*/false));
    };
    for (const PolicyDescriptor& policy : list_policies(relation)) {
      std::set<std::string_view> names;
      for (const uint32_t role_oid : policy.role_oids)
        names.insert(role_oid == kPublicRoleOid ? "public" : catalog.get_role_name(role_oid));
      Row roles;
      for (const std::string_view name : names) roles.push_back(Value::from_string(name));
      rows.add_values({table.schema, table.name, policy.name,
                       policy.is_permissive ? "PERMISSIVE" : "RESTRICTIVE", make_array(roles),
                       format_policy_command(policy.command),
                       format_condition(policy.using_condition),
                       format_condition(policy.check_condition)});
    }
  }
}

}  // namespace

void add_policy_catalogs(SystemTableList& list) {
  list.add_catalog(
      kPolicyCatalogOid, "pg_policy",
      "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles _oid, "
      "polqual pg_node_tree, polwithcheck pg_node_tree",
      write_pg_policy);
  list.add_view(kSystemSchemaName, "pg_policies",
                "schemaname name, tablename name, policyname name, permissive text, roles _name, "
                "cmd text, qual text, with_check text",
                write_pg_policies);
}

}  // namespace tessera
