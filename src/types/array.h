#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <iterator>
#include <span>
#include <string>
#include <string_view>

#include "types/row_codec.h"
#include "types/value.h"

// kArray values. A record is a one-dimensional array of its fields.
namespace tessera {

inline constexpr size_t kMaxDimensionCount = 6;

struct ArrayDimension {
  int32_t length = 0;
  int32_t lower_bound = 1;

  [[nodiscard]] int64_t get_upper_bound() const { return int64_t{lower_bound} + length - 1; }
  bool operator==(const ArrayDimension&) const = default;
};

// An array without elements has no dimensions.
using ArrayShape = absl::InlinedVector<ArrayDimension, 2>;

// Reads an array, which must outlive the view. Iteration is in row-major order.
class ArrayView {
 public:
  class Iterator {
   public:
    using value_type = Value;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(std::string_view elements) : remaining_(elements) { ++*this; }
    const Value& operator*() const { return element_; }
    Iterator& operator++() {
      is_finished_ = remaining_.empty();
      if (!is_finished_) element_ = decode_value(remaining_);
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t) const { return is_finished_; }

   private:
    std::string_view remaining_;
    Value element_;
    bool is_finished_ = true;
  };

  // Throws XX001 if the header is malformed.
  explicit ArrayView(const Value& array);

  [[nodiscard]] const ArrayShape& get_shape() const { return shape_; }
  [[nodiscard]] size_t get_size() const { return size_; }
  // Takes constant time. `index` counts from 0 and is less than get_size().
  [[nodiscard]] Value get_element(size_t index) const;
  // Returns the results of encode_value for the elements from `start` to before `end`.
  [[nodiscard]] std::string_view get_encoded_elements(size_t start, size_t end) const;
  [[nodiscard]] std::string_view get_encoded_elements() const { return elements_; }
  [[nodiscard]] Row list_elements() const;

  [[nodiscard]] Iterator begin() const { return Iterator(elements_); }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }

 private:
  [[nodiscard]] std::string_view skip_elements(size_t element_count) const;

  ArrayShape shape_;
  size_t size_ = 0;
  std::string_view offsets_;
  std::string_view elements_;
};

// Throws 54000 beyond kMaxValueByteCount.
class ArrayBuilder {
 public:
  void append_element(const Value& element);
  void append_elements(const ArrayView& array, size_t start, size_t end);
  void append_elements(const ArrayView& array) { append_elements(array, 0, array.get_size()); }
  void append_nulls(size_t null_count);

  [[nodiscard]] size_t get_size() const { return size_; }
  // Returns a one-dimensional array.
  [[nodiscard]] Value build_array(int32_t lower_bound = 1) const;
  // `shape` must have get_size() elements.
  [[nodiscard]] Value build_array(const ArrayShape& shape) const;

 private:
  std::string elements_;
  size_t size_ = 0;
};

// Returns a one-dimensional array, or a record.
Value make_array(std::span<const Value> elements, int32_t lower_bound = 1);
// `elements` has one result of encode_value for each element of `shape`.
Value make_array_from_encoded_elements(std::string_view elements, const ArrayShape& shape);
// Returns the number of elements. Throws 54000 for too many elements or dimensions, or if an upper
// bound exceeds int32.
size_t count_array_elements(const ArrayShape& shape);
void check_dimension_count(size_t dimension_count);

// Returns `array` with `transform`(element) for each element.
template <typename Transform>
Value transform_array(const Value& array, Transform transform) {
  const ArrayView view(array);
  ArrayBuilder builder;
  for (const Value& element : view) builder.append_element(transform(element));
  return builder.build_array(view.get_shape());
}

// Compares the elements, then their number, then the shapes.
int compare_arrays(const Value& left, const Value& right);

}  // namespace tessera
