#include "sql/functions/resolution.h"

#include <algorithm>

#include <array>
#include "common/sql_error.h"
#include "sql/functions/casts.h"
#include "sql/functions/polymorphism.h"
#include "sql/functions/registry.h"
#include "sql/functions/unsupported_functions.h"
#include "types/type_dependencies.h"

// The steps are those of the chapter "Type Conversion" of PostgreSQL's manual.
namespace tessera {
namespace {

using enum TypeId;

struct Candidate {
  size_t index;
  // A variadic function has fewer types than arguments.
  std::span<const TypeId> types;

  [[nodiscard]] TypeId get_type(size_t position) const {
    return types[std::min(position, types.size() - 1)];
  }
};

bool can_cast_implicitly(TypeId source, TypeId target) {
  return find_cast(source, target, CastContext::kImplicit).has_value();
}

// Also accepts a row constructor for a composite type, whose fields the binder converts.
bool can_pass_argument(TypeId argument, TypeId parameter) {
  return can_cast_implicitly(argument, parameter) ||
         (is_composite_type(parameter) && is_record_type(argument) && !is_composite_type(argument));
}

TypeCategory get_category(TypeId type) { return get_type_info(type).category; }

// Counts the positions at which `predicate`(argument type, parameter type) holds.
template <typename Predicate>
size_t count_matches(const Candidate& candidate, std::span<const TypeId> arguments,
                     Predicate predicate) {
  size_t count = 0;
  for (size_t position = 0; position < arguments.size(); ++position) {
    count += predicate(arguments[position], candidate.get_type(position));
  }
  return count;
}

// kAny of an operator is PostgreSQL's anynonarray.
void keep_callable_candidates(std::vector<Candidate>& candidates, std::span<const TypeId> arguments,
                              bool is_operator) {
  std::erase_if(candidates, [&](const Candidate& candidate) {
    PolymorphicTypes polymorphic_types;
    for (size_t position = 0; position < arguments.size(); ++position) {
      const TypeId argument = arguments[position];
      const TypeId parameter = candidate.get_type(position);
      if (is_operator && parameter == kAny && is_array_type(argument)) return true;
      if (!(is_polymorphic_type(parameter) ? polymorphic_types.add_argument(argument, parameter)
                                           : can_pass_argument(argument, parameter))) {
        return true;
      }
    }
    return false;
  });
}

template <typename Predicate>
void keep_best_matches(std::vector<Candidate>& candidates, std::span<const TypeId> arguments,
                       Predicate predicate) {
  size_t best_count = 0;
  for (const Candidate& candidate : candidates) {
    best_count = std::max(best_count, count_matches(candidate, arguments, predicate));
  }
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return count_matches(candidate, arguments, predicate) < best_count;
  });
}

// At each unknown argument, selects the string category or the only category, and its preferred
// type if a candidate has it. Changes nothing if that fails or leaves no candidate.
void resolve_unknown_categories(std::vector<Candidate>& candidates,
                                std::span<const TypeId> arguments) {
  std::vector<Candidate> remaining = candidates;
  for (size_t position = 0; position < arguments.size(); ++position) {
    if (arguments[position] != kUnknown) continue;
    TypeCategory category = TypeCategory::kString;
    const auto is_in_category = [&](const Candidate& candidate) {
      return get_category(candidate.get_type(position)) == category;
    };
    const auto is_preferred = [&](const Candidate& candidate) {
      return is_in_category(candidate) && get_type_info(candidate.get_type(position)).is_preferred;
    };
    if (std::ranges::none_of(candidates, is_in_category)) {
      category = get_category(candidates[0].get_type(position));
      if (!std::ranges::all_of(candidates, is_in_category)) return;
    }
    const bool has_preferred_type = std::ranges::any_of(candidates, is_preferred);
    std::erase_if(remaining, [&](const Candidate& candidate) {
      return !(has_preferred_type ? is_preferred(candidate) : is_in_category(candidate));
    });
  }
  if (!remaining.empty()) candidates = std::move(remaining);
}

// If all known arguments have one type, returns the arguments with that type for unknown ones.
std::vector<TypeId> assume_known_type(std::span<const TypeId> arguments) {
  std::vector<TypeId> known_types(arguments.begin(), arguments.end());
  std::erase(known_types, kUnknown);
  if (known_types.empty() ||
      std::ranges::count(known_types, known_types[0]) < std::ssize(known_types)) {
    return {arguments.begin(), arguments.end()};
  }
  return std::vector(arguments.size(), known_types[0]);
}

