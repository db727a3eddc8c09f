#include "coordinator/introspection/system_catalogs/catalog_functions.h"

#include <absl/strings/ascii.h>

#include <charconv>

#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "coordinator/introspection/system_catalogs/partition_catalogs.h"
#include "coordinator/introspection/system_catalogs/routine_catalogs.h"
#include "coordinator/introspection/system_catalogs/type_properties.h"
#include "coordinator/state/session_context.h"
#include "coordinator/state/shared_snapshots.h"
#include "sql/binder/domains.h"
#include "types/array.h"
#include "types/collator.h"
#include "types/oid_alias.h"

namespace tessera {
namespace {

using enum TypeId;

template <auto kObjects>
const auto* find_argument(const CatalogCall& call, size_t index = 0) {
  return find_object(call.catalog.get_objects().*kObjects, call.arguments[index].get_integer());
}

const RelationObject* find_relation(const CatalogCall& call, size_t index = 0) {
  return find_argument<&CatalogSnapshot::relations>(call, index);
}

SystemValue resolve_alias_argument(const CatalogCall& call) {
  const TypeId type = call.function.result_type;
  if (!is_array_type(type)) return resolve_oid_alias(call.catalog, type, call.arguments[0]);
  return transform_array(call.arguments[0], [&](const Value& element) {
    return element.is_null() ? element
                             : resolve_oid_alias(call.catalog, get_element_type(type), element);
  });
}

// to_regclass and the like.
SystemValue find_named_object(const CatalogCall& call) {
  const TypeId type = call.function.result_type;
  try {
    return resolve_oid_alias(call.catalog, type, make_oid_alias(call.get_object_oid(0, type)));
  } catch (const SqlError& error) {
    const SqlState state = error.sqlstate;
    if (state == SqlState::kSyntaxError || state == SqlState::kInvalidName ||
        state == SqlState::kInsufficientPrivilege)
      throw;
    return {};
  }
}

SystemValue format_type(const CatalogCall& call) {
  if (call.arguments[0].is_null()) return {};
  if (call.arguments[0].get_integer() == 0) return "-";
  const TypeObject* type = find_argument<&CatalogSnapshot::types>(call);
  if (type == nullptr) return "???";
  if (call.arguments[1].is_null()) return format_object_name(call.catalog, kRegtype, type->oid);
  const auto typmod = static_cast<int32_t>(call.arguments[1].get_integer());
  return call.catalog.format_type({type->id, std::max(typmod, kNoTypmod)});
}

SystemValue get_expression(const CatalogCall& call) {
  if (const std::string_view text = call.arguments[0].get_string();
      text.starts_with(kPartitionBoundPrefix)) {
    uint32_t oid = 0;
    std::from_chars(text.data() + kPartitionBoundPrefix.size(), text.data() + text.size(), oid);
    return format_bound_expression(call.catalog, oid);
  }
  const ExpressionTree tree = decode_expression_tree(call.arguments[0]);
  const bool is_pretty = call.arguments[2].get_bool();
  if (const TypeObject* domain = find_object(call.catalog.get_objects().types, tree.domain_oid);
      domain != nullptr && is_domain_type(domain->id)) {
    return format_expression_tree(
        call.catalog, make_domain_table(get_domain_definition(domain->id)), tree, is_pretty);
  }
  const RelationObject* table = find_relation(call, 1);
  if (table == nullptr) return {};
  return format_expression_tree(call.catalog, *table->descriptor, tree, is_pretty);
}

SystemValue get_index_definition(const CatalogCall& call) {
  const RelationObject* index = find_relation(call);
  if (index == nullptr || index->index == nullptr) return {};
  const int64_t column_number = call.arguments[1].get_integer();
  const bool is_pretty = call.arguments[2].get_bool();
  return column_number == 0 ? format_index(call.catalog, *index, is_pretty)
                            : format_index_column(call.catalog, *index, column_number, is_pretty);
}

SystemValue get_index_column_property(const CatalogCall& call) {
  const std::string name = absl::AsciiStrToLower(std::string(call.arguments[2].get_string()));
  const bool is_direction = name == "asc" || name == "desc";
  if (!is_direction && name != "nulls_first" && name != "nulls_last" && name != "orderable")
    throw SqlError(SqlState::kFeatureNotSupported, R"(index property "{}" is not supported)", name);
  const RelationObject* relation =
      find_object(call.catalog.get_objects().relations, call.get_object_oid(0, TypeId::kRegclass));
  if (relation == nullptr || relation->index == nullptr) return {};
  const IndexDescriptor& index = *relation->index;
  const int64_t number = call.arguments[1].get_integer();
  if (number < 1 || number > std::ssize(index.keys)) {
    const bool is_included =
        number >= 1 && number <= std::ssize(list_attributes(call.catalog, *relation));
    return is_included && name == "orderable" ? SystemValue(false) : SystemValue();
  }
  if (index.is_inverted || index.is_gist) return false;
  const IndexKey& key = index.keys[number - 1];
  return name == "orderable" || (is_direction ? key.is_descending == (name == "desc")
                                              : key.has_nulls_first == (name == "nulls_first"));
}

SystemValue get_constraint_definition(const CatalogCall& call) {
  if (const auto* check = find_argument<&CatalogSnapshot::domain_constraints>(call))
    return format_constraint(call.catalog, *check, call.arguments[1].get_bool());
  const ConstraintObject* constraint = find_argument<&CatalogSnapshot::constraints>(call);
  if (constraint == nullptr) return {};
  return format_constraint(call.catalog, *constraint, call.arguments[1].get_bool());
}

SystemValue get_trigger_definition(const CatalogCall& call) {
  for (const auto& [oid, relation] : call.catalog.get_objects().relations) {
    for (const TriggerDescriptor& trigger : relation.descriptor->triggers) {
      if (trigger.oid == call.arguments[0].get_integer() && relation.index == nullptr)
        return format_trigger(call.catalog, relation, trigger, call.arguments[1].get_bool());
    }
  }
  return {};
}

SystemValue get_view_definition(const CatalogCall& call) {
  const RelationObject* view =
      find_object(call.catalog.get_objects().relations, call.get_object_oid(0, kRegclass));
  if (view == nullptr || view->descriptor->get_view().query.empty()) return {};
  return format_view(call.catalog, *view);
}

SystemValue get_rule_definition(const CatalogCall& call) {
  const RelationObject* view =
      find_object(call.catalog.get_objects().relations, call.arguments[0].get_integer() - 1);
  if (view == nullptr || view->descriptor->get_view().query.empty()) return {};
  return fmt::format("CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {} DO INSTEAD {}",
                     format_with_schema(*view->schema, view->name),
                     format_view(call.catalog, *view));
}

template <auto kObjects>
SystemValue is_object_visible(const CatalogCall& call) {
  const auto* object = find_argument<kObjects>(call);
  return object == nullptr ? SystemValue() : call.catalog.is_visible(*object);
}

const FunctionObject* find_builtin_function(const CatalogCall& call) {
  return find_object(get_function_objects(), call.arguments[0].get_integer());
}

template <bool kIncludesDefaults>
SystemValue get_function_arguments(const CatalogCall& call) {
  if (const auto* routine = find_argument<&CatalogSnapshot::routines>(call))
    return format_routine_parameters(call.catalog, *routine, kIncludesDefaults);
  const FunctionObject* function = find_builtin_function(call);
  return function == nullptr ? SystemValue() : format_argument_types(*function, ", ");
}

SystemValue get_function_definition(const CatalogCall& call) {
  if (const FunctionObject* function = find_builtin_function(call)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "the definition of built-in function {} is not supported",
                   function->signature.name);
  }
  const auto* routine = find_argument<&CatalogSnapshot::routines>(call);
  return routine == nullptr ? SystemValue() : format_routine_definition(call.catalog, *routine);
}

// A procedure has none.
SystemValue get_function_result(const CatalogCall& call) {
  if (const auto* routine = find_argument<&CatalogSnapshot::routines>(call);
      routine != nullptr && routine->descriptor->get_routine().is_function())
    return format_routine_result(call.catalog, *routine->descriptor);
  const FunctionObject* function = find_builtin_function(call);
  return function == nullptr ? SystemValue() : format_type_name(function->signature.result_type);
}

SystemValue get_function_body(const CatalogCall& call) {
  const auto* routine = find_argument<&CatalogSnapshot::routines>(call);
  if (routine == nullptr) return {};
  const RoutineDefinition& definition = routine->descriptor->get_routine();
  if (definition.body_form == RoutineDefinition::BodyForm::kString) return {};
  return format_unquoted_body(call.catalog, *routine->descriptor);
}

SystemValue is_function_visible(const CatalogCall& call) {
  if (const auto* routine = find_argument<&CatalogSnapshot::routines>(call))
    return is_routine_visible(call.catalog, *routine);
  return find_builtin_function(call) == nullptr ? SystemValue() : SystemValue(true);
}

// A `catalog_oid` of 0 matches any.
SystemValue find_description(const CatalogCall& call, uint32_t catalog_oid, int64_t column_number) {
  const RelationObject& table = *call.catalog.find_relation(kSystemSchemaName, "pg_description");
  const SystemTable& definition = get_system_table(*table.descriptor);
  std::shared_ptr<const SystemRows>& rows = call.catalog.get_cached_rows(definition).rows;
  if (!rows) rows = compute_rows(call.catalog, definition);
  const ColumnLookup lookups[] = {{0, {call.arguments[0]}}};
  for (const uint32_t index : rows->find_rows(lookups)) {
    const std::span<const Value> row = rows->get_row(index);
    if (row[0] == call.arguments[0] && (catalog_oid == 0 || row[1].get_integer() == catalog_oid) &&
        row[2].get_integer() == column_number) {
      return row[3];
    }
  }
  return {};
}

SystemValue get_object_description(const CatalogCall& call) {
  if (call.arguments.size() == 1) return find_description(call, 0, 0);
  const auto* table = call.catalog.find_relation(kSystemSchemaName, call.arguments[1].get_string());
  return table == nullptr ? SystemValue() : find_description(call, table->oid, 0);
}

Task<Value> fetch_shared_description(SessionContext& session, CatalogCall call) {
  if (call.arguments[1].get_string() != "pg_database") co_return Value();
  for (const DescriptorPtr& database : co_await session.system_catalog.list_databases()) {
    const auto comment = database->comments.find(call.arguments[0].get_integer());
    if (comment != database->comments.end()) co_return Value::from_string(comment->second);
  }
  co_return Value();
}

SystemValue get_column_description(const CatalogCall& call) {
  return find_description(call, kRelationCatalogOid, call.arguments[1].get_integer());
}

SystemValue is_collation_visible(const CatalogCall& call) {
  const int64_t oid = call.arguments[0].get_integer();
  const bool exists = oid == kDefaultCollationOid || oid == kCCollationOid ||
                      oid == kCCollationOid + 1 || is_installed(static_cast<Collation>(oid));
  return exists ? SystemValue(true) : SystemValue();
}

SystemValue get_temporary_schema(const CatalogCall& call) {
  for (const std::string_view name : call.catalog.list_schemas(/*includes_implicit=*/true)) {
    if (is_temporary_schema(name)) return call.catalog.get_objects().find_schema(name)->oid;
  }
  return 0;
}

SystemValue is_other_temporary_schema(const CatalogCall& call) {
  const SchemaObject* schema = find_argument<&CatalogSnapshot::schemas>(call);
  return schema != nullptr && is_temporary_schema(schema->name) &&
         schema->oid != get_temporary_schema(call).get_integer();
}

SystemValue get_role_name(const CatalogCall& call) {
  const int64_t oid = call.arguments[0].get_integer();
  if (const std::string_view name = call.catalog.get_role_name(oid); !name.empty()) return name;
  return fmt::format("unknown (OID={})", oid);
}

SystemValue list_current_schemas(const CatalogCall& call) {
  Row names;
  for (const std::string_view name : call.catalog.list_schemas(call.arguments[0].get_bool())) {
    names.push_back(Value::from_string(name));
  }
  return make_array(names);
}

void add_definition_functions(CatalogFunctionList& list) {
  const Value no_flag = Value::from_bool(false);
  list.add_function("format_type", {kOid, kInt4}, kText, format_type).definition.is_strict = false;
  list.add_function("pg_get_expr", {kPgNodeTree, kOid, kBool}, kText, get_expression)
      .definition.default_arguments = {no_flag};
  list.add_function("pg_get_indexdef", {kOid, kInt4, kBool}, kText, get_index_definition)
      .definition.default_arguments = {Value::from_integer(0), no_flag};
  list.add_function("pg_index_column_has_property", {kRegclass, kInt4, kText}, kBool,
                    get_index_column_property);
  list.add_function("pg_get_constraintdef", {kOid, kBool}, kText, get_constraint_definition)
      .definition.default_arguments = {no_flag};
  list.add_function("pg_get_triggerdef", {kOid, kBool}, kText, get_trigger_definition)
      .definition.default_arguments = {no_flag};
  list.add_function("pg_get_ruledef", {kOid, kBool}, kText, get_rule_definition)
      .definition.default_arguments = {no_flag};
  for (const TypeId type : {kOid, kText}) {
    list.add_function("pg_get_viewdef", {type, kBool}, kText, get_view_definition)
        .definition.default_arguments = {no_flag};
  }
  list.add_function("pg_get_viewdef", {kOid, kInt4}, kText, get_view_definition);
  list.add_function("pg_get_function_arguments", {kOid}, kText, get_function_arguments<true>);
  list.add_function("pg_get_function_identity_arguments", {kOid}, kText,
                    get_function_arguments<false>);
  list.add_function("pg_get_functiondef", {kOid}, kText, get_function_definition);
  list.add_function("pg_get_function_result", {kOid}, kText, get_function_result);
  list.add_function("pg_get_function_sqlbody", {kOid}, kText, get_function_body);
}

void add_name_functions(CatalogFunctionList& list) {
  for (const TypeInfo& type : get_all_types()) {
    if (!is_oid_alias_type(type.id)) continue;
    for (const TypeId id : {type.id, type.array_type}) {
      list.add_function(std::string(kAliasResolverName), {id}, id, resolve_alias_argument);
    }
  }
  for (const TypeId type :
       {kRegclass, kRegtype, kRegnamespace, kRegrole, kRegproc, kRegprocedure}) {
    list.add_function(fmt::format("to_{}", get_type_info(type).name), {kText}, type,
                      find_named_object);
  }
  list.add_function("pg_table_is_visible", {kOid}, kBool,
                    is_object_visible<&CatalogSnapshot::relations>);
  list.add_function("pg_type_is_visible", {kOid}, kBool,
                    is_object_visible<&CatalogSnapshot::types>);
  list.add_function("pg_function_is_visible", {kOid}, kBool, is_function_visible);
  list.add_function("pg_collation_is_visible", {kOid}, kBool, is_collation_visible);
  list.add_function("pg_my_temp_schema", {}, kOid, get_temporary_schema);
  list.add_function("pg_is_other_temp_schema", {kOid}, kBool, is_other_temporary_schema);
  list.add_function("pg_get_userbyid", {kOid}, kName, get_role_name);
  list.add_function("current_schemas", {kBool}, kNameArray, list_current_schemas);
  list.add_function("obj_description", {kOid}, kText, get_object_description);
  list.add_function("obj_description", {kOid, kName}, kText, get_object_description);
  list.add_function("col_description", {kOid, kInt4}, kText, get_column_description);
  list.add_waiting_function("shobj_description", {kOid, kName}, kText, fetch_shared_description);
}

Task<Value> call_export_snapshot(SessionContext& session, CatalogCall /*call*/) {
  co_return Value::from_string(co_await export_snapshot(session));
}

}  // namespace

