#include "sql/binder/routine_resolution.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "sql/binder/collation.h"
#include "sql/binder/polymorphic_domains.h"
#include "sql/binder/side_effects.h"
#include "sql/binder/stored_calls.h"
#include "sql/binder/stored_expressions.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/polymorphism.h"

namespace tessera {
namespace {

struct RoutineMatch {
  std::shared_ptr<const RelationDescriptor> routine;
  // These three have one element for each argument.
  std::vector<size_t> parameter_indexes{};
  std::vector<TypeId> declared_types{};
  std::vector<TypeId> base_types{};
  // The parameter whose arguments are the elements of its array.
  std::optional<size_t> expanded_index{};
};

// Returns nothing if the count or the names of the arguments do not fit.
std::optional<RoutineMatch> match_routine(
    const RoutineArguments& call, const std::shared_ptr<const RelationDescriptor>& routine) {
  const RoutineDefinition& definition = routine->get_routine();
  std::vector<size_t> open_indexes;
  for (size_t index = 0; index < definition.get_parameter_count(); ++index) {
    if (call.is_procedure || definition.is_input(index)) open_indexes.push_back(index);
  }
  RoutineMatch match{routine};
  for (const ast::Expression& argument : call.syntax) {
    const bool is_named = argument.kind == ast::ExpressionKind::kNamedArgument;
    const auto open = std::ranges::find_if(open_indexes, [&](size_t index) {
      return !is_named || routine->columns[index].name == argument.text;
    });
    const std::optional<size_t> index = open != open_indexes.end() ? *open : match.expanded_index;
    if (!index) return std::nullopt;
    std::erase(open_indexes, *index);
    DataType type = routine->columns[*index].type;
    if (definition.parameter_modes[*index] == RoutineDefinition::kVariadicMode &&
        !call.has_variadic_array) {
      if (is_named) return std::nullopt;
      match.expanded_index = index;
      type = get_variadic_element_type(type.id);
    }
    match.parameter_indexes.push_back(*index);
    match.declared_types.push_back(type.get_declared_type());
    match.base_types.push_back(type.id);
  }
  if (!std::ranges::all_of(open_indexes,
                           [&](size_t index) { return definition.has_default(index); }))
    return std::nullopt;
  return match;
}

std::string format_routine_call(const RoutineArguments& call) {
  std::vector<std::string> arguments;
  for (const ast::Expression& argument : call.syntax) {
    const bool is_named = argument.kind == ast::ExpressionKind::kNamedArgument;
    arguments.push_back((is_named ? argument.text + " => " : "") +
                        format_type_name(call.values[arguments.size()]->type.get_declared_type()));
  }
  return fmt::format("{}{}{}({})", call.name.schema, call.name.schema.empty() ? "" : ".",
                     call.name.name, fmt::join(arguments, ", "));
}

SqlError make_resolution_error(const RoutineArguments& call, bool is_ambiguous) {
  const std::string_view kind = call.is_procedure ? "procedure" : "function";
  SqlError error(is_ambiguous ? SqlState::kAmbiguousFunction : SqlState::kUndefinedFunction,
                 "{} {} {}", kind, format_routine_call(call),
                 is_ambiguous ? "is not unique" : "does not exist");
  error.hint = is_ambiguous ? fmt::format("Could not choose a best candidate {}.", kind)
                            : fmt::format("No {} matches the given name and argument types.", kind);
  error.hint += " You might need to add explicit type casts.";
  error.position = call.name.position;
  return error;
}

RoutineMatch select_routine(const RoutineArguments& call, RoutineList candidates) {
  std::vector<RoutineMatch> matches;
  for (const auto& routine : candidates) {
    std::optional<RoutineMatch> match = match_routine(call, routine);
    if (!match) continue;
    // Of two routines with the same types, that of the earlier schema or without VARIADIC remains.
    if (const auto equal =
            std::ranges::find(matches, match->declared_types, &RoutineMatch::declared_types);
        equal != matches.end()) {
      if (equal->routine->schema != routine->schema ||
          (match->expanded_index && !equal->expanded_index))
        continue;
      if (equal->expanded_index && !match->expanded_index) matches.erase(equal);
    }
    matches.push_back(std::move(*match));
  }
  std::vector<TypeId> types;
  types.reserve(call.values.size());
  for (const ExpressionPtr& value : call.values) types.push_back(value->type.get_declared_type());
  auto get_types = &RoutineMatch::declared_types;
  size_t index = std::ranges::find(matches, types, get_types) - matches.begin();
  if (index == matches.size()) {
    get_types = &RoutineMatch::base_types;
    std::vector<std::vector<TypeId>> signatures(matches.size());
    std::ranges::transform(matches, signatures.begin(), get_types);
    try {
      index = select_overload(/*name=*/"CALL", signatures, list_types(call.values));
    } catch (const SqlError& error) {
      throw make_resolution_error(call, error.sqlstate == SqlState::kAmbiguousFunction);
    }
  }
  if (std::ranges::count(matches, matches[index].*get_types, get_types) > 1)
    throw make_resolution_error(call, /*is_ambiguous=*/true);
  if (matches[index].routine->get_routine().is_function() == call.is_procedure) {
    throw SqlError(SqlState::kWrongObjectType, "{} is {}a procedure", format_routine_call(call),
                   call.is_procedure ? "not " : "")
        .with_hint(call.is_procedure ? "To call a function, use SELECT."
                                     : "To call a procedure, use CALL.");
  }
  return std::move(matches[index]);
}

std::shared_ptr<const UserFunction> resolve_routine_types(const RoutineArguments& call,
                                                          const RoutineMatch& match,
                                                          TypeId record_type) {
  const RelationDescriptor& routine = *match.routine;
  const RoutineDefinition& definition = routine.get_routine();
  const auto function = std::make_shared<UserFunction>();
  // No built-in function has a dot in its name.
  function->name = routine.schema + '.' + routine.name;
  function->id = UserFunction::kId;
  function->is_strict = definition.is_strict;
  function->volatility = definition.volatility == 'v'   ? Volatility::kVolatile
                         : definition.volatility == 's' ? Volatility::kStable
                                                        : Volatility::kImmutable;
  function->routine = match.routine;
  std::vector<DataType>& types = function->parameter_types;
  for (const ColumnDescriptor& parameter : get_parameters(routine)) types.push_back(parameter.type);
  PolymorphicTypes polymorphic_types;
  PolymorphicDomains polymorphic_domains;
  for (size_t index = 0; index < call.values.size(); ++index) {
    const TypeId argument_type = call.values[index]->type.id;
    if (match.base_types[index] == TypeId::kRecord) {
      if (is_record_type(argument_type)) types[match.parameter_indexes[index]] = argument_type;
    } else if (is_polymorphic_type(match.base_types[index])) {
      polymorphic_types.add_argument(argument_type, match.base_types[index]);
      polymorphic_domains.add_argument(call.values[index]->type, match.base_types[index]);
    }
  }
  const auto resolve_type = [&](DataType type) {
    if (type.id == TypeId::kRecord) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a record of unknown type as a parameter of {} is not supported",
                     routine.name);
    }
    if (!is_polymorphic_type(type.id)) return type;
    return polymorphic_domains.apply_domain(polymorphic_types.resolve_type(type.id), type.id);
  };
  std::vector<RecordField> outputs = list_output_fields(routine);
  for (size_t index = 0, output_index = 0; index < types.size(); ++index) {
    types[index] = resolve_type(types[index]);
    if (definition.is_output(index)) outputs[output_index++].type = types[index];
  }
  const DataType result_type = get_result_type(routine);
  function->value_type = result_type.id != TypeId::kRecord ? resolve_type(result_type)
                         : outputs.empty()                 ? record_type
                         : outputs.size() == 1 && definition.is_function()
                             ? outputs[0].type
                             : intern_record_type(std::move(outputs));
  // A parameter has the collation of the call, unless the body was bound at its creation.
  if (definition.body_form != RoutineDefinition::BodyForm::kString) return function;
  const Collation collation = make_implicit(derive_collation(TypeId::kText, call.values).collation);
  for (DataType& type : types) {
    if (collation != Collation::kDefault && is_collatable_type(type.id)) type.collation = collation;
  }
  return function;
}

