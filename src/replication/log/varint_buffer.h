#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tessera {

// Consecutive numbers as protobuf varints, without an allocation.
template <typename... Numbers>
class VarintBuffer {
 public:
  explicit VarintBuffer(Numbers... numbers) {
    uint8_t* end = bytes_.data();
    ((end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(numbers, end)), ...);
    size_ = end - bytes_.data();
  }

  [[nodiscard]] std::string_view get_bytes() const {
    return {reinterpret_cast<const char*>(bytes_.data()), size_};
  }

 private:
  static constexpr size_t kMaxVarintSize = 10;

  std::array<uint8_t, kMaxVarintSize * sizeof...(Numbers)> bytes_;
  size_t size_;
};

}  // namespace tessera
