#include "sql/functions/bit_functions.h"
#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "types/comparison.h"
#include "types/interval.h"
#include "types/numeric.h"
#include "types/unbounded_numeric.h"

namespace tessera {
namespace {

using enum TypeId;
using State = std::span<Value>;
using Values = std::span<const Value>;

// Each struct below defines the state of a family of aggregates. Its `accumulate` is not called
// for a NULL first argument.

void add_to_count(Value& count, int64_t increment) {
  count = Value::from_integer(count.get_integer() + increment);
}

Value get_first_value(Values state) { return state[0]; }

// State: the count.
struct Count {
  static Row make_state() { return {Value::from_integer(0)}; }
  static void accumulate(State state, Values) { add_to_count(state[0], 1); }
  static void combine(State state, Values other) { add_to_count(state[0], other[0].get_integer()); }
};

// State: the inputs reduced with `kReduce`, or NULL.
template <Value (*kReduce)(const Value&, const Value&)>
struct Reduction {
  static Row make_state() { return {Value()}; }
  static void accumulate(State state, Values input) {
    state[0] = state[0].is_null() ? input[0] : kReduce(state[0], input[0]);
  }
  static void combine(State state, Values other) {
    if (!other[0].is_null()) accumulate(state, other);
  }
};

// State: the sum or NULL, and the count.
template <Value (*kAdd)(const Value&, const Value&)>
struct SumAndCount {
  static Row make_state() { return {Value(), Value::from_integer(0)}; }
  static void accumulate(State state, Values input) {
    Reduction<kAdd>::accumulate(state, input);
    add_to_count(state[1], 1);
  }
  static void combine(State state, Values other) {
    Reduction<kAdd>::combine(state, other);
    add_to_count(state[1], other[1].get_integer());
  }
};

// State: the high and low words of a 128-bit sum, and the count.
struct IntegerSum {
  static Row make_state() { return Row(3, Value::from_integer(0)); }
  static Int128 get_sum(Values state) {
    return Int128{state[0].get_integer()} << 64 | static_cast<uint64_t>(state[1].get_integer());
  }
  static void add_sum(State state, Int128 addend, int64_t count) {
    const Int128 sum = get_sum(state) + addend;
    state[0] = Value::from_integer(static_cast<int64_t>(sum >> 64));
    state[1] = Value::from_integer(static_cast<int64_t>(sum));
    add_to_count(state[2], count);
  }
  static void accumulate(State state, Values input) { add_sum(state, input[0].get_integer(), 1); }
  static void combine(State state, Values other) {
    add_sum(state, get_sum(other), other[2].get_integer());
  }

  template <TypeId kResultType>
  static Value finalize_sum(Values state) {
    if (state[2].get_integer() == 0) return {};
    return kResultType == kNumeric
               ? make_numeric(get_sum(state), 0)
               : Value::from_integer(check_integer_range(get_sum(state), kInt8));
  }
  static Value finalize_average(Values state) {
    if (state[2].get_integer() == 0) return {};
    return divide_numerics(make_numeric(get_sum(state), 0),
                           Value::from_numeric(state[2].get_integer()));
  }
};

// State: the count, the sum and the sum of squares, as numerics.
struct ExactMoments {
  static Row make_state() { return Row(3, Value::from_numeric(0)); }
  static void accumulate(State state, Values input) {
    const Value number = input[0].get_kind() == ValueKind::kInteger
                             ? Value::from_numeric(input[0].get_integer())
                             : input[0];
    const Value moments[] = {Value::from_numeric(1), number,
                             multiply_unbounded_numerics(number, number)};
    combine(state, moments);
  }
  static void combine(State state, Values other) {
    for (size_t index = 0; index < 3; ++index)
      state[index] = add_unbounded_numerics(state[index], other[index]);
  }

