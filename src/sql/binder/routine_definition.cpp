#include "sql/binder/routine_definition.h"

#include "catalog/routines.h"
#include "sql/binder/binder.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/table_definition.h"
#include "sql/binder/type_binder.h"
#include "sql/binder/user_aggregates.h"
#include "sql/functions/polymorphism.h"
#include "sql/functions/registry.h"
#include "sql/functions/resolution.h"

namespace tessera {
namespace {

constexpr SqlState kInvalidRoutine = SqlState::kInvalidFunctionDefinition;

bool is_untyped_null(const ast::Expression& value) {
  const bool is_cast = value.kind == ast::ExpressionKind::kCast && value.type->name == "unknown";
  return (is_cast ? value.arguments[0] : value).kind == ast::ExpressionKind::kNull;
}

void add_parameter(const ast::RoutineParameter& parameter, const BindingContext& context,
                   RoutineDefinition& definition, RelationDescriptor& entry) {
  const DataType type = bind_signature_type(parameter.type, context);
  if (!is_column_type(type.id) && !is_polymorphic_type(type.id)) {
    throw SqlError(SqlState::kFeatureNotSupported, "a parameter of type {} is not supported",
                   format_type_name(type));
  }
  const size_t index = entry.columns.size();
  const bool follows_variadic =
      definition.parameter_modes.find(RoutineDefinition::kVariadicMode) != std::string::npos;
  definition.parameter_modes += parameter.mode;
  const bool is_input = definition.is_input(index);
  for (size_t other = 0; other < index && !parameter.name.empty(); ++other) {
    if (entry.columns[other].name == parameter.name &&
        ((is_input && definition.is_input(other)) ||
         (definition.is_output(index) && definition.is_output(other))))
      throw SqlError(kInvalidRoutine, R"(parameter name "{}" used more than once)", parameter.name);
  }
  entry.columns.push_back({.name = parameter.name, .type = type});
  const bool is_argument = is_input || !definition.is_function();
  if (follows_variadic && is_argument)
    throw SqlError(kInvalidRoutine, "VARIADIC parameter must be the last input parameter");
  if (parameter.mode == RoutineDefinition::kVariadicMode && !is_array_type(type.id) &&
      type.id != TypeId::kAnyArray && type.id != TypeId::kAnyCompatibleArray)
    throw SqlError(kInvalidRoutine, "VARIADIC parameter must be an array");
  if (parameter.default_value) {
    if (!is_input) throw SqlError(kInvalidRoutine, "only input parameters can have default values");
    if (!is_polymorphic_type(type.id)) {
      bind_column_default(*parameter.default_value, context, index, entry);
    } else if (!is_untyped_null(*parameter.default_value)) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a default for a parameter of type {} is not supported",
                     format_type_name(type));
    }
    ++definition.default_count;
  } else if (definition.default_count > 0 && is_argument) {
    throw SqlError(kInvalidRoutine, "{}",
                   is_input
                       ? "input parameters after one with a default value must also have defaults"
                       : "procedure OUT parameters cannot appear after one with a default value");
  }
}

DataType bind_result_type(const ast::CreateRoutineStatement& statement,
                          const BindingContext& context, std::span<const RecordField> outputs) {
  if (outputs.empty()) {
    if (!statement.result_type)
      throw SqlError(kInvalidRoutine, "function result type must be specified");
    return bind_signature_type(*statement.result_type, context);
  }
  const DataType type = outputs.size() == 1 ? outputs[0].type : TypeId::kRecord;
  if (statement.result_type &&
      bind_signature_type(*statement.result_type, context).get_declared_type() !=
          type.get_declared_type()) {
    throw SqlError(kInvalidRoutine, "function result type must be {} because of OUT parameters",
                   format_type_name(type));
  }
  return type;
}

// An input of the same family must determine each polymorphic output.
void validate_polymorphic_types(const RelationDescriptor& routine) {
  const auto get_family = [](TypeId type) {
    if (!is_polymorphic_type(type) || type == TypeId::kRecord) return TypeId::kNone;
    const bool is_compatible =
        type == TypeId::kAnyCompatible || type == TypeId::kAnyCompatibleArray;
    return is_compatible ? TypeId::kAnyCompatible : TypeId::kAnyElement;
  };
  const std::vector<TypeId> inputs = list_parameter_types(routine, /*includes_out=*/false);
  for (const ColumnDescriptor& column : routine.columns) {
    const TypeId family = get_family(column.type.id);
    if (family != TypeId::kNone && std::ranges::count(inputs, family, get_family) == 0)
      throw SqlError(kInvalidRoutine, "cannot determine result data type");
  }
}

