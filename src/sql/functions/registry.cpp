#include "sql/functions/registry.h"

#include <algorithm>

#include "common/check.h"
#include "sql/functions/registry_builder.h"

namespace tessera {
namespace {

std::string make_signature(const FunctionSignature& function) {
  std::string signature = function.name + '(';
  for (const TypeId type : function.argument_types) {
    if (!signature.ends_with('(')) signature += ',';
    signature += get_type_info(type).name;
  }
  return signature + (function.is_variadic ? "...)" : ")");
}

// A signature starts with the name and a parenthesis, so overloads become adjacent.
template <typename Function>
void sort_by_signature(std::vector<Function>& functions) {
  for (Function& function : functions) function.signature = make_signature(function);
  std::ranges::sort(functions, {}, &Function::signature);
  const auto duplicate = std::ranges::adjacent_find(functions, {}, &Function::signature);
  TESSERA_CHECK(duplicate == functions.end(), "duplicate function {}", duplicate->signature);
}

const RegistryBuilder& get_registry() {
  static const RegistryBuilder registry = [] {
    RegistryBuilder builder;
    register_aggregates(builder);
    register_array_functions(builder);
    register_array_subscripts(builder);
    register_collecting_aggregates(builder);
    register_comparison_operators(builder);
    register_routine_runner(builder);
    register_integer_functions(builder);
    register_float_functions(builder);
    register_json_access_functions(builder);
    register_json_constructors(builder);
    register_json_path_functions(builder);
    register_jsonb_operators(builder);
    register_numeric_functions(builder);
    register_string_functions(builder);
    register_pattern_functions(builder);
    register_datetime_functions(builder);
    register_datetime_field_functions(builder);
    register_binary_functions(builder);
    register_cryptographic_functions(builder);
    register_bucket_functions(builder);
    register_calendar_functions(builder);
    register_datetime_formatting(builder);
    register_datetime_scanning(builder);
    register_enum_functions(builder);
    register_network_functions(builder);
    register_range_functions(builder);
    register_number_formatting(builder);
    register_regression_aggregates(builder);
    register_regular_expression_functions(builder);
    register_citext_functions(builder);
    register_text_formatting(builder);
    register_text_search_functions(builder);
    register_trigram_functions(builder);
    register_time_functions(builder);
    register_hash_functions(builder);
    register_system_functions(builder);
    register_introspection_functions(builder);
    register_bit_functions(builder);
    register_lsn_functions(builder);
    register_row_address_functions(builder);
    register_partition_functions(builder);
    register_collation_functions(builder);
    builder.add_alias("@", "abs");
    builder.add_alias("^", "power");
    builder.add_alias("pow", "power");
    builder.add_alias("ceiling", "ceil");
    sort_by_signature(builder.functions);
    sort_by_signature(builder.aggregates);
    return builder;
  }();
  return registry;
}

template <typename Function>
auto find_lower_bound(const std::vector<Function>& functions, std::string_view signature) {
  return std::ranges::lower_bound(functions, signature, std::less(), &Function::signature);
}

template <typename Function>
const Function* find_by_signature(const std::vector<Function>& functions,
                                  std::string_view signature) {
  const auto function = find_lower_bound(functions, signature);
  return function != functions.end() && function->signature == signature ? &*function : nullptr;
}

template <typename Function>
std::span<const Function> get_overloads(const std::vector<Function>& functions,
                                        std::string_view name) {
  const auto first = find_lower_bound(functions, std::string(name) + '(');
  auto last = first;
  while (last != functions.end() && last->name == name) ++last;
  return {first, last};
}

}  // namespace

ScalarFunction& RegistryBuilder::add_implementation(std::string_view name,
                                                    std::vector<TypeId> argument_types,
                                                    TypeId result_type,
                                                    ScalarImplementation implementation) {
  ScalarFunction& function = functions.emplace_back();
  function.name = name;
  function.argument_types = std::move(argument_types);
  function.result_type = result_type;
  function.implementation = implementation;
  return function;
}

AggregateFunction& RegistryBuilder::add_aggregate(std::string_view name,
                                                  std::vector<TypeId> argument_types,
                                                  TypeId result_type) {
  AggregateFunction& aggregate = aggregates.emplace_back();
  aggregate.name = name;
  aggregate.argument_types = std::move(argument_types);
  aggregate.result_type = result_type;
  return aggregate;
}

void RegistryBuilder::add_alias(std::string_view alias, std::string_view name) {
  for (size_t index = functions.size(); index-- > 0;) {
    if (functions[index].name == name) functions.emplace_back(functions[index]).name = alias;
  }
}

std::span<const ScalarFunction> get_all_functions() { return get_registry().functions; }

std::span<const AggregateFunction> get_all_aggregates() { return get_registry().aggregates; }

const ScalarFunction* find_function_by_signature(std::string_view signature) {
  return find_by_signature(get_registry().functions, signature);
}

const AggregateFunction* find_aggregate_by_signature(std::string_view signature) {
  return find_by_signature(get_registry().aggregates, signature);
}

std::span<const ScalarFunction> get_function_overloads(std::string_view name) {
  return get_overloads(get_registry().functions, name);
}

std::span<const AggregateFunction> get_aggregate_overloads(std::string_view name) {
  return get_overloads(get_registry().aggregates, name);
}

}  // namespace tessera
