#include <array>
#include <cmath>

#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"

// corr, covar_* and regr_*, whose arguments are y and x.
namespace tessera {
namespace {

using enum TypeId;
using State = std::span<Value>;
using Values = std::span<const Value>;

constexpr size_t kStateSize = 6;

// The last three are the sums of the products of deviations from the means.
struct Moments {
  double count = 0;
  double x_sum = 0;
  double y_sum = 0;
  double xx = 0;
  double yy = 0;
  double xy = 0;
};

Moments load_moments(Values state) {
  std::array<double, kStateSize> numbers{};
  std::ranges::transform(state, numbers.begin(), &Value::get_float);
  return std::bit_cast<Moments>(numbers);
}

void merge_moments(State state, const Moments& other) {
  const Moments old = load_moments(state);
  Moments sum{old.count + other.count,
              add_floats<double>(old.x_sum, other.x_sum),
              add_floats<double>(old.y_sum, other.y_sum),
              old.xx + other.xx,
              old.yy + other.yy,
              old.xy + other.xy};
  if (old.count > 0 && other.count > 0) {
    const double x_deviation = other.x_sum * sum.count - sum.x_sum * other.count;
    const double y_deviation = other.y_sum * sum.count - sum.y_sum * other.count;
    const double scale = 1 / (sum.count * old.count * other.count);
    sum.xx += x_deviation * x_deviation * scale;
    sum.yy += y_deviation * y_deviation * scale;
    sum.xy += x_deviation * y_deviation * scale;
  }
  if (!std::isfinite(sum.x_sum)) sum.xx = sum.xy = NAN;
  if (!std::isfinite(sum.y_sum)) sum.yy = sum.xy = NAN;
  std::ranges::transform(std::bit_cast<std::array<double, kStateSize>>(sum), state.begin(),
                         Value::from_float);
}

Value divide_unless_zero(double dividend, double divisor) {
  return divisor == 0 ? Value() : Value::from_float(dividend / divisor);
}

void add_regression(RegistryBuilder& builder, std::string_view name, TypeId result_type,
                    Value (*finalize)(Values)) {
  AggregateFunction& aggregate = builder.add_aggregate(name, {kFloat8, kFloat8}, result_type);
  aggregate.initial_state.assign(kStateSize, Value::from_float(0));
  aggregate.state_types.assign(kStateSize, kFloat8);
  aggregate.accumulate = [](State state, Values input) {
    if (!input[0].is_null() && !input[1].is_null())
      merge_moments(state, {1, input[1].get_float(), input[0].get_float()});
  };
  aggregate.combine = [](State state, Values other) { merge_moments(state, load_moments(other)); };
  aggregate.finalize = finalize;
}

// `Formula` is a lambda without captures, which is called if there are rows.
template <typename Formula>
void add_statistic(RegistryBuilder& builder, std::string_view name, Formula /*formula*/) {
  add_regression(builder, name, kFloat8, [](Values state) {
    const Moments moments = load_moments(state);
    return moments.count == 0 ? Value() : Formula{}(moments);
  });
}

}  // namespace

void register_regression_aggregates(RegistryBuilder& builder) {
  add_regression(builder, "regr_count", kInt8, [](Values state) {
    return Value::from_integer(std::llrint(state[0].get_float()));
  });
  add_statistic(builder, "regr_sxx",
                [](const Moments& sums) { return Value::from_float(sums.xx); });
  add_statistic(builder, "regr_syy",
                [](const Moments& sums) { return Value::from_float(sums.yy); });
  add_statistic(builder, "regr_sxy",
                [](const Moments& sums) { return Value::from_float(sums.xy); });
  add_statistic(builder, "regr_avgx",
                [](const Moments& sums) { return Value::from_float(sums.x_sum / sums.count); });
  add_statistic(builder, "regr_avgy",
                [](const Moments& sums) { return Value::from_float(sums.y_sum / sums.count); });
  add_statistic(builder, "covar_pop",
                [](const Moments& sums) { return Value::from_float(sums.xy / sums.count); });
  add_statistic(builder, "covar_samp",
                [](const Moments& sums) { return divide_unless_zero(sums.xy, sums.count - 1); });
  add_statistic(builder, "regr_slope",
                [](const Moments& sums) { return divide_unless_zero(sums.xy, sums.xx); });
  add_statistic(builder, "corr", [](const Moments& sums) {
    return sums.xx == 0 || sums.yy == 0 ? Value()
                                        : Value::from_float(sums.xy / std::sqrt(sums.xx * sums.yy));
  });
  add_statistic(builder, "regr_r2", [](const Moments& sums) {
    return sums.xx == 0
               ? Value()
               : Value::from_float(sums.yy == 0 ? 1 : sums.xy * sums.xy / (sums.xx * sums.yy));
  });
  add_statistic(builder, "regr_intercept", [](const Moments& sums) {
    return sums.xx == 0
               ? Value()
               : Value::from_float((sums.y_sum - sums.x_sum * sums.xy / sums.xx) / sums.count);
  });
}

}  // namespace tessera
