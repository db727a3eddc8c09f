#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

namespace tessera {

// Gives the rows of a COPY their ordinals (row_errors.h). The groups are PostgreSQL's insert
// buffers.
class CopyOrdinals {
 public:
  // PostgreSQL buffers no rows if a default is volatile.
  explicit CopyOrdinals(bool has_groups) : has_groups_(has_groups) {}

  // Returns the row's ordinal, and queues it for take_ordinal. `line_size` is 0 for a binary row.
  // `row_size` estimates the memory of its values.
  int64_t add_row(uint64_t line_number, size_t line_size, size_t row_size = 0);
  // Returns the oldest queued ordinal.
  int64_t take_ordinal();
  // Returns the queued ordinal at `index`, if it exists. The oldest has the index 0.
  [[nodiscard]] std::optional<int64_t> find_ordinal(size_t index) const {
    return index < ordinals_.size() ? std::optional(ordinals_[index]) : std::nullopt;
  }

 private:
  bool has_groups_;
  uint64_t group_line_number_ = 0;
  size_t group_row_count_ = 0;
  size_t group_byte_count_ = 0;
  size_t group_memory_size_ = 0;
  std::deque<int64_t> ordinals_;
};

}  // namespace tessera
