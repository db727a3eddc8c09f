#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry_builder.h"
#include "types/array.h"

// Reading and assigning elements and slices.
namespace tessera {
namespace {

using enum TypeId;
using Values = std::span<const Value>;

[[noreturn]] void throw_subscript_error(std::string_view message) {
  throw SqlError(SqlState::kArraySubscriptError, "{}", message);
}

// The length is not positive if the bounds are reversed.
ArrayDimension make_dimension(int64_t lower_bound, int64_t upper_bound) {
  return {static_cast<int32_t>(std::clamp<int64_t>(upper_bound - lower_bound + 1, -1, INT32_MAX)),
          static_cast<int32_t>(lower_bound)};
}

bool contains_range(const ArrayDimension& dimension, const ArrayDimension& range) {
  return range.lower_bound >= dimension.lower_bound &&
         range.get_upper_bound() <= dimension.get_upper_bound();
}

Value get_element(const Value& array, Values subscripts) {
  const ArrayView view(array);
  if (view.get_shape().size() != subscripts.size()) return {};
  size_t index = 0;
  for (size_t level = 0; level < subscripts.size(); ++level) {
    const ArrayDimension& dimension = view.get_shape()[level];
    const int64_t offset = subscripts[level].get_integer() - dimension.lower_bound;
    if (offset < 0 || offset >= dimension.length) return {};
    index = index * dimension.length + offset;
  }
  return view.get_element(index);
}

// `bounds` has a pair for each of the first dimensions. Omitted bounds are those of `shape`.
ArrayShape resolve_slice(ArrayShape shape, Values bounds) {
  for (size_t level = 0; 2 * level < bounds.size(); ++level) {
    const int64_t lower_bound = bounds[2 * level].get_integer();
    const int64_t upper_bound = bounds[2 * level + 1].get_integer();
    shape[level] = make_dimension(
        lower_bound == kOmittedSliceBound ? shape[level].lower_bound : lower_bound,
        upper_bound == kOmittedSliceBound ? shape[level].get_upper_bound() : upper_bound);
  }
  return shape;
}

// Calls `visit`(start, end) for each run of elements of `slice`, which is within `shape`.
template <typename Visitor>
void visit_runs(std::span<const ArrayDimension> shape, std::span<const ArrayDimension> slice,
                const Visitor& visit, size_t outer_index = 0) {
  const size_t start =
      outer_index * shape[0].length + (slice[0].lower_bound - shape[0].lower_bound);
  const size_t end = start + slice[0].length;
  if (shape.size() == 1) return visit(start, end);
  for (size_t index = start; index < end; ++index) {
    visit_runs(shape.subspan(1), slice.subspan(1), visit, index);
  }
}

Value get_slice(const Value& array, Values bounds) {
  const ArrayView view(array);
  const ArrayShape& shape = view.get_shape();
  if (2 * shape.size() < bounds.size()) return make_array({});
  ArrayShape slice = shape;
  for (size_t level = 0; 2 * level < bounds.size(); ++level) {
    const int64_t upper_bound = bounds[2 * level + 1].get_integer();
    slice[level] =
        make_dimension(std::max<int64_t>(bounds[2 * level].get_integer(), shape[level].lower_bound),
                       std::min(upper_bound == kOmittedSliceBound ? INT32_MAX : upper_bound,
                                shape[level].get_upper_bound()));
    if (slice[level].length <= 0) return make_array({});
  }
  ArrayBuilder builder;
  visit_runs(shape, slice,
             [&](size_t start, size_t end) { builder.append_elements(view, start, end); });
  for (ArrayDimension& dimension : slice) dimension.lower_bound = 1;
  return builder.build_array(slice);
}

// Only a one-dimensional or empty array grows to contain `slice`.
Value replace_elements(const ArrayView& target, const ArrayShape& slice, const ArrayView& source) {
  const size_t element_count = count_array_elements(slice);
  ArrayShape shape = target.get_shape();
  if (!std::ranges::equal(shape, slice, contains_range) && shape.size() > 1) {
    throw_subscript_error("array subscript out of range");
  }
  if (source.get_size() < element_count) throw_subscript_error("source array too small");
  ArrayBuilder builder;
  if (shape.empty()) {
    builder.append_elements(source, 0, element_count);
    return builder.build_array(slice);
  }
  int64_t target_start = 0;
  if (shape.size() == 1) {
    const ArrayDimension grown =
        make_dimension(std::min(shape[0].lower_bound, slice[0].lower_bound),
                       std::max(shape[0].get_upper_bound(), slice[0].get_upper_bound()));
    target_start = int64_t{shape[0].lower_bound} - grown.lower_bound;
    shape[0] = grown;
  }
  const size_t result_size = count_array_elements(shape);
  const auto keep_elements_until = [&](size_t end) {
    const auto get_target_index = [&](size_t index) {
      return std::clamp<int64_t>(static_cast<int64_t>(index) - target_start, 0,
                                 static_cast<int64_t>(target.get_size()));
    };
    if (const size_t gap_end = std::min<size_t>(end, target_start); builder.get_size() < gap_end) {
      builder.append_nulls(gap_end - builder.get_size());
    }
    builder.append_elements(target, get_target_index(builder.get_size()), get_target_index(end));
    builder.append_nulls(end - builder.get_size());
  };
  size_t source_index = 0;
  visit_runs(shape, slice, [&](size_t start, size_t end) {
    keep_elements_until(start);
    builder.append_elements(source, source_index, source_index + end - start);
    source_index += end - start;
  });
  keep_elements_until(result_size);
  return builder.build_array(shape);
}

void reject_null_subscripts(Values subscripts) {
  if (std::ranges::none_of(subscripts, &Value::is_null)) return;
  throw SqlError(SqlState::kNullValueNotAllowed, "array subscript in assignment must not be null");
}

Value set_element(const Value& array, const Value& element, Values subscripts) {
  reject_null_subscripts(subscripts);
  const Value target = array.is_null() ? make_array({}) : array;
  const ArrayView view(target);
  if (view.get_size() > 0 && view.get_shape().size() != subscripts.size()) {
    throw_subscript_error("wrong number of array subscripts");
  }
  ArrayShape slice;
  for (const Value& subscript : subscripts) {
    slice.push_back({1, static_cast<int32_t>(subscript.get_integer())});
  }
  return replace_elements(view, slice, ArrayView(make_array({&element, 1})));
}

Value set_slice(const Value& array, const Value& source, Values bounds) {
  reject_null_subscripts(bounds);
  Value target = array.is_null() ? make_array({}) : array;
  if (source.is_null()) return target;
  const ArrayView view(target);
  ArrayShape shape = view.get_shape();
  if (shape.empty()) {
    if (std::ranges::count(bounds, kOmittedSliceBound, &Value::get_integer) > 0) {
      throw_subscript_error("array slice subscript must provide both boundaries");
    }
    shape.resize(bounds.size() / 2);
  }
  if (2 * shape.size() < bounds.size()) throw_subscript_error("wrong number of array subscripts");
  const ArrayShape slice = resolve_slice(shape, bounds);
  if (view.get_size() > 0 && std::ranges::min(slice, {}, &ArrayDimension::length).length <= 0) {
    throw_subscript_error("upper bound cannot be less than lower bound");
  }
  return replace_elements(view, slice, ArrayView(source));
}

Value trim_array(const Value& array, int64_t count) {
  const ArrayShape shape = ArrayView(array).get_shape();
  const int32_t length = shape.empty() ? 0 : shape[0].length;
  if (count < 0 || count > length) {
    throw SqlError(SqlState::kArraySubscriptError,
                   "number of elements to trim must be between 0 and {}", length);
  }
  if (shape.empty()) return array;
  const Value bounds[] = {Value::from_integer(kOmittedSliceBound),
                          Value::from_integer(shape[0].get_upper_bound() - count)};
  return get_slice(array, bounds);
}

}  // namespace

void register_array_subscripts(RegistryBuilder& builder) {
  builder.add_internal_function(kGetArrayElement, kFunction<get_element>);
  builder.add_internal_function(kGetArraySlice, kFunction<get_slice>);
  builder.add_internal_function(kSetArrayElement, kFunction<set_element>).is_strict = false;
  builder.add_internal_function(kSetArraySlice, kFunction<set_slice>).is_strict = false;
  builder.add_function("trim_array", {kAnyArray, kInt4}, kAnyArray, kFunction<trim_array>);
}

}  // namespace tessera
