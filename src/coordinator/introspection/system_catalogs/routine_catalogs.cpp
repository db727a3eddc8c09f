#include "coordinator/introspection/system_catalogs/routine_catalogs.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "coordinator/introspection/system_catalogs/function_list.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "coordinator/state/setting_definitions.h"
#include "sql/functions/polymorphism.h"
#include "sql/functions/quoting.h"
#include "sql/plan/stored_text.h"
#include "types/array.h"
#include "types/oid_alias.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

std::string format_signature_type(const CatalogReader& catalog, DataType type) {
  // A dump needs the schema of its extension.
  if (contains_type(type.get_declared_type(), get_type_oid(TypeId::kCitext)))
    return catalog.format_type(type.get_declared_type());
  return format_object_name(catalog, TypeId::kRegtype, get_type_oid(type.get_declared_type()));
}

// Returns the lines between LANGUAGE and the body.
std::string format_routine_attributes(const RoutineDefinition& definition) {
  std::string text;
  if (definition.volatility != 'v') text += definition.volatility == 'i' ? " IMMUTABLE" : " STABLE";
  if (definition.parallel_safety != 'u')
    text += definition.parallel_safety == 's' ? " PARALLEL SAFE" : " PARALLEL RESTRICTED";
  if (definition.is_strict) text += " STRICT";
  if (definition.is_security_definer) text += " SECURITY DEFINER";
  if (definition.is_leakproof) text += " LEAKPROOF";
  if (definition.cost != RoutineDefinition().cost)
    text += fmt::format(" COST {:g}", definition.cost);
  if (definition.returns_set && definition.row_estimate != kDefaultRoutineRowEstimate)
    text += fmt::format(" ROWS {:g}", definition.row_estimate);
  if (!text.empty()) text += '\n';
  for (const std::string& setting : definition.settings) {
    const auto [name, value] = split_routine_setting(setting);
    std::vector<std::string> values{std::string(value)};
    const SettingDefinition* known = find_setting_definition(name);
    if (known != nullptr && (known->flags & SettingDefinition::kQuotedList) != 0)
      values = split_identifiers(value, ',').value_or(std::vector<std::string>{""});
    if (values.empty()) values.emplace_back();
    for (std::string& element : values) element = quote_literal(element);
    text += fmt::format(" SET {} TO {}\n", quote_identifier(name), fmt::join(values, ", "));
  }
  return text;
}

// `name` is stored text, or empty.
Value make_function_alias(const CatalogReader& catalog, std::string_view name) {
  if (name.empty()) return make_oid_alias(0, "-");
  if (const std::vector<Placeholder> placeholders = list_placeholders(name); !placeholders.empty())
    return make_oid_alias(placeholders[0].id,
                          format_object_name(catalog, TypeId::kRegproc, placeholders[0].id));
  name = name.substr(1, name.size() - 2);
  return make_oid_alias(find_function_objects(name).front()->oid, quote_identifier(name));
}

}  // namespace

void write_aggregates(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, routine] : catalog.get_objects().routines) {
    const RelationDescriptor& entry = *routine.descriptor;
    if (!entry.get_routine().is_aggregate()) continue;
    const ColumnDescriptor& state = get_state_column(entry);
    rows.add_row(
        {{"aggfnoid",
          make_oid_alias(oid, format_routine_name(catalog, routine, /*includes_types=*/false))},
         {"aggtransfn", make_function_alias(catalog, state.default_expression)},
         {"aggfinalfn", make_function_alias(catalog, entry.columns.back().default_expression)},
         {"aggtranstype", get_type_oid(state.type.get_declared_type())}});
    if (const std::string& body = entry.get_routine().body; !body.empty())
      rows.set_fields({{"agginitval", body.substr(1)}});
  }
}

