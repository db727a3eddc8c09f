#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "sql/functions/function.h"

// How the files of this directory define built-in functions.
namespace tessera {

// Passes a named function where RegistryBuilder expects a lambda.
template <auto kPointer>
inline constexpr std::integral_constant<decltype(kPointer), kPointer> kFunction;

namespace detail {

template <typename Parameter>
Parameter unwrap_argument(std::span<const Value> arguments, size_t index,
                          FunctionContext& context) {
  using Type = std::remove_cvref_t<Parameter>;
  if constexpr (std::is_base_of_v<FormatContext, Type>) {
    return context;
  } else if constexpr (std::is_same_v<Type, std::span<const Value>>) {
    return arguments.subspan(index);
  } else if constexpr (std::is_same_v<Type, int64_t>) {
    return arguments[index].get_integer();
  } else if constexpr (std::is_same_v<Type, double>) {
    return arguments[index].get_float();
  } else if constexpr (std::is_same_v<Type, bool>) {
    return arguments[index].get_bool();
  } else if constexpr (std::is_same_v<Type, std::string_view>) {
    return arguments[index].get_string();
  } else if constexpr (std::is_same_v<Type, Interval>) {
    return arguments[index].get_interval();
  } else {
    return arguments[index];
  }
}

template <typename Result>
Value wrap_result(Result result) {
  if constexpr (std::is_same_v<Result, Value>) {
    return result;
  } else if constexpr (std::is_same_v<Result, bool>) {
    return Value::from_bool(result);
  } else if constexpr (std::is_integral_v<Result>) {
    return Value::from_integer(static_cast<int64_t>(result));
  } else if constexpr (std::is_floating_point_v<Result>) {
    return Value::from_float(result);
  } else if constexpr (std::is_same_v<Result, Interval>) {
    return Value::from_interval(result);
  } else {
    return Value::from_string(result);
  }
}

template <typename Callable, typename Result, typename... Parameters, size_t... kIndexes>
ScalarImplementation adapt_callable(Result (*)(Parameters...), std::index_sequence<kIndexes...>) {
  return []([[maybe_unused]] std::span<const Value> arguments,
            [[maybe_unused]] FunctionContext& context) {
    constexpr auto kPointer = +Callable{};
    return wrap_result(kPointer(unwrap_argument<Parameters>(arguments, kIndexes, context)...));
  };
}

template <typename Callable, typename Result, typename... Parameters>
ScalarImplementation adapt_callable(Result (*pointer)(Parameters...)) {
  return adapt_callable<Callable>(pointer, std::index_sequence_for<Parameters...>());
}

}  // namespace detail

struct RegistryBuilder {
  // Adds a strict, immutable function, and returns it so that the caller can change that.
  // `callable` is a lambda without captures, or kFunction<...>. Its parameters are int64_t,
  // double, bool, string_view, Interval or const Value&, optionally followed by a span of the
  // remaining arguments and a reference to the context.
  template <typename Callable>
  ScalarFunction& add_function(std::string_view name, std::vector<TypeId> argument_types,
                               TypeId result_type, Callable callable) {
    return add_implementation(name, std::move(argument_types), result_type,
                              detail::adapt_callable<Callable>(+callable));
  }

  // The same for a function that reads the context.
  template <typename Callable>
  void add_stable_function(std::string_view name, std::vector<TypeId> argument_types,
                           TypeId result_type, Callable callable) {
    add_function(name, std::move(argument_types), result_type, callable).volatility =
        Volatility::kStable;
  }

  // A stable function that reads FormatContext::search_settings.
  template <typename Callable>
  void add_search_function(std::string_view name, std::vector<TypeId> argument_types,
                           TypeId result_type, Callable callable) {
    add_stable_function(name, std::move(argument_types), result_type, callable);
    functions.back().reads_search_settings = true;
  }

  // Like add_function, for a function that is also called with NULL arguments.
  template <typename Callable>
  ScalarFunction& add_lenient_function(std::string_view name, std::vector<TypeId> argument_types,
                                       TypeId result_type, Callable callable) {
    ScalarFunction& function = add_function(name, std::move(argument_types), result_type, callable);
    function.is_strict = false;
    return function;
  }

