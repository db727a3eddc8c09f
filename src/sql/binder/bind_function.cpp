#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "catalog/entry_types.h"
#include "sql/binder/binder.h"
#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/routine_resolution.h"
#include "sql/binder/side_effects.h"
#include "sql/binder/window_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/functions/search/search_mapping.h"
#include "sql/plan/stored_text.h"
#include "types/oid_alias.h"

namespace tessera {
namespace {

// Returns the OID of the row type or its array that the anonymous `type` replaces, or 0.
uint32_t find_row_type_oid(const StatementState& state, TypeId type) {
  if (!replaces_row_type(type)) return 0;
  const auto entry =
      state.row_relation_oids.find(is_array_type(type) ? get_element_type(type) : type);
  if (entry == state.row_relation_oids.end() || entry->second == 0) return 0;
  for (const auto& relation : state.context.tables) {
    if (!relation || relation->oid != entry->second) continue;
    const TypeIdentity identity = make_type_identity(*relation);
    return is_array_type(type) ? identity.array_oid : identity.oid;
  }
  return 0;
}

// Converts a regclass to the text argument of a sequence function. One with an OID follows a zero
// byte, which no name has.
Value format_sequence_parameter(const Value& alias, const Cast&, const FormatContext&) {
  return get_alias_oid(alias) == 0 ? Value::from_string(get_alias_name(alias))
                                   : Value::from_string('\0' + std::string(alias.get_string()));
}

using Syntax = ast::ExpressionKind;

constexpr size_t kMaxArgumentCount = 100;
constexpr int32_t kMaxTimestampPrecision = 6;

void reject_aggregate_clauses(const ast::Expression& call) {
  if (call.call == nullptr) return;
  throw SqlError(SqlState::kWrongObjectType, "{} specified, but {} is not an aggregate function",
                 call.call->is_star             ? call.text + "(*)"
                 : call.call->is_distinct       ? "DISTINCT"
                 : call.call->window            ? "OVER"
                 : !call.call->order_by.empty() ? "ORDER BY"
                                                : "FILTER",
                 call.text);
}

void validate_argument_names(std::span<const ast::Expression> arguments) {
  std::vector<std::string_view> names;
  for (const ast::Expression& argument : arguments) {
    if (argument.kind != Syntax::kNamedArgument) {
      if (names.empty()) continue;
      throw_at_position(argument.position, SqlState::kSyntaxError,
                        "positional argument cannot follow named argument");
    }
    if (absl::c_linear_search(names, argument.text)) {
      throw_at_position(argument.position, SqlState::kSyntaxError,
                        "argument name \"{}\" used more than once", argument.text);
    }
    names.push_back(argument.text);
  }
}

// Returns the parameter index for each of `arguments`, or nullopt if they do not fit `function`.
std::optional<std::vector<size_t>> match_arguments(const FunctionSignature& function,
                                                   std::span<const ast::Expression> arguments) {
  const size_t parameter_count = function.argument_types.size();
  std::vector<size_t> indexes;
  for (const ast::Expression& argument : arguments) {
    size_t index = indexes.size();
    if (argument.kind == Syntax::kNamedArgument) {
      const auto name = absl::c_find(function.argument_names, argument.text);
      if (name == function.argument_names.end()) return std::nullopt;
      index = name - function.argument_names.begin();
    }
    if (index >= parameter_count || absl::c_linear_search(indexes, index)) return std::nullopt;
    indexes.push_back(index);
  }
  for (size_t index = 0; index + function.default_arguments.size() < parameter_count; ++index) {
    if (!absl::c_linear_search(indexes, index)) return std::nullopt;
  }
  return indexes;
}

// As in a regclass literal, digits are an OID. Stored text gives its sequences in this form.
bool is_oid_literal(const Expression& value) {
  return value.kind == ExpressionKind::kConstant && value.type.id == TypeId::kUnknown &&
         !value.value.is_null() && !value.value.get_string().empty() &&
         std::ranges::all_of(value.value.get_string(), absl::ascii_isdigit);
}

// Returns a list with the size of the parameter list, which is null except for the defaults.
ExpressionList list_default_arguments(const FunctionSignature& function) {
  const std::vector<TypeId>& types = function.argument_types;
  ExpressionList arguments(types.size() - function.default_arguments.size());
  for (const Value& value : function.default_arguments) {
    arguments.push_back(make_constant(value, types[arguments.size()]));
  }
  return arguments;
}

// Returns the call of a session function that reads the catalog for another function.
ast::Expression make_lookup_call(std::string_view name, const ast::Expression& argument) {
  return {.kind = Syntax::kFunction,
          .position = argument.position,
          .text = std::string(name),
          .arguments = {argument}};
}

// Returns the literal in the first argument of a text search function, unless that names a built-in
// configuration. The caller checks whether the overload takes a configuration.
const ast::Expression* find_configuration_name(const ast::Expression& call) {
  const auto takes_configuration = [&](const ScalarFunction& function) {
    return function.argument_types.size() == call.arguments.size() &&
           function.argument_types[0] == TypeId::kRegconfig;
  };
  if (call.arguments.size() < 2 ||
      std::ranges::none_of(get_function_overloads(call.text), takes_configuration))
    return nullptr;
  const ast::Expression* name = call.arguments.data();
  if (name->kind == Syntax::kCast && name->type->name == "regconfig") name = name->arguments.data();
  const bool is_name =
      name->kind == Syntax::kString && !absl::c_all_of(name->text, absl::ascii_isdigit);
  return is_name && find_language(name->text) == nullptr ? name : nullptr;
}

}  // namespace

ExpressionPtr ExpressionBinder::bind_function(const ast::Expression& call) {
  if (call.arguments.size() > kMaxArgumentCount) {
    throw SqlError(SqlState::kTooManyArguments, "cannot pass more than {} arguments to a function",
                   kMaxArgumentCount);
  }
  // JDBC passes the result of `{? = call f(?)}` as a parameter of type void.
  const auto is_void_parameter = [&](const ast::Expression& argument) {
    return argument.kind == Syntax::kParameter && builder_.is_void_parameter(argument.integer);
  };
  if (absl::c_any_of(call.arguments, is_void_parameter)) {
    ast::Expression reduced_call = call;
    std::erase_if(reduced_call.arguments, is_void_parameter);
    return bind_function(reduced_call);
  }
  if (ExpressionPtr result = try_bind_user_function(call)) {
    if (state_.last_called_function && !state_.last_called_function->get_routine().is_aggregate())
      reject_aggregate_clauses(call);
    return result;
  }
  ExpressionPtr result = bind_builtin_function(call);
  state_.last_called_function = nullptr;
  return result;
}

ExpressionList ExpressionBinder::bind_routine_arguments(
    std::span<const ast::Expression> arguments) {
  validate_argument_names(arguments);
  ExpressionList values;
  for (const ast::Expression& argument : arguments)
    values.push_back(bind_expression(remove_argument_name(argument)));
  return values;
}

bool is_builtin_function_name(std::span<const SessionFunctionDefinition> session_functions,
                              std::string_view name) {
  return !get_function_overloads(name).empty() || is_aggregate_name(name) ||
         name == "generate_series" || name == "grouping" || find_window_function(name) ||
         std::ranges::count(session_functions, name, &SessionFunction::name) > 0 ||
         find_type_by_name(name);
}

ExpressionPtr ExpressionBinder::bind_builtin_function(const ast::Expression& call) {
  if (call.is_negated) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "VARIADIC before anything but a one-dimensional ARRAY[...] is not supported");
  }
  if (call.text == "generate_series") {
    reject_aggregate_clauses(call);
    return bind_series(call);
  }
  if (call.call != nullptr && call.call->is_within_group &&
      (call.text.ends_with("rank") || call.text == "cume_dist") &&
      find_window_function(call.text)) {
    throw SqlError(SqlState::kFeatureNotSupported, "{}() WITHIN GROUP is not supported", call.text);
  }
  const bool has_window = call.call != nullptr && call.call->window != nullptr;
  if (find_window_function(call.text) || (has_window && is_aggregate_name(call.text))) {
    return bind_window_call(call);
  }
  if (is_aggregate_name(call.text)) return bind_aggregate(call);
  if (absl::c_any_of(state_.context.session_functions,
                     [&](const auto& function) { return function.name == call.text; })) {
    return bind_session_function(call);
  }
  if (call.text == "aclexplode" && call.arguments.size() == 1 &&
      call.arguments[0].text != kAclResolverName) {
    ast::Expression resolved = call;
    resolved.arguments = {make_lookup_call(kAclResolverName, call.arguments[0])};
    return bind_builtin_function(resolved);
  }
  const ast::Expression* configuration_name = find_configuration_name(call);
  if (configuration_name != nullptr && configuration_name != call.arguments.data()) {
    ast::Expression plain_call = call;
    plain_call.arguments[0] = *configuration_name;
    return bind_builtin_function(plain_call);
  }
  ExpressionList arguments = bind_builtin_arguments(call);
  if (call.integer > 0 && std::cmp_less_equal(call.integer, call.arguments.size()))
    builder_.unify_types(std::span(arguments).first(call.arguments.size()).last(call.integer),
                         "ARRAY");
  // A type name can be used as a function, as in date(created_at).
  if (const auto type = find_type_by_name(call.text);
      type && is_column_type(*type) && arguments.size() == 1 && call.call == nullptr &&
      !is_record_type(arguments[0]->type.id)) {
    if (auto cast = builder_.try_coerce(arguments[0], *type, CastContext::kExplicit)) return cast;
  }
  // field(record) is (record).field.
  if (arguments.size() == 1 && is_record_type(arguments[0]->type.id) && call.call == nullptr &&
      get_function_overloads(call.text).empty()) {
    if (ExpressionPtr field = find_field(call, arguments[0])) return field;
  }
  ResolvedFunction function = resolve_function(call.text, list_types(arguments));
  if (configuration_name != nullptr && function.argument_types[0] == TypeId::kRegconfig) {
    // No stored object depends on a configuration, and workers cannot look one up.
    if (!rules_.allows_subqueries || state_.view_recorder != nullptr) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          R"(text search configuration "{}" is not built in, which is not supported in a definition)",
          configuration_name->text);
    }
    Expression mapping =
        *bind_expression(make_lookup_call(kSearchMappingFunctionName, *configuration_name));
    mapping.type = TypeId::kRegconfig;
    arguments[0] = make_expression(std::move(mapping));
  }
  if (function.result_type == TypeId::kRecord) {
    if (rules_.record_type == TypeId::kRecord) throw make_untyped_record_error(rules_);
    function.result_type = std::exchange(rules_.record_type, TypeId::kRecord);
  }
  reject_aggregate_clauses(call);
  const TypeId described_type =
      call.text == "pg_typeof" ? arguments[0]->type.get_declared_type() : TypeId::kNone;
  // Workers, which evaluate stored expressions, pure routines and ON CONFLICT, cannot look up the
  // name of a type.
  const bool can_resolve_type = described_type != TypeId::kNone && rules_.allows_subqueries &&
                                state_.conflict_clause == nullptr &&
                                std::ranges::count(state_.context.session_functions, "to_regtype",
                                                   &SessionFunction::name) > 0;
  if (const uint32_t oid = can_resolve_type ? find_row_type_oid(state_, described_type) : 0) {
    const ExpressionPtr constant = make_constant(Value::from_integer(oid), TypeId::kOid);
    return builder_.coerce(
        make_expression(ExpressionKind::kLet, constant->type, {arguments[0], constant}),
        TypeId::kRegtype);
  }
  const TypeId domain = builder_.apply_polymorphic_domains(*function.scalar, function, arguments);
  ExpressionPtr result = builder_.build_call(function, std::move(arguments));
  if (is_domain_type(find_named_type(described_type))) {
    // Functions see only base types.
    const Value name =
        make_oid_alias(get_type_oid(described_type), format_type_name(described_type));
    result = make_expression(ExpressionKind::kLet, result->type,
                             {result, make_constant(name, result->type)});
  }
  const bool returns_set = function.scalar->returns_set;
  if (domain != TypeId::kNone)
    result = set_domain(std::move(result), returns_set ? get_array_type(domain) : domain);
  if (function.scalar->parses_result) {
    const bool allows_session_calls = rules_.allows_subqueries || rules_.name == "CALL argument" ||
                                      rules_.name == "EXECUTE parameter";
    result = builder_.check_parsed_result(std::move(result), allows_session_calls);
  }
  // The cast from oid qualifies a name outside the search path.
  if (find_named_type(described_type) != TypeId::kNone && can_resolve_type)
    return builder_.coerce(builder_.coerce(std::move(result), TypeId::kOid), TypeId::kRegtype);
  if (!returns_set) return result;
  for (const SessionFunctionDefinition& source : state_.context.session_functions) {
    if (source.name.starts_with(kCatalogSetPrefix) &&
        source.name.substr(kCatalogSetPrefix.size()) == call.text &&
        result->kind == ExpressionKind::kCall)
      result = make_session_call(source, result->children);
  }
  return set_domain(add_set_returning_call({call.text, {std::move(result)}}, function.result_type),
                    domain);
}