SqlError make_hidden_overload_error(const RelationDescriptor& entry) {
  return SqlError(
             SqlState::kFeatureNotSupported,
             "function {} is not supported, because a built-in function accepts some of its calls",
             format_routine_signature(entry))
      .with_hint("Use another name.");
}

// Returns the call of a built-in function with arguments of `types`, or those arguments if it
// returns a set. Returns nothing if no built-in function accepts them.
ExpressionList try_bind_builtin_call(BindingContext context, const std::string& name,
                                     std::span<const TypeId> types) {
  context.tables = {};
  StatementState state(context, std::vector<DataType>(types.begin(), types.end()));
  ast::Expression call{.kind = ast::ExpressionKind::kFunction, .text = name};
  for (int number = 1; number <= std::ssize(types); ++number)
    call.arguments.push_back({.kind = ast::ExpressionKind::kParameter, .integer = number});
  const Scope scope;
  std::vector<FunctionScanNode> sets;
  try {
    ExpressionList parts{
        ExpressionBinder(state, scope, {.name = name, .set_returning_calls = &sets})
            .bind_expression(call)};
    return sets.empty() ? parts : sets[0].arguments;
  } catch (const SqlError&) {
    return {};
  }
}

// Throws if a built-in function accepts `arguments`, although `parameters` match them better.
void reject_hidden_call(const RelationDescriptor& entry, const std::vector<TypeId>& parameters,
                        std::span<const TypeId> arguments) {
  const FunctionSignature* builtin = nullptr;
  try {
    const ResolvedFunction resolved = resolve_function(entry.name, arguments);
    builtin = resolved.scalar;
    if (builtin == nullptr) builtin = resolved.aggregate;
    std::vector<TypeId> signatures[] = {builtin->argument_types, parameters};
    if (builtin->is_variadic)
      signatures[0].resize(arguments.size(), builtin->argument_types.back());
    for (TypeId& type : signatures[1]) type = resolve_domain(type).id;
    // An argument of a domain is an exact match.
    if (select_overload(entry.name, signatures, arguments) == 0 &&
        (signatures[1] == parameters || !std::ranges::equal(signatures[1], arguments)))
      return;
  } catch (const SqlError&) {
    return;
  }
  throw make_hidden_overload_error(entry);
}

}  // namespace

void bind_routine(const ast::CreateRoutineStatement& statement, const BindingContext& context,
                  RelationDescriptor& entry) {
  using enum RoutineDefinition::Language;
  RoutineDefinition definition{
      .kind = statement.is_procedure ? 'p'
              : statement.aggregate  ? 'a'
                                     : 'f',
      .body = statement.body,
      .language = statement.is_sql ? kSql : kProcedural,
      .body_form = static_cast<RoutineDefinition::BodyForm>(statement.body_form),
      .returns_set = statement.returns_set,
      .row_estimate = statement.returns_set ? kDefaultRoutineRowEstimate : 0};
  entry.columns.clear();
  for (const ast::RoutineParameter& parameter : statement.parameters)
    add_parameter(parameter, context, definition, entry);
  entry.definition = std::move(definition);
  entry.name_qualifier =
      make_routine_qualifier(list_parameter_types(entry, /*includes_out=*/false));
  if (statement.aggregate) bind_aggregate_definition(*statement.aggregate, context, entry);
  if (!statement.is_procedure && !statement.aggregate)
    entry.columns.push_back(
        {.type = bind_result_type(statement, context, list_output_fields(entry))});
  validate_polymorphic_types(entry);
  if (get_result_type(entry).id != TypeId::kTrigger) return;
  if (statement.is_sql) throw SqlError(kInvalidRoutine, "SQL functions cannot return type trigger");
  if (!statement.parameters.empty())
    throw SqlError(kInvalidRoutine, "trigger functions cannot have declared arguments");
}

void reject_builtin_override(const RelationDescriptor& entry, const BindingContext& context) {
  const std::span<const std::string> path = context.search_path;
  if (std::find(std::ranges::find(path, entry.schema), path.end(), "pg_catalog") == path.end() ||
      try_bind_builtin_call(context, entry.name,
                            list_parameter_types(entry, /*includes_out=*/false))
          .empty())
    return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "overriding built-in function {} through search_path is not supported",
                 format_routine_signature(entry))
      .with_hint("Qualify the name of the function with its schema.");
}

