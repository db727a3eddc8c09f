#include <algorithm>
#include <cmath>

#include "common/sql_error.h"
#include "sql/functions/array_functions.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/functions/registry_builder.h"
#include "types/byte_order.h"
#include "types/comparison.h"
#include "types/interval.h"
#include "types/key_codec.h"

// array_agg, and the aggregates that are computed from its result.
namespace tessera {
namespace {

using enum TypeId;
using State = std::span<Value>;
using Values = std::span<const Value>;

// The state is the encoded elements and their number.
void append_encoded_elements(State state, std::string_view elements, int64_t element_count) {
  check_value_size(state[0].get_string().size() + elements.size());
  state[0].append_string(elements);
  state[1] = Value::from_integer(state[1].get_integer() + element_count);
}

Value finalize_elements(Values state) {
  if (state[1].get_integer() == 0) return {};
  return make_array_from_encoded_elements(state[0].get_string(),
                                          {{static_cast<int32_t>(state[1].get_integer())}});
}

Value finalize_arrays(Values state) {
  if (state[1].get_integer() == 0) return {};
  const Row arrays = ArrayView(finalize_elements(state)).list_elements();
  if (!arrays[0].is_null() && ArrayView(arrays[0]).get_size() == 0) {
    throw SqlError(SqlState::kArraySubscriptError, "cannot accumulate empty arrays");
  }
  if (std::ranges::any_of(arrays, &Value::is_null)) {
    throw SqlError(SqlState::kNullValueNotAllowed, "cannot accumulate null arrays");
  }
  return stack_arrays(arrays);
}

void add_array_aggregate(RegistryBuilder& builder, TypeId argument_type,
                         Value (*finalize)(Values)) {
  AggregateFunction& aggregate = builder.add_aggregate("array_agg", {argument_type}, kAnyArray);
  aggregate.initial_state = {Value::from_string(""), Value::from_integer(0)};
  aggregate.state_types = {kBytea, kInt8};
  aggregate.accumulate = [](State state, Values input) {
    std::string element;
    encode_value(input[0], element);
    append_encoded_elements(state, element, 1);
  };
  aggregate.combine = [](State state, Values other) {
    append_encoded_elements(state, other[0].get_string(), other[1].get_integer());
  };
  aggregate.finalize = finalize;
  aggregate.depends_on_order = true;
}

bool is_descending(const Value& sort_key) { return (sort_key.get_integer() & 2) != 0; }
bool is_nulls_first(const Value& sort_key) { return (sort_key.get_integer() & 1) != 0; }
const Value& get_key_field(Values row, const Value& sort_key) {
  return row[sort_key.get_integer() >> 2];
}

// Returns a number whose order agrees with that of the rows wherever two numbers differ.
uint64_t compute_key_prefix(Values row, const Value& sort_key, std::string& buffer) {
  const Value& field = get_key_field(row, sort_key);
  if (field.is_null()) return is_nulls_first(sort_key) ? 0 : UINT64_MAX;
  buffer.clear();
  append_key_value(field, buffer, is_descending(sort_key));
  buffer.resize(sizeof(uint64_t));
  return read_big_endian(buffer);
}

// Rows with equal keys stay in the order of their addresses.
void sort_rows(std::vector<Values>& rows, const Row& sort_keys) {
  if (sort_keys.empty()) return;
  std::vector<std::pair<uint64_t, Values>> entries;
  entries.reserve(rows.size());
  std::string buffer;
  for (const Values row : rows)
    entries.emplace_back(compute_key_prefix(row, sort_keys[0], buffer), row);
  std::ranges::sort(entries, [&](const auto& left, const auto& right) {
    if (left.first != right.first) return left.first < right.first;
    for (const Value& key : sort_keys) {
      const Value& left_field = get_key_field(left.second, key);
      const Value& right_field = get_key_field(right.second, key);
      const int order = compare_values(left_field, right_field);
      if (order == 0) continue;
      return (order > 0) == (left_field.is_null() || right_field.is_null() ? is_nulls_first(key)
                                                                           : is_descending(key));
    }
    return left.second.data() < right.second.data();
  });
  std::ranges::transform(entries, rows.begin(), [](const auto& entry) { return entry.second; });
}

Value run_aggregate(const Value& records, std::string_view signature, const Value& sort_keys,
                    Values direct_arguments, FunctionContext& context) {
  const AggregateFunction& aggregate = *find_aggregate_by_signature(signature);
  const std::span<const RecordField> fields =
      get_record_fields(get_element_type(context.argument_types[0]));
  Row values;
  std::vector<Values> rows;
  if (!records.is_null()) {
    const ArrayView view(records);
    values.reserve(view.get_size() * fields.size());
    rows.reserve(view.get_size());
    for (const Value& record : view) {
      for (const Value& field : ArrayView(record)) values.push_back(field);
      rows.push_back(Values(values).last(fields.size()));
    }
  }
  sort_rows(rows, ArrayView(sort_keys).list_elements());
  if (aggregate.finalize_rows != nullptr) {
    return aggregate.finalize_rows({rows, fields, direct_arguments}, context);
  }
  Row state = aggregate.initial_state;
  for (const Values row : rows)
    aggregate.accumulate(state, row.first(aggregate.argument_types.size()));
  return aggregate.finalize(state);
}

Row list_non_null_values(const CollectedRows& input) {
  Row values;
  values.reserve(input.rows.size());
  for (const Values row : input.rows) {
    if (!row[0].is_null()) values.push_back(row[0]);
  }
  return values;
}

Value select_discrete_percentile(const Row& values, double fraction) {
  const auto number = static_cast<size_t>(std::ceil(fraction * static_cast<double>(values.size())));
  return values[std::max<size_t>(number, 1) - 1];
}

Value interpolate_percentile(const Row& values, double fraction) {
  const double position = fraction * static_cast<double>(values.size() - 1);
  const Value& lower = values[static_cast<size_t>(std::floor(position))];
  const Value& upper = values[static_cast<size_t>(std::ceil(position))];
  const double weight = position - std::floor(position);
  if (&lower == &upper) return lower;
  if (lower.get_kind() == ValueKind::kFloat) {
    return Value::from_float(lower.get_float() + weight * (upper.get_float() - lower.get_float()));
  }
  return Value::from_interval(add_intervals(
      multiply_interval(subtract_intervals(upper.get_interval(), lower.get_interval()), weight),
      lower.get_interval()));
}

template <Value (*kCompute)(const Row&, double)>
Value compute_percentiles(const CollectedRows& input, FunctionContext& /*context*/) {
  const Row values = list_non_null_values(input);
  const auto compute_percentile = [&](const Value& fraction) -> Value {
    if (fraction.is_null()) return {};
    if (!(fraction.get_float() >= 0 && fraction.get_float() <= 1)) {
      throw SqlError(SqlState::kNumericValueOutOfRange,
                     "percentile value {} is not between 0 and 1", fraction.get_float());
    }
    return values.empty() ? Value() : kCompute(values, fraction.get_float());
  };
  const Value& fractions = input.direct_arguments[0];
  if (fractions.get_kind() != ValueKind::kArray) return compute_percentile(fractions);
  return values.empty() ? Value() : transform_array(fractions, compute_percentile);
}

Value compute_mode(const CollectedRows& input, FunctionContext& /*context*/) {
  const Row values = list_non_null_values(input);
  Value mode;
  size_t longest_run = 0;
  for (size_t start = 0, end = 0; start < values.size(); start = end) {
    while (end < values.size() && are_values_equal(values[start], values[end])) ++end;
    if (end - start <= longest_run) continue;
    longest_run = end - start;
    mode = values[start];
  }
  return mode;
}

void add_ordered_set_aggregate(RegistryBuilder& builder, std::string_view name,
                               std::vector<TypeId> argument_types, TypeId result_type,
                               RowsFinalizer finalize_rows) {
  AggregateFunction& aggregate =
      builder.add_aggregate(name, std::move(argument_types), result_type);
  aggregate.finalize_rows = finalize_rows;
  aggregate.is_ordered_set = true;
}

}  // namespace

void register_collecting_aggregates(RegistryBuilder& builder) {
  add_array_aggregate(builder, kAnyNonArray, finalize_elements);
  add_array_aggregate(builder, kAnyArray, finalize_arrays);
  ScalarFunction& runner =
      builder.add_internal_function(kRunAggregate, [](Values arguments, FunctionContext& context) {
        return run_aggregate(arguments[0], arguments[1].get_string(), arguments[2],
                             arguments.subspan(3), context);
      });
  runner.is_strict = false;
  runner.reads_types = true;

  add_ordered_set_aggregate(builder, "mode", {kAnyElement}, kAnyElement, compute_mode);
  constexpr auto kDiscrete = compute_percentiles<select_discrete_percentile>;
  add_ordered_set_aggregate(builder, "percentile_disc", {kFloat8, kAnyElement}, kAnyElement,
                            kDiscrete);
  add_ordered_set_aggregate(builder, "percentile_disc", {kFloat8Array, kAnyElement}, kAnyArray,
                            kDiscrete);
  for (const TypeId type : {kFloat8, kInterval}) {
    constexpr auto kContinuous = compute_percentiles<interpolate_percentile>;
    add_ordered_set_aggregate(builder, "percentile_cont", {kFloat8, type}, type, kContinuous);
    add_ordered_set_aggregate(builder, "percentile_cont", {kFloat8Array, type},
                              get_array_type(type), kContinuous);
  }
}

}  // namespace tessera