uint32_t CatalogCall::get_object_oid(size_t index, TypeId alias_type) const {
  const TypeId type = function.argument_types[index];
  if (type == kOid) return arguments[index].get_integer();
  if (is_oid_alias_type(type)) return get_alias_oid(arguments[index]);
  return parse_object_name(catalog, alias_type, arguments[index].get_string());
}

CatalogFunction& CatalogFunctionList::add_function(
    std::string name, std::vector<TypeId> argument_types, TypeId result_type,
    SystemValue (*compute_result)(const CatalogCall& call)) {
  CatalogFunction& function = functions.emplace_back();
  function.definition.name = std::move(name);
  function.definition.argument_types = std::move(argument_types);
  function.definition.result_type = result_type;
  function.definition.volatility = Volatility::kStable;
  function.compute_result = compute_result;
  return function;
}

void CatalogFunctionList::add_waiting_function(std::string name, std::vector<TypeId> argument_types,
                                               TypeId result_type,
                                               Task<Value> (*fetch_result)(SessionContext& session,
                                                                           CatalogCall call)) {
  CatalogFunction& function =
      add_function(std::move(name), std::move(argument_types), result_type, nullptr);
  function.definition.volatility = Volatility::kVolatile;
  function.fetch_result = fetch_result;
}

std::span<const CatalogFunction> get_catalog_functions() {
  static const CatalogFunctionList kList = [] {
    CatalogFunctionList list;
    add_definition_functions(list);
    add_name_functions(list);
    add_privilege_functions(list);
    add_updatability_functions(list);
    add_replication_functions(list);
    add_size_functions(list);
    add_partition_functions(list);
    list.add_waiting_function("pg_export_snapshot", {}, kText, call_export_snapshot);
    return list;
  }();
  return kList.functions;
}

}  // namespace tessera
