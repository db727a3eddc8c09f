#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/merge_operator.h"

namespace tessera {
namespace {

// PostgreSQL's DEFAULT_MIN_GROUP_SIZE.
constexpr size_t kOnDemandChunkRowCount = 32;

// Divides sorted rows into chunks, which do not separate rows with equal keys.
class SortedChunks {
 public:
  SortedChunks(const SortNode& node, OperatorPtr input, ExecutionContext& context)
      : keys_(node.keys.data(), node.presorted_key_count),
        max_read_count_(node.reads_on_demand ? 1 : kBatchRowCount),
        input_(std::move(input)),
        context_(context),
        key_(keys_.size()) {}

  [[nodiscard]] bool has_more_rows() const {
    return has_more_input_ || next_index_ < rows_.get_row_count();
  }
  void start_chunk(size_t min_row_count) {
    min_row_count_ = min_row_count;
    row_count_ = 0;
  }

  // Like Operator::read_batch, for the current chunk.
  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) {
    if (next_index_ == rows_.get_row_count()) {
      // One more row shows the end of the chunk. The reads then grow with the excess.
      const size_t row_count =
          std::max(row_count_, min_row_count_) - std::min(row_count_, min_row_count_) + 1;
      next_index_ = 0;
      has_more_input_ = co_await input_->read_batch(rows_, std::min(row_count, max_read_count_));
    }
    batch.reset_rows(rows_.get_column_count());
    bool has_ended = false;
    co_await ComputationStep(context_, [&] {
      while (next_index_ < rows_.get_row_count() && batch.get_row_count() < max_row_count) {
        has_ended = !try_add_row(rows_.get_row(next_index_));
        if (has_ended) break;
        std::ranges::move(rows_.get_row(next_index_++), batch.append_row().begin());
      }
    });
    co_return !has_ended && has_more_rows();
  }

 private:
  bool try_add_row(std::span<const Value> row) {
    if (++row_count_ < min_row_count_) return true;
    for (size_t index = 0; index < keys_.size(); ++index)
      key_[index] = evaluate_expression(*keys_[index].expression, row, context_);
    if (row_count_ == min_row_count_) last_key_ = key_;
    return compare_sort_keys(keys_, key_, last_key_) == 0;
  }

  std::span<const SortKey> keys_;
  size_t max_read_count_;
  OperatorPtr input_;
  ExecutionContext& context_;
  RowBatch rows_;
  size_t next_index_ = 0;
  bool has_more_input_ = true;
  // Of the current chunk.
  size_t min_row_count_ = 0;
  size_t row_count_ = 0;
  Row last_key_;
  Row key_;
};

class SortedChunkOperator final : public Operator {
 public:
  explicit SortedChunkOperator(SortedChunks& chunks) : chunks_(chunks) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    return chunks_.read_batch(batch, max_row_count);
  }

 private:
  SortedChunks& chunks_;
};

// Runs an ordinary sort for each chunk, so a large group of ties can spill or keep only its top N.
class IncrementalSortOperator final : public Operator {
 public:
  IncrementalSortOperator(const SortNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node), context_(context), chunks_(node, std::move(input), context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!sort_) {
      const uint64_t remaining_count = row_limit_ - output_row_count_;
      // The chunks grow with the output, because a parent can request single rows.
      const size_t row_count =
          node_.reads_on_demand
              ? kOnDemandChunkRowCount
              : std::clamp<uint64_t>(output_row_count_ / 2, max_row_count, kBatchRowCount);
      chunks_.start_chunk(std::min<uint64_t>(row_count, remaining_count));
      sort_ = create_sort_operator(node_.keys, std::make_unique<SortedChunkOperator>(chunks_),
                                   context_);
      sort_->set_row_limit(remaining_count);
    }
    if (!co_await sort_->read_batch(batch, max_row_count)) sort_.reset();
    output_row_count_ += batch.get_row_count();
    co_return (sort_ || chunks_.has_more_rows()) && output_row_count_ < row_limit_;
  }

  void set_row_limit(uint64_t row_count) override { row_limit_ = row_count; }

 private:
  const SortNode& node_;
  ExecutionContext& context_;
  SortedChunks chunks_;
  // Null between chunks.
  OperatorPtr sort_;
  uint64_t row_limit_ = UINT64_MAX;
  uint64_t output_row_count_ = 0;
};

}  // namespace

OperatorPtr create_incremental_sort_operator(const SortNode& node, OperatorPtr input,
                                             ExecutionContext& context) {
  return std::make_unique<IncrementalSortOperator>(node, std::move(input), context);
}

}  // namespace tessera
