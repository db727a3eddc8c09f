#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "types/data_type.h"
#include "types/defined_types.h"
#include "types/value.h"
#include "types/value_io.h"

namespace re2 {
class RE2;
}  // namespace re2

namespace tessera {

class EventLoop;
struct DatetimeTemplate;
struct JsonPath;
struct SearchCache;

// Everything that a function reads besides its arguments. The base has `time_zone` and
// `transaction_timestamp`. The fields before `compiled_patterns` are sent to workers.
struct FunctionContext : FormatContext {
  // A timestamptz: the value of statement_timestamp().
  int64_t statement_timestamp = 0;
  // The state of random() and gen_random_uuid(). Seed both words from the runtime, and give each
  // request to a worker its own seed, such as two results of generate_random_bits.
  uint64_t random_state[2] = {0, 0};
  // A cache, so that a regular expression is compiled once instead of once for each row.
  struct CompiledPattern {
    Value pattern;
    uint32_t flags = 0;
    std::shared_ptr<const re2::RE2> expression;
    // See pattern_alternatives.h.
    std::vector<std::shared_ptr<const re2::RE2>> variants;
  };
  std::vector<CompiledPattern> compiled_patterns = {};
  // The same for the last template and the last jsonpath.
  std::shared_ptr<const DatetimeTemplate> datetime_template = nullptr;
  std::pair<Value, std::shared_ptr<const JsonPath>> parsed_json_path = {};
  // See search/search_cache.h.
  std::shared_ptr<SearchCache> search_cache = nullptr;
  // The actual types of the current call, if its function has `reads_types`.
  std::span<const TypeId> argument_types = {};
  TypeId result_type = TypeId::kUnknown;
  // Has the clock of clock_timestamp(). Null while planning.
  const EventLoop* event_loop = nullptr;

  uint64_t generate_random_bits();
};

enum class Volatility : uint8_t {
  // The result depends on the arguments alone, so it can be computed when planning.
  kImmutable,
  // The result is constant within one statement.
  kStable,
  kVolatile,
};

enum class ComparisonKind : uint8_t {
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
};

// `order` is negative, zero or positive, like the result of compare_values.
constexpr bool test_comparison(ComparisonKind kind, int order) {
  switch (kind) {
    case ComparisonKind::kEqual:
      return order == 0;
    case ComparisonKind::kNotEqual:
      return order != 0;
    case ComparisonKind::kLess:
      return order < 0;
    case ComparisonKind::kLessOrEqual:
      return order <= 0;
    case ComparisonKind::kGreater:
      return order > 0;
    case ComparisonKind::kGreaterOrEqual:
      return order >= 0;
  }
  return false;
}

// Throws SqlError. The arguments have the function's `argument_types`.
using ScalarImplementation = Value (*)(std::span<const Value> arguments, FunctionContext& context);

// What overload resolution needs to know about a function, operator or aggregate.
struct FunctionSignature {
  // A function's name, or an operator's symbol as the grammar gives it ("<>", "~~" for LIKE).
  std::string name;
  std::vector<TypeId> argument_types;
  TypeId result_type = TypeId::kUnknown;
  // The last argument type can be repeated.
  bool is_variadic = false;
  // Empty, or one name for each argument. A built-in function with names has no overloads.
  std::vector<std::string> argument_names;
  // The values of the last arguments if a call omits them. A plan always passes all arguments.
  Row default_arguments;
  // The names and types of the OUT parameters, if any. With several, `result_type` is kRecord.
  std::vector<RecordField> result_fields;
  // The function compares values of its first argument's type, so json is not allowed.
  bool compares_arguments = false;
  // The stable identity in serialized plans, such as "+(int4,int4)".
  std::string signature;

  void set_parameters(std::vector<std::string> names, Row defaults) {
    argument_names = std::move(names);
    default_arguments = std::move(defaults);
  }
};

// A scalar function or operator. Instances are immutable and live as long as the process.
struct ScalarFunction : FunctionSignature {
  ScalarImplementation implementation = nullptr;
  // If an argument is NULL, the result is NULL and the caller must not call `implementation`.
  bool is_strict = true;
  Volatility volatility = Volatility::kImmutable;
  // The implementation uses the context's `argument_types`, so kAny arguments are not converted to
  // strings.
  bool reads_types = false;
  // The implementation returns an array of the results, or NULL for none.
  bool returns_set = false;
  // The size of the arguments does not bound its time.
  bool can_be_long = false;
  // Input functions produce the result, so the binder tests the constraints of its type.
  bool parses_result = false;
  // The result depends on FormatContext::search_settings.
  bool reads_search_settings = false;
  // Set if this operator tests compare_values(left, right), which is also the order of the key
  // encoding. The two argument types are then the same, or both are integer types.
  std::optional<ComparisonKind> comparison;
};

// All input of one group, in order.
struct CollectedRows {
  // Each row starts with the aggregated arguments.
  std::span<const std::span<const Value>> rows;
  std::span<const RecordField> fields;
  // The arguments before WITHIN GROUP.
  std::span<const Value> direct_arguments;
};

using RowsFinalizer = Value (*)(const CollectedRows& input, FunctionContext& context);

// The state of one group is `initial_state.size()` Values, in storage that the caller owns. A
// partial aggregate sends those Values as columns, and the receiver merges them with `combine`.
// Instances are immutable and live as long as the process.
struct AggregateFunction : FunctionSignature {
  Row initial_state;
  // The types of the state's Values, any of which can be NULL.
  std::vector<TypeId> state_types;
  // Adds one input row. It ignores NULL inputs itself, so call it for every row.
  void (*accumulate)(std::span<Value> state, std::span<const Value> arguments) = nullptr;
  void (*combine)(std::span<Value> state, std::span<const Value> other_state) = nullptr;
  Value (*finalize)(std::span<const Value> state) = nullptr;
  // If set, the aggregate has no state and occurs in plans only as an argument of kRunAggregate.
  RowsFinalizer finalize_rows = nullptr;
  // Its last argument is the ORDER BY expression of WITHIN GROUP.
  bool is_ordered_set = false;
  // The result shows the order of the input, which DISTINCT therefore sorts.
  bool depends_on_order = false;
};

}  // namespace tessera
