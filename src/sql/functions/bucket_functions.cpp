#include <algorithm>
#include <cmath>

#include "sql/functions/range_checks.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"
#include "types/comparison.h"
#include "types/numeric.h"

// width_bucket.
namespace tessera {
namespace {

using enum TypeId;

bool is_nan(const Value& number) {
  return number.get_kind() == ValueKind::kFloat ? std::isnan(number.get_float())
                                                : is_nan_numeric(number);
}

bool is_finite(const Value& number) {
  return number.get_kind() == ValueKind::kFloat ? std::isfinite(number.get_float())
                                                : is_finite_numeric(number);
}

int64_t find_equal_width_bucket(const Value& operand, const Value& start, const Value& end,
                                int64_t count) {
  const int direction = compare_values(end, start) > 0 ? 1 : -1;
  const char* problem = count <= 0 ? "count must be greater than zero"
                        : is_nan(operand) || !is_finite(start) || !is_finite(end)
                            ? "operand cannot be NaN, and bounds must be finite"
                        : are_values_equal(start, end) ? "lower bound cannot equal upper bound"
                                                       : nullptr;
  if (problem != nullptr)
    throw SqlError(SqlState::kInvalidArgumentForWidthBucketFunction, "{}", problem);
  if (compare_values(operand, start) * direction < 0) return 0;
  if (compare_values(operand, end) * direction >= 0) return check_integer_range(count + 1, kInt4);
  if (operand.get_kind() == ValueKind::kFloat) {
    const double index = static_cast<double>(count) * (operand.get_float() - start.get_float()) /
                         (end.get_float() - start.get_float());
    if (!(index < INT32_MAX)) throw_integer_overflow(kInt4);
    return static_cast<int64_t>(index + 1);
  }
  const Value index = compute_numeric_quotient(
      multiply_numerics(subtract_numerics(operand, start), Value::from_numeric(count)),
      subtract_numerics(end, start));
  return convert_numeric_to_exact_integer(index).value_or(0) + 1;
}

size_t find_threshold_bucket(const Value& operand, const Value& thresholds) {
  const ArrayView view(thresholds);
  if (view.get_shape().size() > 1)
    throw SqlError(SqlState::kArraySubscriptError, "thresholds must be one-dimensional array");
  const Row values = view.list_elements();
  if (std::ranges::any_of(values, &Value::is_null))
    throw SqlError(SqlState::kNullValueNotAllowed, "thresholds array must not contain NULLs");
  return std::ranges::partition_point(
             values,
             [&](const Value& threshold) { return compare_values(threshold, operand) <= 0; }) -
         values.begin();
}

}  // namespace

void register_bucket_functions(RegistryBuilder& builder) {
  for (const TypeId type : {kFloat8, kNumeric}) {
    builder.add_function("width_bucket", {type, type, type, kInt4}, kInt4,
                         kFunction<find_equal_width_bucket>);
  }
  builder
      .add_function("width_bucket", {kAnyCompatible, kAnyCompatibleArray}, kInt4,
                    kFunction<find_threshold_bucket>)
      .compares_arguments = true;
}

}  // namespace tessera