[[noreturn]] void throw_resolution_error(std::string_view name, std::span<const TypeId> arguments,
                                         bool is_operator, bool is_ambiguous) {
  std::string call = is_operator && arguments.size() == 1 ? fmt::format("{} ", name) : "";
  for (size_t position = 0; position < arguments.size(); ++position) {
    if (position > 0) call += is_operator ? fmt::format(" {} ", name) : ", ";
    call += get_type_info(arguments[position]).display_name;
  }
  const std::string_view kind = is_operator ? "operator" : "function";
  std::vector<Candidate> unsupported;
  for (const std::vector<TypeId>& types : get_unsupported_overloads(name)) {
    if (types.size() == arguments.size()) unsupported.push_back({0, types});
  }
  keep_callable_candidates(unsupported, arguments, is_operator);
  if (is_unsupported_function(name) ||
      std::ranges::any_of(unsupported, [&](const Candidate& candidate) {
        return !is_ambiguous || std::ranges::equal(candidate.types, arguments);
      })) {
    throw SqlError(SqlState::kFeatureNotSupported, "{} {} is not supported", kind,
                   is_operator ? call : fmt::format("{}({})", name, call));
  }
  const std::string_view problem = is_ambiguous ? "is not unique" : "does not exist";
  const std::string message = is_operator ? fmt::format("operator {}: {}", problem, call)
                                          : fmt::format("function {}({}) {}", name, call, problem);
  const std::string cause =
      is_ambiguous ? fmt::format("Could not choose a best candidate {}.", kind)
                   : fmt::format("No {} matches the given name and argument types.", kind);
  SqlError error(is_ambiguous ? SqlState::kAmbiguousFunction : SqlState::kUndefinedFunction, "{}",
                 message);
  if (!is_ambiguous && !is_operator && arguments.size() == 1) {
    error.cause = ErrorCause::kUndefinedUnaryFunction;
    error.cause_data = name;
  }
  throw std::move(error).with_hint(cause + " You might need to add explicit type casts.");
}

Candidate select_candidate(std::string_view name, std::vector<Candidate> candidates,
                           std::span<const TypeId> arguments, bool is_operator) {
  const std::vector<TypeId> assumed_types = assume_known_type(arguments);
  for (const Candidate& candidate : candidates) {
    if (std::ranges::equal(candidate.types, is_operator ? std::span(assumed_types) : arguments)) {
      return candidate;
    }
  }
  keep_callable_candidates(candidates, arguments, is_operator);
  if (candidates.empty()) throw_resolution_error(name, arguments, is_operator, false);
  keep_best_matches(candidates, arguments, std::equal_to());
  keep_best_matches(candidates, arguments, [](TypeId argument, TypeId parameter) {
    return argument == parameter || (get_type_info(parameter).is_preferred &&
                                     get_category(parameter) == get_category(argument));
  });
  // PostgreSQL lacks the implicit cast from pg_lsn to text.
  keep_best_matches(candidates, arguments, [](TypeId argument, TypeId parameter) {
    return argument == kPgLsn && parameter != kText;
  });
  resolve_unknown_categories(candidates, arguments);
  if (candidates.size() > 1) keep_callable_candidates(candidates, assumed_types, is_operator);
  if (candidates.size() != 1) throw_resolution_error(name, arguments, is_operator, true);
  return candidates[0];
}

TypeId resolve_result_type(const FunctionSignature& function,
                           const PolymorphicTypes& polymorphic_types) {
  if (function.result_type != kRecord) return polymorphic_types.resolve_type(function.result_type);
  if (function.result_fields.empty()) return kRecord;
  std::vector<RecordField> fields = function.result_fields;
  for (RecordField& field : fields) field.type = polymorphic_types.resolve_type(field.type.id);
  return intern_record_type(std::move(fields));
}

// The types can be cast to each other.
bool have_same_field_names(TypeId left, TypeId right) {
  if (is_array_type(left) && is_array_type(right))
    return have_same_field_names(get_element_type(left), get_element_type(right));
  if (!is_record_type(left) || !is_record_type(right)) return true;
  return std::ranges::equal(get_record_fields(left), get_record_fields(right),
                            [](const RecordField& first, const RecordField& second) {
                              return first.name == second.name &&
                                     have_same_field_names(first.type.id, second.type.id);
                            });
}

// In PostgreSQL, each record has its own field names. Here they belong to the type, so a mixture of
// records has none, and what needs them is refused.
TypeId remove_field_names(TypeId type) {
  if (is_array_type(type)) return get_array_type(remove_field_names(get_element_type(type)));
  std::vector<RecordField> fields;
  for (const RecordField& field : get_record_fields(type)) fields.push_back({"", field.type});
  return intern_record_type(std::move(fields));
}

// Whether the function receives kAny arguments as strings.
bool formats_arguments(const ScalarFunction& function) { return !function.reads_types; }
bool formats_arguments(const AggregateFunction& /*function*/) { return false; }

