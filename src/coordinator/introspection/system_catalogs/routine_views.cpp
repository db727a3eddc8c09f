// The views of information_schema about stored routines.

#include "catalog/routines.h"
#include "coordinator/introspection/system_catalogs/data_type_columns.h"
#include "coordinator/introspection/system_catalogs/routine_catalogs.h"

namespace tessera {
namespace {

// Calls `write_rows` with each routine that the role can use, and with its specific name.
void visit_routines(
    const CatalogReader& catalog,
    absl::FunctionRef<void(const RelationDescriptor&, const std::string&)> write_rows) {
  const RoleRights& rights = catalog.get_current_rights();
  for (const auto& [oid, routine] : catalog.get_objects().routines) {
    const RelationDescriptor& entry = *routine.descriptor;
    if (rights.has_rights_of(get_owner_oid(entry)) || rights.get_privileges(entry) != 0)
      write_rows(entry, fmt::format("{}_{}", entry.name, oid));
  }
}

void write_standard_routines(const CatalogReader& catalog, SystemRows& rows) {
  visit_routines(catalog, [&](const RelationDescriptor& entry, const std::string& specific_name) {
    const RoutineDefinition& definition = entry.get_routine();
    const bool is_sql = definition.language == RoutineDefinition::Language::kSql;
    rows.add_values({catalog.get_database_name(), entry.schema, specific_name,
                     catalog.get_database_name(), entry.schema, entry.name});
    rows.set_fields({{"routine_body", is_sql ? "SQL" : "EXTERNAL"},
                     {"external_language", is_sql ? "SQL" : "PLPGSQL"},
                     {"is_deterministic", definition.volatility == 'i' ? "YES" : "NO"},
                     {"security_type", definition.is_security_definer ? "DEFINER" : "INVOKER"}});
    if (definition.is_function()) {
      set_type_names(catalog, get_result_type(entry), rows, "type_");
      rows.set_fields(
          {{"dtd_identifier", "0"}, {"is_null_call", definition.is_strict ? "YES" : "NO"}});
    }
    if (definition.is_aggregate()) return;
    rows.set_fields({{"routine_type", definition.is_function() ? "FUNCTION" : "PROCEDURE"}});
    if (catalog.get_current_rights().has_rights_of(get_owner_oid(entry)))
      rows.set_fields(
          {{"routine_definition",
            definition.body_form == RoutineDefinition::BodyForm::kString ? definition.body : ""}});
  });
}

void write_standard_parameters(const CatalogReader& catalog, SystemRows& rows) {
  visit_routines(catalog, [&](const RelationDescriptor& entry, const std::string& specific_name) {
    const RoutineDefinition& definition = entry.get_routine();
    for (size_t index = 0; index < definition.get_parameter_count(); ++index) {
      const ColumnDescriptor& parameter = entry.columns[index];
      rows.add_values({catalog.get_database_name(), entry.schema, specific_name, index + 1,
                       !definition.is_output(index) ? "IN"
                       : definition.is_input(index) ? "INOUT"
                                                    : "OUT"});
      set_type_names(catalog, parameter.type, rows);
      rows.set_fields({{"dtd_identifier", std::to_string(index + 1)}});
      if (!parameter.name.empty()) rows.set_fields({{"parameter_name", parameter.name}});
      if (definition.has_default(index))
        rows.set_fields({{"parameter_default", format_parameter_default(catalog, entry, index)}});
    }
  });
}

}  // namespace

void add_routine_views(SystemTableList& list) {
  list.add_view(
      kInformationSchemaName, "routines",
      "specific_catalog name, specific_schema name, specific_name name, routine_catalog name, "
      "routine_schema name, routine_name name, routine_type varchar, module_catalog name, "
      "module_schema name, module_name name, udt_catalog name, udt_schema name, udt_name name, "
      "data_type varchar, character_maximum_length int4, character_octet_length int4, "
      "character_set_catalog name, character_set_schema name, character_set_name name, "
      "collation_catalog name, collation_schema name, collation_name name, "
      "numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, "
      "datetime_precision int4, interval_type varchar, interval_precision int4, "
      "type_udt_catalog name, type_udt_schema name, type_udt_name name, scope_catalog name, "
      "scope_schema name, scope_name name, maximum_cardinality int4, dtd_identifier name, "
      "routine_body varchar, routine_definition varchar, external_name varchar, "
      "external_language varchar, parameter_style varchar=GENERAL, is_deterministic varchar, "
      "sql_data_access varchar=MODIFIES, is_null_call varchar, sql_path varchar, "
      "schema_level_routine varchar=YES, max_dynamic_result_sets int4=0, "
      "is_user_defined_cast varchar, is_implicitly_invocable varchar, security_type varchar, "
      "to_sql_specific_catalog name, to_sql_specific_schema name, to_sql_specific_name name, "
      "as_locator varchar=NO, created timestamptz, last_altered timestamptz, "
      "new_savepoint_level varchar, is_udt_dependent varchar=NO, "
      "result_cast_from_data_type varchar, result_cast_as_locator varchar, "
      "result_cast_char_max_length int4, result_cast_char_octet_length int4, "
      "result_cast_char_set_catalog name, result_cast_char_set_schema name, "
      "result_cast_char_set_name name, result_cast_collation_catalog name, "
      "result_cast_collation_schema name, result_cast_collation_name name, "
      "result_cast_numeric_precision int4, result_cast_numeric_precision_radix int4, "
      "result_cast_numeric_scale int4, result_cast_datetime_precision int4, "
      "result_cast_interval_type varchar, result_cast_interval_precision int4, "
      "result_cast_type_udt_catalog name, result_cast_type_udt_schema name, "
      "result_cast_type_udt_name name, result_cast_scope_catalog name, "
      "result_cast_scope_schema name, result_cast_scope_name name, "
      "result_cast_maximum_cardinality int4, result_cast_dtd_identifier name",
      write_standard_routines);
  list.add_view(
      kInformationSchemaName, "parameters",
      "specific_catalog name, specific_schema name, specific_name name, ordinal_position int4, "
      "parameter_mode varchar, is_result varchar=NO, as_locator varchar=NO, parameter_name name, "
      "data_type varchar, character_maximum_length int4, character_octet_length int4, "
      "character_set_catalog name, character_set_schema name, character_set_name name, "
      "collation_catalog name, collation_schema name, collation_name name, "
      "numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, "
      "datetime_precision int4, interval_type varchar, interval_precision int4, udt_catalog name, "
      "udt_schema name, udt_name name, scope_catalog name, scope_schema name, scope_name name, "
      "maximum_cardinality int4, dtd_identifier name, parameter_default varchar",
      write_standard_parameters);
}

}  // namespace tessera
