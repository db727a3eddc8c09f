#include "coordinator/introspection/system_catalogs/routine_catalogs.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "sql/functions/quoting.h"
#include "types/array.h"

namespace tessera {

void write_routines(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, routine] : catalog.get_objects().routines) {
    const RelationDescriptor& entry = *routine.descriptor;
    const RoutineDefinition& definition = entry.get_routine();
    Row input_types;
    Row types;
    Row modes;
    Row names;
    bool has_outputs = false;
    bool has_names = false;
    for (size_t index = 0; index < entry.columns.size(); ++index) {
      const ColumnDescriptor& parameter = entry.columns[index];
      types.push_back(Value::from_integer(get_type_oid(parameter.type.get_declared_type())));
      if (definition.is_input(index)) input_types.push_back(types.back());
      modes.push_back(Value::from_string(definition.parameter_modes.substr(index, 1)));
      names.push_back(Value::from_string(parameter.name));
      has_outputs |= definition.is_output(index);
      has_names |= !parameter.name.empty();
    }
    rows.add_row({{"oid", oid},
                  {"proname", entry.name},
                  {"pronamespace", routine.schema->oid},
                  {"proowner", get_owner_oid(entry)},
                  {"prolang", kProceduralLanguageOid},
                  {"procost", 100.0},
                  {"prokind", definition.kind},
                  {"provolatile", 'v'},
                  {"proparallel", 'u'},
                  {"pronargs", input_types.size()},
                  {"pronargdefaults", definition.default_count},
                  {"prorettype", get_type_oid(has_outputs ? TypeId::kRecord : TypeId::kVoid)},
                  {"proargtypes", make_array(input_types, 0)},
                  {"prosrc", definition.body},
                  {"proacl", format_acl(entry, catalog.get_roles())}});
    if (has_outputs)
      rows.set_fields({{"proallargtypes", make_array(types)}, {"proargmodes", make_array(modes)}});
    if (has_names) rows.set_fields({{"proargnames", make_array(names)}});
  }
}

std::vector<const RelationDescriptor*> list_visible_routines(const CatalogReader& catalog,
                                                             const ast::TableName& name) {
  std::vector<const RelationDescriptor*> routines;
  const auto [first, last] = catalog.get_objects().routines_by_name.equal_range(name.name);
  for (const std::string_view schema : name.schema.empty()
                                           ? catalog.list_schemas(/*includes_implicit=*/false)
                                           : std::vector<std::string_view>{name.schema}) {
    for (auto entry = first; entry != last; ++entry) {
      const RelationDescriptor* routine = entry->second;
      if (routine->schema == schema && std::ranges::count(routines, routine->name_qualifier,
                                                          &RelationDescriptor::name_qualifier) == 0)
        routines.push_back(routine);
    }
  }
  return routines;
}

bool is_routine_visible(const CatalogReader& catalog, const RoutineObject& routine) {
  return std::ranges::count(list_visible_routines(catalog, {.name = routine.descriptor->name}),
                            routine.descriptor) > 0;
}

std::string format_routine_name(const CatalogReader& catalog, const RoutineObject& routine,
                                bool includes_types) {
  const RelationDescriptor& entry = *routine.descriptor;
  const bool is_unique =
      is_routine_visible(catalog, routine) &&
      (includes_types || list_visible_routines(catalog, {.name = entry.name}).size() == 1);
  std::string name =
      is_unique ? quote_identifier(entry.name) : format_with_schema(*routine.schema, entry.name);
  if (!includes_types) return name;
  std::vector<std::string> type_names;
  for (const TypeId type : list_parameter_types(entry, /*includes_out=*/false))
    type_names.push_back(format_object_name(catalog, TypeId::kRegtype, get_type_oid(type)));
  return fmt::format("{}({})", name, fmt::join(type_names, ","));
}

std::string format_routine_parameters(const CatalogReader& catalog, const RoutineObject& routine,
                                      bool includes_defaults) {
  const RelationDescriptor& entry = *routine.descriptor;
  const RoutineDefinition& definition = entry.get_routine();
  std::string text;
  for (size_t index = 0; index < entry.columns.size(); ++index) {
    const ColumnDescriptor& parameter = entry.columns[index];
    if (index > 0) text += ", ";
    if (definition.is_input(index)) text += "IN";
    if (definition.is_output(index)) text += "OUT";
    if (!parameter.name.empty()) text += ' ' + quote_identifier(parameter.name);
    const std::string type_name = format_object_name(
        catalog, TypeId::kRegtype, get_type_oid(parameter.type.get_declared_type()));
    text += ' ' + type_name;
    if (!includes_defaults || !definition.has_default(index)) continue;
    text += " DEFAULT ";
    text += parameter.default_expression.empty() ? "NULL::" + type_name
                                                 : format_column_default(catalog, entry, index);
  }
  return text;
}

std::string format_routine_definition(const CatalogReader& catalog, const RoutineObject& routine) {
  const std::string& body = routine.descriptor->get_routine().body;
  std::string delimiter = "$procedure";
  while (body.find(delimiter) != std::string::npos) delimiter += 'x';
  return fmt::format("CREATE OR REPLACE PROCEDURE {0}({1})\n LANGUAGE plpgsql\nAS {2}${3}{2}$\n",
                     format_with_schema(*routine.schema, routine.descriptor->name),
                     format_routine_parameters(catalog, routine, /*includes_defaults=*/true),
                     delimiter, body);
}

}  // namespace tessera