  template <bool kIsSample, bool kIsDeviation>
  static Value finalize_variance(Values state) {
    const Value& count = state[0];
    if (count.get_integer() <= kIsSample) return {};
    if (!is_finite_numeric(state[2])) return make_nan_numeric();
    const Value numerator = add_unbounded_numerics(
        multiply_unbounded_numerics(count, state[2]),
        multiply_unbounded_numerics(multiply_unbounded_numerics(state[1], Value::from_numeric(-1)),
                                    state[1]));
    if (get_numeric_sign(numerator) <= 0) return Value::from_numeric(0);
    const Value variance = divide_numerics(
        numerator, multiply_numerics(count, Value::from_numeric(count.get_integer() - kIsSample)));
    return kIsDeviation
               ? compute_numeric_square_root_at_scale(variance, variance.get_numeric_scale())
               : variance;
  }
};

// State: the count, the sum, and the sum of squared deviations from the mean. The update
// formulas are those of Youngs and Cramer, which avoid the cancellation in a sum of squares.
struct FloatMoments {
  static Row make_state() { return Row(3, Value::from_float(0)); }
  static void accumulate(State state, Values input) {
    const double number = input[0].get_float();
    const double count = state[0].get_float() + 1;
    const double sum = add_floats<double>(state[1].get_float(), number);
    const double deviation = number * count - sum;
    double squares = state[2].get_float();
    if (count > 1) squares += deviation * deviation / (count * (count - 1));
    set_moments(state, count, sum, squares);
  }
  static void combine(State state, Values other) {
    const double count = state[0].get_float();
    const double other_count = other[0].get_float();
    double squares = state[2].get_float() + other[2].get_float();
    if (count > 0 && other_count > 0) {
      const double distance = state[1].get_float() / count - other[1].get_float() / other_count;
      squares += count * other_count * distance * distance / (count + other_count);
    }
    set_moments(state, count + other_count,
                add_floats<double>(state[1].get_float(), other[1].get_float()), squares);
  }
  static void set_moments(State state, double count, double sum, double squares) {
    state[0] = Value::from_float(count);
    state[1] = Value::from_float(sum);
    state[2] =
        Value::from_float(std::isfinite(sum) ? check_float_range(squares, false, true) : NAN);
  }

  static Value finalize_average(Values state) {
    const double count = state[0].get_float();
    return count == 0 ? Value() : Value::from_float(state[1].get_float() / count);
  }
  template <bool kIsSample, bool kIsDeviation>
  static Value finalize_variance(Values state) {
    const double divisor = state[0].get_float() - kIsSample;
    if (divisor <= 0) return {};
    const double variance = state[2].get_float() / divisor;
    return Value::from_float(kIsDeviation ? std::sqrt(variance) : variance);
  }
};

// State: the result so far or NULL, and the delimiter of its first element, which is needed only
// if this state is appended to another. So a state has the form of an input row.
struct StringConcatenation {
  static Row make_state() { return Row(2); }
  static void accumulate(State state, Values input) {
    if (state[0].is_null()) {
      state[0] = input[0];
      state[1] = input[1];
      return;
    }
    const std::string_view delimiter = input[1].is_null() ? "" : input[1].get_string();
    check_value_size(state[0].get_string().size() + delimiter.size() +
                     input[0].get_string().size());
    state[0].append_string(delimiter);
    state[0].append_string(input[0].get_string());
  }
  static void combine(State state, Values other) {
    if (!other[0].is_null()) accumulate(state, other);
  }
};

// Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the later one, except for char(n).
template <typename Order>
Value select_extreme(const Value& current, const Value& input) {
  const int order = compare_values(current, input);
  const bool keeps_current =
      order == 0 ? current.get_kind() == ValueKind::kPaddedString : Order()(order, 0);
  return keeps_current ? current : input;
}

template <typename Operation>
Value reduce_bits(const Value& left, const Value& right) {
  return Value::from_integer(Operation()(left.get_integer(), right.get_integer()));
}

template <typename Float>
Value add_float_values(const Value& left, const Value& right) {
  return Value::from_float(add_floats<Float>(left.get_float(), right.get_float()));
}

Value add_interval_values(const Value& left, const Value& right) {
  return Value::from_interval(add_intervals(left.get_interval(), right.get_interval()));
}

Value finalize_numeric_average(Values state) {
  if (state[0].is_null()) return {};
  return divide_numerics(state[0], Value::from_numeric(state[1].get_integer()));
}

Value finalize_interval_average(Values state) {
  if (state[0].is_null()) return {};
  return Value::from_interval(
      divide_interval(state[0].get_interval(), static_cast<double>(state[1].get_integer())));
}

template <typename Family>
void add_aggregate(RegistryBuilder& builder, std::string_view name,
                   std::vector<TypeId> argument_types, TypeId result_type,
                   std::vector<TypeId> state_types, Value (*finalize)(Values) = get_first_value) {
  AggregateFunction& aggregate =
      builder.add_aggregate(name, std::move(argument_types), result_type);
  aggregate.initial_state = Family::make_state();
  aggregate.state_types = std::move(state_types);
  aggregate.accumulate = [](State state, Values input) {
    if (input.empty() || !input[0].is_null()) Family::accumulate(state, input);
  };
  aggregate.combine = Family::combine;
  aggregate.finalize = finalize;
}

template <Value (*kReduce)(const Value&, const Value&)>
void add_reduction(RegistryBuilder& builder, std::string_view name, TypeId type) {
  add_aggregate<Reduction<kReduce>>(builder, name, {type}, type, {type});
}

template <typename Moments>
void add_variances(RegistryBuilder& builder, TypeId type, TypeId result_type) {
  const auto add_variant = [&](std::string_view name, Value (*finalize)(Values)) {
    add_aggregate<Moments>(builder, name, {type}, result_type, std::vector(3, result_type),
                           finalize);
  };
  add_variant("variance", Moments::template finalize_variance<true, false>);
  add_variant("var_samp", Moments::template finalize_variance<true, false>);
  add_variant("var_pop", Moments::template finalize_variance<false, false>);
  add_variant("stddev", Moments::template finalize_variance<true, true>);
  add_variant("stddev_samp", Moments::template finalize_variance<true, true>);
  add_variant("stddev_pop", Moments::template finalize_variance<false, true>);
}

void add_sums_and_averages(RegistryBuilder& builder) {
  const std::vector<TypeId> integer_state(3, kInt8);
  for (const TypeId type : {kInt2, kInt4}) {
    add_aggregate<IntegerSum>(builder, "sum", {type}, kInt8, integer_state,
                              IntegerSum::finalize_sum<kInt8>);
  }
  add_aggregate<IntegerSum>(builder, "sum", {kInt8}, kNumeric, integer_state,
                            IntegerSum::finalize_sum<kNumeric>);
  add_reduction<add_numerics>(builder, "sum", kNumeric);
  add_reduction<add_float_values<float>>(builder, "sum", kFloat4);
  add_reduction<add_float_values<double>>(builder, "sum", kFloat8);
  add_reduction<add_interval_values>(builder, "sum", kInterval);

  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    add_aggregate<IntegerSum>(builder, "avg", {type}, kNumeric, integer_state,
                              IntegerSum::finalize_average);
  }
  for (const TypeId type : {kFloat4, kFloat8}) {
    add_aggregate<FloatMoments>(builder, "avg", {type}, kFloat8, std::vector(3, kFloat8),
                                FloatMoments::finalize_average);
  }
  add_aggregate<SumAndCount<add_numerics>>(builder, "avg", {kNumeric}, kNumeric, {kNumeric, kInt8},
                                           finalize_numeric_average);
  add_aggregate<SumAndCount<add_interval_values>>(builder, "avg", {kInterval}, kInterval,
                                                  {kInterval, kInt8}, finalize_interval_average);
}

}  // namespace

