// The views of information_schema about domains and composite types.

#include "coordinator/introspection/system_catalogs/data_type_columns.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "sql/binder/domains.h"

namespace tessera {
namespace {

bool is_accessible(const CatalogReader& catalog, const RelationDescriptor& entry) {
  const RoleRights& rights = catalog.get_current_rights();
  return rights.has_rights_of(get_owner_oid(entry)) || rights.get_privileges(entry) != 0;
}

void write_domains(const CatalogReader& catalog, SystemRows& rows) {
  for (const DescriptorPtr& entry : catalog.get_objects().get_type_entries()) {
    if (!is_domain_type(entry->get_defined_type()) || !is_accessible(catalog, *entry)) continue;
    const DomainDefinition& domain = get_domain_definition(entry->get_defined_type());
    rows.add_values({catalog.get_database_name(), entry->schema, entry->name});
    set_data_type(catalog, domain.base_type, rows);
    // Unlike the other views, this one has the name of a built-in array type.
    if (const TypeId base = domain.base_type.get_declared_type(); is_array_type(base))
      rows.set_fields(
          {{"data_type", is_defined_type(base) ? "USER-DEFINED" : format_type_name(base)}});
    if (domain.default_expression.empty()) continue;
    rows.set_fields(
        {{"domain_default", format_column_default(catalog, make_domain_table(domain), 0)}});
  }
}

void write_domain_constraints(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, constraint] : catalog.get_objects().domain_constraints) {
    const RelationDescriptor& entry = *constraint.domain->descriptor;
    if (!is_accessible(catalog, entry)) continue;
    rows.add_values({catalog.get_database_name(), entry.schema, constraint.check->name,
                     catalog.get_database_name(), entry.schema, entry.name});
  }
}

void write_domain_columns(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, table] : catalog.get_objects().relations) {
    if (!table.has_rows()) continue;
    for (const ColumnDescriptor& column : table.descriptor->columns) {
      if (!is_domain_type(column.type.domain)) continue;
      const TypeObject* domain =
          find_object(catalog.get_objects().types, get_type_oid(column.type.domain));
      if (domain == nullptr ||
          !catalog.get_current_rights().has_rights_of(get_owner_oid(*domain->descriptor)))
        continue;
      rows.add_values({catalog.get_database_name(), domain->schema->name, domain->name,
                       catalog.get_database_name(), table.schema->name, table.name, column.name});
    }
  }
}

void write_attributes(const CatalogReader& catalog, SystemRows& rows) {
  for (const DescriptorPtr& entry : catalog.get_objects().get_type_entries()) {
    if (!is_accessible(catalog, *entry)) continue;
    for (size_t index = 0; index < entry->columns.size(); ++index) {
      const ColumnDescriptor& attribute = entry->columns[index];
      if (attribute.is_dropped) continue;
      rows.add_values(
          {catalog.get_database_name(), entry->schema, entry->name, attribute.name, index + 1});
      rows.set_fields({{"dtd_identifier", std::to_string(index + 1)},
                       {"is_nullable", is_not_null_domain(attribute.type) ? "NO" : "YES"}});
      set_data_type(catalog, attribute.type, rows, "attribute_");
    }
  }
}

}  // namespace

void add_type_views(SystemTableList& list) {
  const auto add_view = std::bind_front(&SystemTableList::add_view, &list, kInformationSchemaName);
  constexpr std::string_view kScopeColumns =
      "scope_catalog name, scope_schema name, scope_name name, maximum_cardinality int4, "
      "dtd_identifier name";
  add_view(
      "domains",
      fmt::format("domain_catalog name, domain_schema name, domain_name name, {}, "
                  "domain_default varchar, udt_catalog name, udt_schema name, udt_name name, {}",
                  kDataTypeColumns, kScopeColumns),
      write_domains);
  add_view("domain_constraints",
           "constraint_catalog name, constraint_schema name, constraint_name name, "
           "domain_catalog name, domain_schema name, domain_name name, is_deferrable varchar=NO, "
           "initially_deferred varchar=NO",
           write_domain_constraints);
  add_view("column_domain_usage",
           "domain_catalog name, domain_schema name, domain_name name, table_catalog name, "
           "table_schema name, table_name name, column_name name",
           write_domain_columns);
  add_view("attributes",
           fmt::format("udt_catalog name, udt_schema name, udt_name name, attribute_name name, "
                       "ordinal_position int4, attribute_default varchar, is_nullable varchar, {}, "
                       "attribute_udt_catalog name, attribute_udt_schema name, "
                       "attribute_udt_name name, {}, is_derived_reference_attribute varchar=NO",
                       kDataTypeColumns, kScopeColumns),
           write_attributes);
}

}  // namespace tessera
