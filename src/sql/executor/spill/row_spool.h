#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/executor/spill/spill_storage.h"

namespace tessera {

// A sequence of rows, encoded in blocks. A block is in memory until write_blocks moves it to a
// file.
class RowSpool {
 public:
  // Spools can share `file`, which can be null if write_blocks is never called. Blocks are sized so
  // that a partitioning or a merge, which holds one for each spool, is small beside `work_memory`.
  RowSpool(std::shared_ptr<SpillFile> file, size_t work_memory);

  // All rows must have the same size.
  void append_row(std::span<const Value> row);
  // Ends the current block, which makes its rows readable.
  void close_block();
  // The same for a spool that may get no more rows. It also frees the buffer.
  void close_last_block() {
    close_block();
    std::string().swap(open_block_);
  }
  // Has no effect once a block has been written.
  void replace_file(std::shared_ptr<SpillFile> file) {
    if (written_block_count_ == 0) file_ = std::move(file);
  }
  [[nodiscard]] bool has_unwritten_blocks() const { return written_block_count_ < blocks_.size(); }
  // Moves the closed blocks to the file.
  Task<> write_blocks();

  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_column_count() const { return column_count_; }
  // The bytes of the closed blocks that are in memory.
  [[nodiscard]] size_t get_memory_size() const { return memory_size_; }

 private:
  friend class SpoolReader;
  struct Block {
    // The index after that of its last row.
    size_t end_index = 0;
    size_t byte_count = 0;
    uint64_t file_offset = 0;
    BlockHash hash{};
    // Empty once written.
    std::string data;
  };

  std::shared_ptr<SpillFile> file_;
  size_t block_byte_count_;
  std::vector<Block> blocks_;
  size_t written_block_count_ = 0;
  std::string open_block_;
  size_t open_row_count_ = 0;
  size_t row_count_ = 0;
  size_t column_count_ = 0;
  size_t memory_size_ = 0;
};

using RowSpoolPtr = std::shared_ptr<RowSpool>;

// Reads the closed blocks of a spool in any order, and holds the rows of one.
class SpoolReader {
 public:
  explicit SpoolReader(RowSpoolPtr spool) : spool_(std::move(spool)) {}

  [[nodiscard]] const RowSpool& get_spool() const { return *spool_; }
  [[nodiscard]] bool has_row(size_t index) const {
    return index >= first_index_ && index - first_index_ < rows_.get_row_count();
  }
  // Makes has_row(`index`) true.
  Task<> load_row(size_t index);
  void release_rows() { rows_ = RowBatch(); }
  // The caller can move the values out if it reads each row once.
  [[nodiscard]] std::span<Value> get_row(size_t index) {
    return rows_.get_row(index - first_index_);
  }

 private:
  RowSpoolPtr spool_;
  size_t first_index_ = 0;
  RowBatch rows_;
};

// A spool that stays in memory while the statement is within its budget.
class BudgetedSpool {
 public:
  explicit BudgetedSpool(ExecutionContext& context)
      : spool_(create_spool(context)), memory_(context) {}

  [[nodiscard]] const RowSpoolPtr& get_spool() const { return spool_; }
  // Call it after appending a batch of rows.
  Task<> enforce_budget();

  // Returns a spool with a file of its own.
  static RowSpoolPtr create_spool(const ExecutionContext& context);

 private:
  RowSpoolPtr spool_;
  MemoryReservation memory_;
};

// Appends the rows of `source` to `spool`, and moves all of its rows to the file.
Task<> write_all_rows(Operator& source, RowSpool& spool);

// Outputs the rows of `spool`, to which no more are appended.
OperatorPtr create_spool_operator(RowSpoolPtr spool, size_t column_count,
                                  ExecutionContext& context);

// Outputs the rows of `create_input`(0), (1) and so on, each of which is created when it is needed.
OperatorPtr create_concatenation_operator(size_t input_count,
                                          absl::AnyInvocable<OperatorPtr(size_t)> create_input,
                                          ExecutionContext& context);

// Returns references to consecutive columns of spilled rows.
ExpressionList list_columns(size_t first_index, size_t column_count);

// The rows that do not fit in an operator's memory, divided by the hash of their keys so that the
// operator can process each partition by itself.
class RowPartitions {
 public:
  static constexpr size_t kCount = 32;

  explicit RowPartitions(ExecutionContext& context);
  // The result sends equal hashes to the same partitions as this object.
  [[nodiscard]] RowPartitions create_matching_partitions() const { return {context_, seed_}; }

  void append_row(uint64_t hash, std::span<const Value> row);
  // Call it after appending a batch of rows.
  Task<> write_blocks();
  // Can be called once for each `index`.
  RowSpoolPtr take_partition(size_t index) { return std::move(spools_[index]); }

 private:
  RowPartitions(ExecutionContext& context, uint64_t seed);

  ExecutionContext& context_;
  uint64_t seed_;
  std::vector<RowSpoolPtr> spools_;
};

}  // namespace tessera
