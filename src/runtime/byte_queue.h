#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <string_view>

#include "runtime/network.h"

namespace tessera {

// A contiguous FIFO of bytes: the input or output buffer of a Stream.
class ByteQueue {
 public:
  [[nodiscard]] std::string_view get_bytes() const { return {data_.get() + start_, get_size()}; }
  [[nodiscard]] size_t get_size() const { return end_ - start_; }
  [[nodiscard]] bool is_empty() const { return start_ == end_; }
  char* get_data() { return data_.get() + start_; }

  // Appends `size` bytes for the caller to fill. Invalidates views.
  char* append_uninitialized(size_t size) {
    if (capacity_ - end_ < size) reserve_space(size);
    end_ += size;
    return data_.get() + end_ - size;
  }
  void append_bytes(std::string_view bytes) {
    std::copy(bytes.begin(), bytes.end(), append_uninitialized(bytes.size()));
  }
  // Removes a prefix. Views of it stay valid until the next append or release_memory.
  void consume_bytes(size_t size) {
    start_ += size;
    if (start_ == end_) start_ = end_ = 0;
  }
  // Keeps only the first `size` bytes.
  void truncate_bytes(size_t size) { end_ = start_ + size; }
  // Frees the allocation if the queue is empty and the allocation exceeds `max_capacity`.
  void release_memory(size_t max_capacity) {
    if (capacity_ > max_capacity && is_empty()) *this = {};
  }
  // Consumes the bytes that `stream` accepts. Returns false if the stream has closed.
  [[nodiscard]] bool write_to_stream(Stream& stream) {
    if (is_empty()) return true;
    const IoResult result = stream.write_bytes(get_bytes());
    consume_bytes(result.byte_count);
    return !result.is_closed;
  }

 private:
  static constexpr size_t kMinCapacity = 256;

  // Leaves at least as much free space as it copies, so appending takes amortized linear time.
  void reserve_space(size_t size) {
    const std::string_view bytes = get_bytes();
    const size_t required_capacity = std::max(2 * bytes.size() + size, kMinCapacity);
    if (required_capacity <= capacity_) {
      std::copy(bytes.begin(), bytes.end(), data_.get());
    } else {
      auto data = std::make_unique_for_overwrite<char[]>(required_capacity);
      std::copy(bytes.begin(), bytes.end(), data.get());
      data_ = std::move(data);
      capacity_ = required_capacity;
    }
    start_ = 0;
    end_ = bytes.size();
  }

  std::unique_ptr<char[]> data_;
  size_t capacity_ = 0;
  size_t start_ = 0;
  size_t end_ = 0;
};

}  // namespace tessera