ExpressionList ExpressionBinder::bind_builtin_arguments(const ast::Expression& call) {
  const std::span<const ScalarFunction> overloads = get_function_overloads(call.text);
  if (overloads.empty() || overloads[0].argument_names.empty())
    return bind_expressions(call.arguments);
  validate_argument_names(call.arguments);
  const std::optional<std::vector<size_t>> indexes = match_arguments(overloads[0], call.arguments);
  if (!indexes) {
    if (call.arguments.empty() || call.arguments.back().kind != Syntax::kNamedArgument)
      return bind_expressions(call.arguments);
    throw SqlError(SqlState::kUndefinedFunction, "function {} with these arguments does not exist",
                   call.text);
  }
  ExpressionList arguments = list_default_arguments(overloads[0]);
  for (size_t index = 0; index < indexes->size(); ++index) {
    const ast::Expression& argument = call.arguments[index];
    arguments[(*indexes)[index]] =
        bind_expression(argument.kind == Syntax::kNamedArgument ? argument.arguments[0] : argument);
  }
  return arguments;
}

ExpressionPtr ExpressionBinder::bind_session_function(const ast::Expression& call) {
  reject_aggregate_clauses(call);
  validate_argument_names(call.arguments);
  // Some functions take a relation's name as text where PostgreSQL has regclass.
  const bool takes_name =
      absl::c_all_of(state_.context.session_functions, [&](const auto& function) {
        return function.name != call.text || function.takes_sequence_oid ||
               function.argument_types.empty() || function.argument_types[0] == TypeId::kText;
      });
  const bool is_sequence_function =
      absl::c_any_of(state_.context.session_functions, [&](const auto& function) {
        return function.takes_sequence_oid && function.name == call.text;
      });
  ExpressionList values;
  for (const ast::Expression& argument : call.arguments) {
    const bool is_named = argument.kind == Syntax::kNamedArgument;
    const bool is_relation = argument.kind == Syntax::kCast && argument.type->name == "regclass" &&
                             takes_name && values.empty();
    values.push_back(bind_expression(is_named || is_relation ? argument.arguments[0] : argument));
  }
  // The parameter is described as a regclass.
  const bool has_untyped_name = is_sequence_function && !values.empty() &&
                                values[0]->kind == ExpressionKind::kParameter &&
                                values[0]->type.id == TypeId::kUnknown;
  if (has_untyped_name) {
    const uint32_t index = values[0]->index;
    builder_.coerce(values[0], TypeId::kRegclass);
    Cast cast = find_cast(TypeId::kRegclass, TypeId::kText, CastContext::kExplicit).value();
    cast.implementation = format_sequence_parameter;
    values[0] = make_cast(cast, make_parameter(index, TypeId::kRegclass));
  }
  const bool has_text_name =
      !has_untyped_name && !values.empty() && values[0]->type.id == TypeId::kText;
  const bool has_oid = !values.empty() && (values[0]->type.id == TypeId::kOid ||
                                           values[0]->type.id == TypeId::kRegclass);
  const bool has_sequence_oid =
      is_sequence_function && !values.empty() &&
      (has_oid || is_integer_type(values[0]->type.id) || is_oid_literal(*values[0]));
  if (has_sequence_oid) {
    values[0] = builder_.coerce(values[0], TypeId::kOid, CastContext::kExplicit);
  } else if (takes_name && has_oid) {
    values[0] = builder_.coerce(builder_.coerce(values[0], TypeId::kRegclass), TypeId::kText,
                                CastContext::kExplicit);
  }

  std::vector<const SessionFunctionDefinition*> candidates;
  std::vector<std::vector<TypeId>> candidate_types;
  for (const SessionFunctionDefinition& function : state_.context.session_functions) {
    if (function.name != call.text || function.takes_sequence_oid != has_sequence_oid ||
        function.is_identity_default)
      continue;
    const auto indexes = match_arguments(function, call.arguments);
    if (!indexes) continue;
    candidates.push_back(&function);
    auto& types = candidate_types.emplace_back();
    for (const size_t index : *indexes) types.push_back(function.argument_types[index]);
  }
  const SessionFunctionDefinition& function =
      *candidates[select_overload(call.text, candidate_types, list_types(values))];

  const std::vector<TypeId>& types = function.argument_types;
  ExpressionList arguments = list_default_arguments(function);
  const std::vector<size_t> indexes = *match_arguments(function, call.arguments);
  for (size_t index = 0; index < values.size(); ++index) {
    ExpressionPtr& value = values[index];
    if (types[indexes[index]] != TypeId::kAny) {
      value = builder_.coerce(std::move(value), types[indexes[index]]);
    } else if (value->kind == ExpressionKind::kParameter) {
      value = builder_.resolve_unknown(std::move(value));
    }
    arguments[indexes[index]] = std::move(value);
  }
  ExpressionPtr result = make_session_call(function, std::move(arguments));
  if (is_sequence_function && has_text_name) {
    Expression marked_call = *result;
    marked_call.index = kTextNameCallIndex;
    result = make_expression(std::move(marked_call));
  }
  record_session_calls(state_, result);
  return result;
}

ExpressionPtr ExpressionBinder::bind_value_function(const ast::Expression& function) {
  const auto bind_call = [&](std::string name) {
    return bind_function({.kind = Syntax::kFunction, .text = std::move(name)});
  };
  const std::string_view keyword = function.text;
  if (keyword == "current_role" || keyword == "user") return bind_call("current_user");
  if (keyword == "current_catalog") return bind_call("current_database");
  const std::string_view type_name = keyword == "current_date"        ? "date"
                                     : keyword == "current_timestamp" ? "timestamptz"
                                     : keyword == "current_time"      ? "timetz"
                                     : keyword == "localtime"         ? "time"
                                     : keyword == "localtimestamp"    ? "timestamp"
                                                                      : "";
  if (type_name.empty()) return bind_call(function.text);
  const int32_t precision = std::min(function.integer, kMaxTimestampPrecision);
  const DataType type = resolve_type_name(type_name, std::span(&precision, precision >= 0 ? 1 : 0));
  return builder_.coerce(bind_call("now"), type, CastContext::kExplicit);
}

}  // namespace tessera