void reject_hidden_overload(const RelationDescriptor& entry, const BindingContext& context) {
  const RoutineDefinition& definition = entry.get_routine();
  if (!definition.is_function() || !is_builtin_function_name(context.session_functions, entry.name))
    return;
  std::vector<TypeId> types = list_parameter_types(entry, /*includes_out=*/false);
  if (definition.parameter_modes.find(RoutineDefinition::kVariadicMode) != std::string::npos)
    types.back() = get_variadic_element_type(types.back());
  PolymorphicTypes examples;
  examples.add_argument(TypeId::kInt4, TypeId::kAnyElement);
  examples.add_argument(intern_record_type({}), TypeId::kRecord);
  std::vector<TypeId> arguments;
  arguments.reserve(types.size());
  for (const TypeId type : types)
    arguments.push_back(resolve_domain(examples.resolve_type(type)).id);
  for (size_t count = types.size() - definition.default_count; count <= types.size(); ++count) {
    const std::vector<TypeId> parameters(types.begin(),
                                         types.begin() + static_cast<ptrdiff_t>(count));
    std::vector<TypeId> call(arguments.begin(), arguments.begin() + static_cast<ptrdiff_t>(count));
    if (get_function_overloads(entry.name).empty() && !is_aggregate_name(entry.name)) {
      for (const ExpressionPtr& part : try_bind_builtin_call(context, entry.name, call)) {
        if (part->contains_kind(ExpressionKind::kCast)) throw make_hidden_overload_error(entry);
      }
      continue;
    }
    reject_hidden_call(entry, parameters, call);
    for (size_t index = 0; index < count; ++index) {
      for (const TypeInfo& type : get_all_types()) {
        call[index] = type.id;
        if (type.category != TypeCategory::kPseudo) reject_hidden_call(entry, parameters, call);
      }
      call[index] = arguments[index];
    }
  }
}

void validate_routine_replacement(const RelationDescriptor& old_entry,
                                  const RelationDescriptor& entry) {
  const bool is_function = old_entry.get_routine().is_function();
  if (old_entry.get_routine().kind != entry.get_routine().kind) {
    throw SqlError(SqlState::kWrongObjectType, "cannot change routine kind")
        .with_detail(fmt::format(R"("{}" is a {}.)", entry.name, get_routine_kind_name(old_entry)));
  }
  const auto reject_change = [&](std::string_view message) {
    throw SqlError(SqlState::kInvalidFunctionDefinition, "{}", message)
        .with_hint(fmt::format("Use DROP {} {} first.", is_function ? "FUNCTION" : "PROCEDURE",
                               format_routine_signature(old_entry)));
  };
  const auto list_parameters = [](const RelationDescriptor& routine, auto predicate) {
    std::vector<std::pair<std::string, uint32_t>> parameters;
    for (size_t index = 0; index < get_parameters(routine).size(); ++index) {
      const ColumnDescriptor& column = routine.columns[index];
      if (std::invoke(predicate, routine.get_routine(), index))
        parameters.emplace_back(column.name, get_type_oid(column.type.get_declared_type()));
    }
    return parameters;
  };
  const auto old_outputs = list_parameters(old_entry, &RoutineDefinition::is_output);
  const auto outputs = list_parameters(entry, &RoutineDefinition::is_output);
  if (!is_function && old_outputs.empty() != outputs.empty())
    reject_change("cannot change whether a procedure has output parameters");
  const TypeId result_type = get_result_type(entry).get_declared_type();
  if (get_type_oid(result_type) != get_type_oid(get_result_type(old_entry).get_declared_type()) ||
      entry.get_routine().returns_set != old_entry.get_routine().returns_set ||
      (result_type == TypeId::kRecord && old_outputs != outputs))
    reject_change("cannot change return type of existing function");
  const auto old_inputs = list_parameters(old_entry, &RoutineDefinition::is_input);
  const auto inputs = list_parameters(entry, &RoutineDefinition::is_input);
  for (size_t index = 0; index < inputs.size(); ++index) {
    const std::string& old_name = old_inputs[index].first;
    if (!old_name.empty() && old_name != inputs[index].first)
      reject_change(fmt::format(R"(cannot change name of input parameter "{}")", old_name));
  }
  if (entry.get_routine().default_count < old_entry.get_routine().default_count)
    reject_change("cannot remove parameter defaults from existing function");
}

}  // namespace tessera