  // The same for a stable function with `reads_types`.
  template <typename Callable>
  ScalarFunction& add_typed_function(std::string_view name, std::vector<TypeId> argument_types,
                                     TypeId result_type, Callable callable) {
    ScalarFunction& function = add_function(name, std::move(argument_types), result_type, callable);
    function.reads_types = true;
    function.volatility = Volatility::kStable;
    return function;
  }

  // The same for a function with `returns_set`.
  template <typename Callable>
  ScalarFunction& add_set_function(std::string_view name, std::vector<TypeId> argument_types,
                                   TypeId result_type, Callable callable) {
    ScalarFunction& function = add_function(name, std::move(argument_types), result_type, callable);
    function.returns_set = true;
    return function;
  }

  // For a name of internal_functions.h.
  template <typename Callable>
  ScalarFunction& add_internal_function(std::string_view name, Callable callable) {
    return add_function(name, {}, TypeId::kUnknown, callable);
  }

  AggregateFunction& add_aggregate(std::string_view name, std::vector<TypeId> argument_types,
                                   TypeId result_type);
  ScalarFunction& add_implementation(std::string_view name, std::vector<TypeId> argument_types,
                                     TypeId result_type, ScalarImplementation implementation);
  // Gives every overload of `name` that has been added the second name `alias`.
  void add_alias(std::string_view alias, std::string_view name);

  std::vector<ScalarFunction> functions;
  std::vector<AggregateFunction> aggregates;
};

void register_aggregates(RegistryBuilder& builder);
void register_array_functions(RegistryBuilder& builder);
void register_array_subscripts(RegistryBuilder& builder);
void register_collecting_aggregates(RegistryBuilder& builder);
void register_comparison_operators(RegistryBuilder& builder);
void register_integer_functions(RegistryBuilder& builder);
void register_float_functions(RegistryBuilder& builder);
void register_json_access_functions(RegistryBuilder& builder);
void register_json_constructors(RegistryBuilder& builder);
void register_json_path_functions(RegistryBuilder& builder);
void register_jsonb_operators(RegistryBuilder& builder);
void register_numeric_functions(RegistryBuilder& builder);
void register_routine_runner(RegistryBuilder& builder);
void register_string_functions(RegistryBuilder& builder);
void register_pattern_functions(RegistryBuilder& builder);
void register_datetime_functions(RegistryBuilder& builder);
void register_datetime_field_functions(RegistryBuilder& builder);
void register_introspection_functions(RegistryBuilder& builder);
void register_binary_functions(RegistryBuilder& builder);
void register_cryptographic_functions(RegistryBuilder& builder);
void register_bucket_functions(RegistryBuilder& builder);
void register_calendar_functions(RegistryBuilder& builder);
void register_datetime_formatting(RegistryBuilder& builder);
void register_datetime_scanning(RegistryBuilder& builder);
void register_enum_functions(RegistryBuilder& builder);
void register_network_functions(RegistryBuilder& builder);
void register_range_functions(RegistryBuilder& builder);
void register_number_formatting(RegistryBuilder& builder);
void register_regression_aggregates(RegistryBuilder& builder);
void register_regular_expression_functions(RegistryBuilder& builder);
// Must follow the text operators, whose implementations it reuses.
void register_citext_functions(RegistryBuilder& builder);
void register_collation_functions(RegistryBuilder& builder);
void register_bit_functions(RegistryBuilder& builder);
void register_lsn_functions(RegistryBuilder& builder);
void register_row_address_functions(RegistryBuilder& builder);
void register_partition_functions(RegistryBuilder& builder);
void register_text_formatting(RegistryBuilder& builder);
void register_text_search_functions(RegistryBuilder& builder);
void register_trigram_functions(RegistryBuilder& builder);
void register_time_functions(RegistryBuilder& builder);
void register_hash_functions(RegistryBuilder& builder);
void register_system_functions(RegistryBuilder& builder);

}  // namespace tessera