void write_routines(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, routine] : catalog.get_objects().routines) {
    const RelationDescriptor& entry = *routine.descriptor;
    const RoutineDefinition& definition = entry.get_routine();
    Row input_types;
    Row types;
    Row modes;
    Row names;
    bool has_names = false;
    for (size_t index = 0; index < definition.get_parameter_count(); ++index) {
      const ColumnDescriptor& parameter = entry.columns[index];
      types.push_back(Value::from_integer(get_type_oid(parameter.type.get_declared_type())));
      if (definition.is_input(index)) input_types.push_back(types.back());
      modes.push_back(Value::from_string(definition.parameter_modes.substr(index, 1)));
      names.push_back(Value::from_string(parameter.name));
      has_names |= !parameter.name.empty();
    }
    const bool has_string_body = definition.body_form == RoutineDefinition::BodyForm::kString;
    rows.add_row({{"oid", oid},
                  {"proname", entry.name},
                  {"pronamespace", routine.schema->oid},
                  {"proowner", get_owner_oid(entry)},
                  {"prolang", definition.language == RoutineDefinition::Language::kSql
                                  ? kSqlLanguageOid
                                  : kProceduralLanguageOid},
                  {"procost", double{definition.cost}},
                  {"prorows", double{definition.row_estimate}},
                  {"prosecdef", definition.is_security_definer},
                  {"proleakproof", definition.is_leakproof},
                  {"proisstrict", definition.is_strict},
                  {"proretset", definition.returns_set},
                  {"prokind", definition.kind},
                  {"provolatile", definition.volatility},
                  {"proparallel", definition.parallel_safety},
                  {"pronargs", input_types.size()},
                  {"pronargdefaults", definition.default_count},
                  {"prorettype", get_type_oid(get_result_type(entry).get_declared_type())},
                  {"proargtypes", make_array(input_types, 0)},
                  {"prosrc", definition.is_aggregate() ? "aggregate_dummy"
                             : has_string_body         ? definition.body
                                                       : ""},
                  {"proacl", format_acl(entry, catalog.get_roles())}});
    if (definition.parameter_modes.find_first_not_of(RoutineDefinition::kInMode) !=
        std::string::npos)
      rows.set_fields({{"proallargtypes", make_array(types)}, {"proargmodes", make_array(modes)}});
    if (has_names) rows.set_fields({{"proargnames", make_array(names)}});
    if (!has_string_body) rows.set_fields({{"prosqlbody", definition.body}});
    if (const size_t index = definition.parameter_modes.find(RoutineDefinition::kVariadicMode);
        index != std::string::npos)
      rows.set_fields(
          {{"provariadic", get_type_oid(get_variadic_element_type(entry.columns[index].type.id))}});
    Row settings;
    for (const std::string& setting : definition.settings)
      settings.push_back(Value::from_string(setting));
    if (!settings.empty()) rows.set_fields({{"proconfig", make_array(settings)}});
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

std::string format_parameter_default(const CatalogReader& catalog,
                                     const RelationDescriptor& routine, size_t index) {
  const ColumnDescriptor& parameter = routine.columns[index];
  if (!parameter.default_expression.empty()) return format_column_default(catalog, routine, index);
  return "NULL::" + (is_polymorphic_type(parameter.type.id)
                         ? "unknown"
                         : format_signature_type(catalog, parameter.type));
}

std::string format_routine_parameters(const CatalogReader& catalog, const RoutineObject& routine,
                                      bool includes_defaults) {
  const RelationDescriptor& entry = *routine.descriptor;
  const RoutineDefinition& definition = entry.get_routine();
  std::string text;
  for (size_t index = 0; index < definition.get_parameter_count(); ++index) {
    const ColumnDescriptor& parameter = entry.columns[index];
    const char mode = definition.parameter_modes[index];
    if (mode == RoutineDefinition::kTableMode) break;
    if (index > 0) text += ", ";
    if (mode == RoutineDefinition::kInMode && !definition.is_function()) text += "IN ";
    if (mode == RoutineDefinition::kVariadicMode) text += "VARIADIC ";
    if (definition.is_output(index)) text += definition.is_input(index) ? "INOUT " : "OUT ";
    if (!parameter.name.empty()) text += quote_identifier(parameter.name) + ' ';
    text += format_signature_type(catalog, parameter.type);
    if (includes_defaults && definition.has_default(index))
      text += " DEFAULT " + format_parameter_default(catalog, entry, index);
  }
  return text;
}

std::string format_routine_result(const CatalogReader& catalog,
                                  const RelationDescriptor& function) {
  const RoutineDefinition& definition = function.get_routine();
  if (!definition.parameter_modes.ends_with(RoutineDefinition::kTableMode))
    return (definition.returns_set ? "SETOF " : "") +
           format_signature_type(catalog, get_result_type(function));
  std::vector<std::string> columns;
  for (const RecordField& field : list_output_fields(function))
    columns.push_back(quote_identifier(field.name) + ' ' +
                      format_signature_type(catalog, field.type));
  return fmt::format("TABLE({})", fmt::join(columns, ", "));
}

std::string format_routine_definition(const CatalogReader& catalog, const RoutineObject& routine) {
  const RelationDescriptor& entry = *routine.descriptor;
  const RoutineDefinition& definition = entry.get_routine();
  if (definition.is_aggregate())
    throw SqlError(SqlState::kWrongObjectType, R"("{}" is an aggregate function)", entry.name);
  std::string text = fmt::format(
      "CREATE OR REPLACE {} {}({})\n", definition.is_function() ? "FUNCTION" : "PROCEDURE",
      format_with_schema(*routine.schema, entry.name),
      format_routine_parameters(catalog, routine, /*includes_defaults=*/true));
  if (definition.is_function()) text += " RETURNS " + format_routine_result(catalog, entry) + '\n';
  text += definition.language == RoutineDefinition::Language::kSql ? " LANGUAGE sql\n"
                                                                   : " LANGUAGE plpgsql\n";
  text += format_routine_attributes(definition);
  if (definition.body_form != RoutineDefinition::BodyForm::kString)
    return text + format_unquoted_body(catalog, entry) + '\n';
  std::string delimiter = fmt::format("${}", get_routine_kind_name(entry));
  while (definition.body.find(delimiter) != std::string::npos) delimiter += 'x';
  return fmt::format("{0}AS {1}${2}{1}$\n", text, delimiter, definition.body);
}

}  // namespace tessera
