#include "sql/functions/json_access.h"
#include "sql/functions/json_path_evaluator.h"
#include "sql/functions/registry_builder.h"
#include "sql/functions/regular_expression.h"
#include "types/array.h"
#include "types/json_text.h"

// jsonb_path_*, @? and @@. The arguments are the document, the path and, except for the operators,
// the variables and `silent`.
namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

const Value& get_empty_object() {
  static const Value object = parse_jsonb_text("{}");
  return object;
}

// A valid pattern that is not supported fails only when it is used.
void validate_pattern(const Value& pattern) {
  try {
    FunctionContext context;
    compile_pattern(pattern, 0, "", context);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kFeatureNotSupported) throw;
  }
}

[[gnu::constructor]] void install_pattern_validator() {
  set_json_path_pattern_validator(validate_pattern);
}

bool is_silent(Values arguments) { return arguments.size() == 2 || arguments[3].get_bool(); }

// Returns false if an error was suppressed. Without `needs_all_items`, lax mode stops at the first.
bool run_path(Values arguments, FunctionContext& context, bool needs_all_items,
              absl::FunctionRef<void(JsonbView)> add_item) {
  const JsonbView variables(arguments.size() == 2 ? get_empty_object() : arguments[2]);
  if (variables.get_type() != JsonType::kObject)
    throw_invalid_json_argument("\"vars\" argument is not an object");
  auto& [cached_text, path] = context.parsed_json_path;
  if (cached_text != arguments[1]) {
    path = std::make_shared<const JsonPath>(parse_json_path(arguments[1].get_string()));
    cached_text = arguments[1];
  }
  try {
    evaluate_json_path(*path, JsonbView(arguments[0]), variables, context, !needs_all_items,
                       [&](JsonbView item) {
                         add_item(item);
                         return needs_all_items || path->is_strict;
                       });
    return true;
  } catch (const JsonPathError& error) {
    if (!is_silent(arguments)) throw SqlError(error);
    return false;
  }
}

Value test_existence(Values arguments, FunctionContext& context) {
  bool exists = false;
  return run_path(arguments, context, false, [&](JsonbView) { exists = true; })
             ? Value::from_bool(exists)
             : Value();
}

Value list_items(Values arguments, FunctionContext& context) {
  ArrayBuilder items;
  run_path(arguments, context, true,
           [&](JsonbView item) { items.append_element(item.to_value()); });
  return items.build_array();
}

Value test_match(Values arguments, FunctionContext& context) {
  const Row items = ArrayView(list_items(arguments, context)).list_elements();
  const JsonType type = items.size() == 1 ? JsonbView(items[0]).get_type() : JsonType::kArray;
  if (type == JsonType::kBool) return Value::from_bool(JsonbView(items[0]).get_bool());
  if (type == JsonType::kNull || is_silent(arguments)) return {};
  throw SqlError(SqlState::kSingletonJsonItemRequired, "single boolean result is expected");
}

Value build_item_array(Values arguments, FunctionContext& context) {
  JsonbBuilder builder;
  builder.begin_container(JsonType::kArray);
  run_path(arguments, context, true, [&](JsonbView item) { builder.add_document(item); });
  builder.end_container();
  return builder.build_document();
}

Value find_first_item(Values arguments, FunctionContext& context) {
  Value first;
  run_path(arguments, context, true, [&](JsonbView item) {
    if (first.is_null()) first = item.to_value();
  });
  return first;
}

}  // namespace

void register_json_path_functions(RegistryBuilder& builder) {
  const auto add_function = [&](std::string_view name, TypeId result_type,
                                ScalarImplementation implementation) -> ScalarFunction& {
    ScalarFunction& function = builder.add_implementation(name, {kJsonb, kJsonPath, kJsonb, kBool},
                                                          result_type, implementation);
    function.set_parameters({"target", "path", "vars", "silent"},
                            {get_empty_object(), Value::from_bool(false)});
    return function;
  };
  add_function("jsonb_path_exists", kBool, test_existence);
  add_function("jsonb_path_match", kBool, test_match);
  add_function("jsonb_path_query", kJsonb, list_items).returns_set = true;
  add_function("jsonb_path_query_array", kJsonb, build_item_array);
  add_function("jsonb_path_query_first", kJsonb, find_first_item);
  builder.add_implementation("@?", {kJsonb, kJsonPath}, kBool, test_existence);
  builder.add_implementation("@@", {kJsonb, kJsonPath}, kBool, test_match);
}

}  // namespace tessera