ExpressionPtr bind_parameter_default(StatementState& state, const RelationDescriptor& routine,
                                     const ColumnDescriptor& parameter) {
  if (parameter.default_expression.empty()) return make_constant({}, TypeId::kUnknown);
  // The positions of its literals are not those of the statement.
  StatementState default_state(state.context);
  default_state.stored_table = &routine;
  ExpressionPtr value = bind_default(
      default_state, parameter, parse_stored_expression(routine, parameter.default_expression));
  record_session_calls(state, value);
  record_default_calls(state.context, routine, parameter);
  return value;
}

}  // namespace

std::vector<std::pair<const ast::Expression*, TypeId>> list_typed_arguments(
    const ast::Expression& call, const std::shared_ptr<const RelationDescriptor>& function) {
  std::vector<std::pair<const ast::Expression*, TypeId>> arguments;
  const std::optional<RoutineMatch> match = match_routine(
      {{}, /*is_procedure=*/false, /*has_variadic_array=*/call.is_negated, call.arguments, {}},
      function);
  for (size_t index = 0; match && index < call.arguments.size(); ++index) {
    if (const TypeId type = match->declared_types[index]; !is_polymorphic_type(type))
      arguments.emplace_back(&remove_argument_name(call.arguments[index]), type);
  }
  return arguments;
}

BoundRoutineCall bind_routine_call(StatementState& state, const RoutineArguments& call,
                                   RoutineList candidates, TypeId record_type) {
  const RoutineMatch match = select_routine(call, candidates);
  const RelationDescriptor& routine = *match.routine;
  BoundRoutineCall bound{.function = resolve_routine_types(call, match, record_type)};
  for (const DataType type : bound.function->parameter_types) {
    const size_t index = bound.argument_syntax.size();
    const ast::Expression*& syntax = bound.argument_syntax.emplace_back();
    ExpressionList values;
    for (size_t argument = 0; argument < call.values.size(); ++argument) {
      if (match.parameter_indexes[argument] != index) continue;
      values.push_back(call.values[argument]);
      syntax = &remove_argument_name(call.syntax[argument]);
    }
    if (!routine.get_routine().is_input(index)) {
      // The argument of an OUT parameter gets a type, but is not evaluated.
      if (!values.empty()) state.builder.coerce(values[0], type.get_base_type());
      continue;
    }
    if (index == match.expanded_index) {
      for (ExpressionPtr& value : values)
        value = state.builder.coerce(value, get_element_type(type.id));
      values = {state.builder.build_internal_call(kMakeArray, type.id, std::move(values))};
    }
    if (values.empty()) values = {bind_parameter_default(state, routine, routine.columns[index])};
    // An original row can lack fields of `type`. That binding only collects names.
    if (state.uses_original_rows && is_record_type(type.id)) values = {make_constant({}, type)};
    bound.inputs.push_back(state.builder.coerce(values[0], type));
  }
  return bound;
}

}  // namespace tessera
