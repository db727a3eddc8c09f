#include "types/array.h"

#include <algorithm>

#include "common/sql_error.h"
#include "types/comparison.h"
#include "types/data_type.h"

// The bytes of an array are the number of dimensions, the dimensions, a 4-byte offset for every
// kOffsetInterval-th element but the first, and the result of encode_value for each element.
namespace tessera {
namespace {

constexpr size_t kOffsetInterval = 16;
// PostgreSQL's limit.
constexpr size_t kMaxElementCount = 134'217'727;

size_t count_offset_bytes(size_t element_count) {
  return element_count == 0 ? 0 : (element_count - 1) / kOffsetInterval * sizeof(uint32_t);
}

std::string_view consume_bytes(std::string_view& input, size_t byte_count) {
  if (byte_count > input.size()) throw SqlError(SqlState::kDataCorrupted, "invalid encoded array");
  const std::string_view bytes = input.substr(0, byte_count);
  input.remove_prefix(byte_count);
  return bytes;
}

}  // namespace

ArrayView::ArrayView(const Value& array) : elements_(array.get_string()) {
  shape_.resize(static_cast<uint8_t>(consume_bytes(elements_, 1)[0]));
  for (ArrayDimension& dimension : shape_) {
    std::memcpy(&dimension, consume_bytes(elements_, sizeof(dimension)).data(), sizeof(dimension));
  }
  size_ = count_array_elements(shape_);
  offsets_ = consume_bytes(elements_, count_offset_bytes(size_));
}

std::string_view ArrayView::skip_elements(size_t element_count) const {
  std::string_view input = elements_;
  if (element_count == size_) return input.substr(input.size());
  if (const size_t block = element_count / kOffsetInterval; block > 0) {
    uint32_t offset = 0;
    std::memcpy(&offset, offsets_.data() + (block - 1) * sizeof(offset), sizeof(offset));
    consume_bytes(input, offset);
  }
  skip_values(input, element_count % kOffsetInterval);
  return input;
}

Value ArrayView::get_element(size_t index) const {
  std::string_view input = skip_elements(index);
  return decode_value(input);
}

std::string_view ArrayView::get_encoded_elements(size_t start, size_t end) const {
  const std::string_view input = skip_elements(start);
  return input.substr(0, input.size() - skip_elements(end).size());
}

Row ArrayView::list_elements() const {
  Row elements(size_);
  std::string_view input = elements_;
  for (Value& element : elements) element = decode_value(input);
  return elements;
}

void ArrayBuilder::append_element(const Value& element) {
  encode_value(element, elements_);
  ++size_;
  check_value_size(elements_.size());
}

void ArrayBuilder::append_elements(const ArrayView& array, size_t start, size_t end) {
  elements_ += array.get_encoded_elements(start, end);
  size_ += end - start;
  check_value_size(elements_.size());
}

void ArrayBuilder::append_nulls(size_t null_count) {
  check_value_size(elements_.size() + null_count);
  for (size_t index = 0; index < null_count; ++index) append_element({});
}

Value ArrayBuilder::build_array(int32_t lower_bound) const {
  return build_array(ArrayShape{{static_cast<int32_t>(size_), lower_bound}});
}

Value ArrayBuilder::build_array(const ArrayShape& shape) const {
  return make_array_from_encoded_elements(elements_, shape);
}

Value make_array(std::span<const Value> elements, int32_t lower_bound) {
  ArrayBuilder builder;
  for (const Value& element : elements) builder.append_element(element);
  return builder.build_array(lower_bound);
}

Value make_array_from_encoded_elements(std::string_view elements, const ArrayShape& shape) {
  const size_t size = count_array_elements(shape);
  absl::InlinedVector<char, 64> header(1, static_cast<char>(size == 0 ? 0 : shape.size()));
  const auto append_object = [&](const auto& object) {
    const auto* bytes = reinterpret_cast<const char*>(&object);
    header.insert(header.end(), bytes, bytes + sizeof(object));
  };
  if (size > 0) std::ranges::for_each(shape, append_object);
  std::string_view input = elements;
  for (size_t index = kOffsetInterval; index < size; index += kOffsetInterval) {
    skip_values(input, kOffsetInterval);
    append_object(static_cast<uint32_t>(elements.size() - input.size()));
  }
  return Value::from_parts(ValueKind::kArray, {header.data(), header.size()}, elements);
}

void check_dimension_count(size_t dimension_count) {
  if (dimension_count <= kMaxDimensionCount) return;
  throw SqlError(SqlState::kProgramLimitExceeded,
                 "number of array dimensions ({}) exceeds the maximum allowed ({})",
                 dimension_count, kMaxDimensionCount);
}

size_t count_array_elements(const ArrayShape& shape) {
  check_dimension_count(shape.size());
  size_t element_count = shape.empty() ? 0 : 1;
  for (const ArrayDimension& dimension : shape) {
    element_count *= static_cast<uint32_t>(dimension.length);
    if (dimension.length < 0 || element_count > kMaxElementCount) {
      throw SqlError(SqlState::kProgramLimitExceeded, "array size exceeds the maximum allowed ({})",
                     kMaxElementCount);
    }
    if (dimension.get_upper_bound() >= INT32_MAX) {
      throw SqlError(SqlState::kProgramLimitExceeded, "array lower bound is too large: {}",
                     dimension.lower_bound);
    }
  }
  return element_count;
}

int compare_arrays(const Value& left, const Value& right) {
  const ArrayView left_view(left);
  const ArrayView right_view(right);
  for (auto left_element = left_view.begin(), right_element = right_view.begin();
       left_element != ArrayView::end() && right_element != ArrayView::end();
       ++left_element, ++right_element) {
    if (const int order = compare_values(*left_element, *right_element); order != 0) return order;
  }
  if (left_view.get_size() != right_view.get_size()) {
    return left_view.get_size() < right_view.get_size() ? -1 : 1;
  }
  const ArrayShape& left_shape = left_view.get_shape();
  const ArrayShape& right_shape = right_view.get_shape();
  if (left_shape.size() != right_shape.size())
    return left_shape.size() < right_shape.size() ? -1 : 1;
  for (const auto member : {&ArrayDimension::length, &ArrayDimension::lower_bound}) {
    for (size_t index = 0; index < left_shape.size(); ++index) {
      if (left_shape[index].*member == right_shape[index].*member) continue;
      return left_shape[index].*member < right_shape[index].*member ? -1 : 1;
    }
  }
  return 0;
}

}  // namespace tessera
