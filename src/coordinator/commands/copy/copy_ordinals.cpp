#include "coordinator/commands/copy/copy_ordinals.h"

#include "sql/executor/dml/row_errors.h"

namespace tessera {
namespace {

// MAX_BUFFERED_TUPLES and MAX_BUFFERED_BYTES in PostgreSQL.
constexpr size_t kMaxGroupRowCount = 1000;
constexpr size_t kMaxGroupByteCount = 65535;
// A group is sent in one request.
constexpr size_t kMaxGroupMemorySize = size_t{4} << 20;

}  // namespace

int64_t CopyOrdinals::add_row(uint64_t line_number, size_t line_size, size_t row_size) {
  if (group_row_count_++ == 0) group_line_number_ = line_number;
  group_byte_count_ += line_size;
  group_memory_size_ += row_size;
  if (!has_groups_ || group_row_count_ >= kMaxGroupRowCount ||
      group_byte_count_ >= kMaxGroupByteCount || group_memory_size_ >= kMaxGroupMemorySize)
    group_row_count_ = group_byte_count_ = group_memory_size_ = 0;
  return ordinals_.emplace_back(make_row_ordinal(line_number, group_line_number_));
}

int64_t CopyOrdinals::take_ordinal() {
  const int64_t ordinal = ordinals_.front();
  ordinals_.pop_front();
  return ordinal;
}

}  // namespace tessera