void register_aggregates(RegistryBuilder& builder) {
  add_aggregate<Count>(builder, "count", {}, kInt8, {kInt8});
  add_aggregate<Count>(builder, "count", {kAny}, kInt8, {kInt8});
  add_sums_and_averages(builder);
  for (const TypeId type :
       {kInt2, kInt4,      kInt8,        kNumeric,  kFloat4,   kFloat8, kText, kBpchar,
        kDate, kTimestamp, kTimestamptz, kInterval, kOid,      kXid8,   kTime, kTimetz,
        kInet, kTid,       kCitext,      kPgLsn,    kAnyArray, kAnyEnum}) {
    add_reduction<select_extreme<std::less<>>>(builder, "min", type);
    add_reduction<select_extreme<std::greater<>>>(builder, "max", type);
  }
  add_reduction<select_extreme<std::less<>>>(builder, "bool_and", kBool);
  add_reduction<select_extreme<std::less<>>>(builder, "every", kBool);
  add_reduction<select_extreme<std::greater<>>>(builder, "bool_or", kBool);
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    add_reduction<reduce_bits<std::bit_and<>>>(builder, "bit_and", type);
    add_reduction<reduce_bits<std::bit_or<>>>(builder, "bit_or", type);
    add_reduction<reduce_bits<std::bit_xor<>>>(builder, "bit_xor", type);
  }
  add_reduction<combine_bit_strings<std::bit_and<>>>(builder, "bit_and", kBit);
  add_reduction<combine_bit_strings<std::bit_or<>>>(builder, "bit_or", kBit);
  add_reduction<combine_bit_strings<std::bit_xor<>>>(builder, "bit_xor", kBit);
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric})
    add_variances<ExactMoments>(builder, type, kNumeric);
  for (const TypeId type : {kFloat4, kFloat8}) add_variances<FloatMoments>(builder, type, kFloat8);
  for (const TypeId type : {kText, kBytea}) {
    add_aggregate<StringConcatenation>(builder, "string_agg", {type, type}, type, {type, type});
    builder.aggregates.back().depends_on_order = true;
  }
}

}  // namespace tessera