template <typename Function>
const Function& select_function(std::string_view name, std::span<const Function> overloads,
                                std::span<const TypeId> arguments, bool is_operator,
                                ResolvedFunction& result) {
  std::vector<Candidate> candidates;
  for (size_t index = 0; index < overloads.size(); ++index) {
    const std::span<const TypeId> types = overloads[index].argument_types;
    if (overloads[index].is_variadic ? types.size() <= arguments.size()
                                     : types.size() == arguments.size()) {
      candidates.push_back({index, types});
    }
  }
  const Candidate selected = select_candidate(name, std::move(candidates), arguments, is_operator);
  const Function& function = overloads[selected.index];
  PolymorphicTypes polymorphic_types;
  for (size_t position = 0; position < arguments.size(); ++position) {
    const TypeId type = selected.get_type(position);
    if (is_polymorphic_type(type)) polymorphic_types.add_argument(arguments[position], type);
  }
  for (size_t position = 0; position < arguments.size(); ++position) {
    TypeId type = selected.get_type(position);
    if (type == kAny && arguments[position] == kUnknown) type = kText;
    if (type == kAny && !formats_arguments(function)) type = arguments[position];
    result.argument_types.push_back(polymorphic_types.resolve_type(type));
  }
  if (function.compares_arguments) require_comparable_type(result.argument_types[0]);
  result.result_type = resolve_result_type(function, polymorphic_types);
  return function;
}

}  // namespace

ResolvedFunction resolve_function(std::string_view name, std::span<const TypeId> argument_types) {
  if (name.find(' ') != std::string_view::npos)
    throw_resolution_error(name, argument_types, false, false);
  ResolvedFunction result;
  if (const auto aggregates = get_aggregate_overloads(name); !aggregates.empty()) {
    result.aggregate = &select_function(name, aggregates, argument_types, false, result);
  } else {
    result.scalar =
        &select_function(name, get_function_overloads(name), argument_types, false, result);
  }
  return result;
}

ResolvedFunction resolve_operator(std::string_view symbol, std::span<const TypeId> operand_types) {
  // PostgreSQL has operators for name with text, so the other string is not truncated to a name.
  std::array<TypeId, 2> widened_types{};
  if (operand_types.size() == 2 && std::ranges::count(operand_types, kName) == 1) {
    std::ranges::replace_copy_if(
        operand_types, widened_types.begin(),
        [](TypeId type) { return type == kVarchar || type == kBpchar; }, kText);
    operand_types = widened_types;
  }
  ResolvedFunction result;
  result.scalar =
      &select_function(symbol, get_function_overloads(symbol), operand_types, true, result);
  if (result.scalar->comparison) require_comparable_type(result.argument_types[0]);
  return result;
}

std::string_view find_result_name(std::string_view name) {
  const std::span<const ScalarFunction> overloads = get_function_overloads(name);
  if (overloads.empty() || overloads[0].result_fields.size() != 1) return {};
  return overloads[0].result_fields[0].name;
}

size_t select_overload(std::string_view name, std::span<const std::vector<TypeId>> candidates,
                       std::span<const TypeId> argument_types) {
  std::vector<Candidate> same_arity;
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (candidates[index].size() == argument_types.size())
      same_arity.push_back({index, candidates[index]});
  }
  return select_candidate(name, std::move(same_arity), argument_types, false).index;
}

DataType select_common_type(std::span<const DataType> types, std::string_view construct) {
  TypeId common = kUnknown;
  for (const DataType& type : types) {
    if (type.id == kUnknown || type.id == common) continue;
    if (common != kUnknown && get_category(type.id) != get_category(common)) {
      throw SqlError(SqlState::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                     format_type_name(common), format_type_name(type.id));
    }
    if (!get_type_info(common).is_preferred && can_cast_implicitly(common, type.id) &&
        !can_cast_implicitly(type.id, common)) {
      common = type.id;
    }
  }
  if (common == kUnknown) return kText;
  for (const DataType& type : types) {
    if (type.id != common && type.id != kUnknown) common = remove_field_domains(common);
    if (!can_cast_implicitly(type.id, common)) {
      if (is_record_type(common) && !is_composite_type(common))
        throw SqlError(SqlState::kFeatureNotSupported,
                       "{} of records with different field types is not supported", construct);
      throw SqlError(SqlState::kCannotCoerce, "{} could not convert type {} to {}", construct,
                     format_type_name(type.id), format_type_name(common));
    }
  }
  if (is_defined_type(common) && find_named_type(common) == kNone &&
      !std::ranges::all_of(types,
                           [&](DataType type) { return have_same_field_names(type.id, common); })) {
    return remove_field_names(common);
  }
  DataType result = std::ranges::count(types, types[0]) == std::ssize(types) ? types[0] : common;
  for (const DataType& type : types) {
    result = inherit_collation(result, type);
    if (type.domain != result.domain) result.domain = kNone;
  }
  // An array of a domain is no domain. As it converts implicitly to and from the array of the base
  // type, the first of these types remains.
  const auto first = std::ranges::find(types, common, &DataType::id);
  if (result.domain != kNone || first == types.end()) return result;
  const TypeId array_domain = remove_outer_domain(*first).domain;
  return array_domain == kNone ? result : inherit_collation(resolve_domain(array_domain), result);
}

std::optional<DataType> find_common_type(std::span<const DataType> types) {
  try {
    return select_common_type(types, "");
  } catch (const SqlError&) {
    return std::nullopt;
  }
}

}  // namespace tessera
