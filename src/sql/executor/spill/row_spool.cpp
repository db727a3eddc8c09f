#include "sql/executor/spill/row_spool.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "types/row_codec.h"

namespace tessera {

namespace {

constexpr size_t kMaxBlockByteCount = size_t{64} << 10;
// A decoded value can be 24 times as large as an encoded one.
constexpr size_t kMaxBlockValueCount = 16 * kBatchRowCount;
constexpr size_t kMinBlocksPerBudget = 256;

class SpoolOperator final : public Operator {
 public:
  SpoolOperator(RowSpoolPtr spool, size_t column_count, ExecutionContext& context)
      : reader_(std::move(spool)), column_count_(column_count), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    batch.reset_rows(column_count_);
    const size_t row_count = reader_.get_spool().get_row_count();
    if (next_index_ < row_count && !reader_.has_row(next_index_)) {
      co_await reader_.load_row(next_index_);
    }
    while (reader_.has_row(next_index_) && batch.get_row_count() < max_row_count) {
      std::ranges::move(reader_.get_row(next_index_++), batch.append_row().begin());
    }
    co_return next_index_ < row_count;
  }

 private:
  SpoolReader reader_;
  size_t column_count_;
  ExecutionContext& context_;
  size_t next_index_ = 0;
};

}  // namespace

RowSpool::RowSpool(std::shared_ptr<SpillFile> file, size_t work_memory)
    : file_(std::move(file)),
      block_byte_count_(std::min(work_memory / kMinBlocksPerBudget, kMaxBlockByteCount)) {}

void RowSpool::append_row(std::span<const Value> row) {
  column_count_ = row.size();
  encode_row(row, open_block_);
  ++row_count_;
  if (++open_row_count_ * column_count_ >= kMaxBlockValueCount ||
      open_block_.size() >= block_byte_count_) {
    close_block();
  }
}

void RowSpool::close_block() {
  if (std::exchange(open_row_count_, 0) == 0) return;
  memory_size_ += sizeof(Block) + open_block_.size();
  blocks_.push_back(
      {.end_index = row_count_, .byte_count = open_block_.size(), .data = open_block_});
  open_block_.clear();
}

Task<> RowSpool::write_blocks() {
  while (has_unwritten_blocks()) {
    std::string data;
    size_t end_index = written_block_count_;
    for (; end_index < blocks_.size() && data.size() < kBatchByteCount; ++end_index) {
      data += blocks_[end_index].data;
    }
    uint64_t offset = co_await file_->append_data(std::move(data));
    for (; written_block_count_ < end_index; ++written_block_count_) {
      Block& block = blocks_[written_block_count_];
      block.file_offset = std::exchange(offset, offset + block.byte_count);
      block.hash = compute_block_hash(block.data);
      memory_size_ -= sizeof(Block) + block.byte_count;
      std::string().swap(block.data);
    }
  }
}

Task<> SpoolReader::load_row(size_t index) {
  const auto& blocks = spool_->blocks_;
  const auto block = std::ranges::upper_bound(blocks, index, {}, &RowSpool::Block::end_index);
  first_index_ = block == blocks.begin() ? 0 : std::prev(block)->end_index;
  rows_.reset_rows(spool_->column_count_);
  std::string_view data = block->data;
  std::string file_data;
  if (data.empty()) {
    file_data = co_await read_block({.file = spool_->file_,
                                     .offset = block->file_offset,
                                     .byte_count = block->byte_count,
                                     .hash = block->hash});
    data = file_data;
  }
  Row row;
  while (!data.empty()) {
    decode_next_row(data, row);
    if (row.size() != rows_.get_column_count()) {
      throw SqlError(SqlState::kDataCorrupted,
                     "row in a temporary file has {} columns; expected {}", row.size(),
                     rows_.get_column_count());
    }
    std::ranges::move(row, rows_.append_row().begin());
  }
}

RowSpoolPtr BudgetedSpool::create_spool(const ExecutionContext& context) {
  return std::make_shared<RowSpool>(context.spill_storage == nullptr
                                        ? nullptr
                                        : context.spill_storage->create_file(context.spill_quota),
                                    context.work_memory);
}

Task<> BudgetedSpool::enforce_budget() {
  memory_.release_all_bytes();
  memory_.reserve_bytes(spool_->get_memory_size());
  if (!memory_.should_spill()) co_return;
  co_await spool_->write_blocks();
  memory_.release_all_bytes();
}

Task<> write_all_rows(Operator& source, RowSpool& spool) {
  RowBatch batch;
  for (bool has_more = true; has_more;) {
    has_more = co_await source.read_batch(batch, kBatchRowCount);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      spool.append_row(batch.get_row(index));
    }
    if (!has_more) spool.close_block();
    co_await spool.write_blocks();
  }
}

OperatorPtr create_spool_operator(RowSpoolPtr spool, size_t column_count,
                                  ExecutionContext& context) {
  spool->close_block();
  return std::make_unique<SpoolOperator>(std::move(spool), column_count, context);
}

ExpressionList list_columns(size_t first_index, size_t column_count) {
  ExpressionList columns;
  while (columns.size() < column_count) {
    columns.push_back(make_column(first_index + columns.size(), TypeId::kUnknown));
  }
  return columns;
}

RowPartitions::RowPartitions(ExecutionContext& context)
    : RowPartitions(context, ++context.partitioning_count) {}

RowPartitions::RowPartitions(ExecutionContext& context, uint64_t seed)
    : context_(context), seed_(seed) {
  const std::shared_ptr<SpillFile> file = context.spill_storage->create_file(context.spill_quota);
  while (spools_.size() < kCount) {
    spools_.push_back(std::make_shared<RowSpool>(file, context.work_memory));
  }
}

void RowPartitions::append_row(uint64_t hash, std::span<const Value> row) {
  spools_[XXH3_64bits_withSeed(&hash, sizeof(hash), seed_) % kCount]->append_row(row);
}

Task<> RowPartitions::write_blocks() {
  for (const RowSpoolPtr& spool : spools_) {
    if (spool->has_unwritten_blocks()) co_await spool->write_blocks();
  }
}

}  // namespace tessera
