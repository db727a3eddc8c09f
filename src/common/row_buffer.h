#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <string>
#include <string_view>

namespace tessera {

// A sequence of encoded rows with their keys in one allocation. Appending invalidates views.
class RowBuffer {
 public:
  void append_row(std::string_view key, std::string_view value) {
    offsets_.push_back({data_.size(), key.size(), value.size()});
    if (key.data() + key.size() == value.data()) {
      data_.append(key.data(), key.size() + value.size());
    } else {
      data_.append(key).append(value);
    }
  }
  void clear_rows() {
    offsets_.clear();
    data_.clear();
  }
  [[nodiscard]] size_t get_row_count() const { return offsets_.size(); }
  [[nodiscard]] size_t get_byte_count() const { return data_.size(); }
  [[nodiscard]] std::string_view get_key(size_t index) const {
    return {data_.data() + offsets_[index].start, offsets_[index].key_size};
  }
  [[nodiscard]] std::string_view get_value(size_t index) const {
    const Offsets& row = offsets_[index];
    return {data_.data() + row.start + row.key_size, row.value_size};
  }

 private:
  struct Offsets {
    size_t start;
    size_t key_size;
    size_t value_size;
  };
  absl::InlinedVector<Offsets, 1> offsets_;
  std::string data_;
};

}  // namespace tessera
