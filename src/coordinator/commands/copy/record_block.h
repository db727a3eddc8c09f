#pragma once

#include <atomic>
#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "common/pool_charge.h"
#include "coordinator/commands/copy/copy_options.h"
#include "coordinator/session/row_encoder.h"
#include "runtime/wait_queue.h"
#include "sql/plan/row_batch.h"
#include "types/value_io.h"

namespace tessera {

// What converting the records of one COPY FROM depends on. Threads share it.
struct CopyInputFormat {
  CopyOptions options;
  std::shared_ptr<const RelationDescriptor> relation;
  // The relation's column for each field.
  std::vector<uint32_t> column_indexes;
  FormatContext format_context;
  // Charged for rows that are much larger than their records. Can be null.
  SharedMemoryPool* memory_pool = nullptr;

  [[nodiscard]] WireFormat get_field_format() const {
    return options.format == CopyFormat::kBinary ? WireFormat::kBinary : WireFormat::kText;
  }
  // Returns the most bytes that the padding of char(n) columns adds to a record.
  [[nodiscard]] size_t compute_padding_size() const;
  // Returns an error's context. `excerpt` is the line, or the field `field_index`.
  [[nodiscard]] std::string describe_position(uint64_t line_number, WireValue excerpt,
                                              std::optional<size_t> field_index = {}) const;
};

// Consecutive records of a COPY, which a thread of a pool converts to rows. That thread can keep
// the block beyond the end of the statement.
class RecordBlock : public std::enable_shared_from_this<RecordBlock> {
 public:
  // An error, and the ordinal (row_errors.h) of its record.
  struct Failure {
    SqlError error;
    int64_t ordinal = 0;
  };

  explicit RecordBlock(std::shared_ptr<const CopyInputFormat> format)
      : format_(std::move(format)) {}

  void add_record(std::string_view record, int64_t ordinal);
  // Adds an error that follows all records.
  void add_failure(Failure failure) { failure_ = std::move(failure); }
  [[nodiscard]] size_t get_byte_count() const {
    return data_.size() + records_.size() * padding_size_;
  }
  [[nodiscard]] bool is_full() const {
    return records_.size() >= kBatchRowCount || get_byte_count() >= kBatchByteCount;
  }

  // Nothing can be added afterwards.
  void start_conversion(EventLoop& loop);
  // Moves the rows that precede the first error to `batch`, and returns that error. It converts the
  // records itself if no thread has started to.
  Task<std::optional<Failure>> take_rows(EventLoop& loop, RowBatch& batch);

 private:
  struct Record {
    size_t end_offset;
    int64_t ordinal;
  };

  void convert_records() noexcept;

  const std::shared_ptr<const CopyInputFormat> format_;
  const size_t padding_size_ = format_->compute_padding_size();
  std::string data_;
  std::vector<Record> records_;
  std::atomic<bool> is_claimed_ = false;
  RowBatch rows_;
  PoolCharge expansion_charge_{format_->memory_pool};
  std::optional<Failure> failure_;
  // An exception other than SqlError.
  std::exception_ptr exception_;
  // Only the event loop uses these two.
  bool has_thread_finished_ = false;
  WaitQueue thread_finished_;
};

}  // namespace tessera
