// Operators that do work in growing steps, so that a LIMIT above them ends it early.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "sql/executor/operator.h"
#include "sql/executor/operators/buffered_input.h"
#include "types/row_codec.h"

namespace tessera {

namespace {

// Rows with equal sort keys can change their order from page to page, so the rows of earlier pages
// are recognized by their values, not by their positions.
class PagedReadOperator final : public Operator {
 public:
  PagedReadOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node),
        read_(std::get<PagedReadNode>(node.operation)),
        context_(context),
        memory_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!page_) {
      co_await context_.yield_if_needed();
      start_page(max_row_count);
    }
    if (!co_await page_->read_batch(batch, max_row_count)) page_.reset();
    size_t kept_count = 0;
    bool has_next_page = false;
    for (size_t index = 0; index < batch.get_row_count() && !has_next_page; ++index) {
      const std::span<Value> row = batch.get_row(index);
      has_next_page = std::exchange(row.back(), Value()).is_true() && page_size_;
      if (record_row(row)) batch.move_row(index, kept_count++);
    }
    batch.truncate_rows(kept_count);
    if (has_next_page) page_.reset();
    co_return page_ || has_next_page;
  }

  void set_row_limit(uint64_t row_count) override { row_limit_ = row_count; }

 private:
  static constexpr size_t kGrowthFactor = 16;
  static constexpr size_t kMaxPageSize = 65536;

  // Of the rows with the same values.
  struct RowCounts {
    size_t output_count = 0;
    size_t page_count = 0;
  };

  void start_page(size_t max_row_count) {
    page_size_ = page_size_
                     ? *page_size_ * kGrowthFactor
                     : row_limit_.value_or(std::max<size_t>(max_row_count, read_.min_row_count));
    const double limit = read_.get_source_limit(static_cast<double>(*page_size_));
    const bool is_last_page = *page_size_ > kMaxPageSize ||
                              (row_limit_ && limit >= static_cast<double>(*row_limit_)) ||
                              memory_.get_byte_count() * kGrowthFactor > context_.work_memory / 4;
    Value& variable = context_.variables[read_.limit_variable];
    if (is_last_page) {
      page_size_.reset();
      variable = row_limit_ && *row_limit_ <= INT64_MAX
                     ? Value::from_integer(static_cast<int64_t>(*row_limit_))
                     : Value();
    } else {
      variable = Value::from_integer(static_cast<int64_t>(limit));
    }
    for (auto& [key, counts] : row_counts_) counts.page_count = 0;
    page_ = create_operator(*node_.inputs[0], context_);
    if (is_last_page && row_limit_) page_->set_row_limit(*row_limit_);
  }

  // Returns false if an earlier page has output `row`.
  bool record_row(std::span<const Value> row) {
    key_.clear();
    for (uint32_t index = 0; index < row.size(); ++index) {
      if (index != read_.volatile_column) encode_value(row[index], key_);
    }
    auto entry = row_counts_.find(key_);
    if (entry == row_counts_.end()) {
      if (!page_size_) return true;
      memory_.reserve_bytes(sizeof(*entry) + key_.size());
      entry = row_counts_.try_emplace(key_).first;
    }
    RowCounts& counts = entry->second;
    if (++counts.page_count <= counts.output_count) return false;
    ++counts.output_count;
    return true;
  }

  const PlanNode& node_;
  const PagedReadNode& read_;
  ExecutionContext& context_;
  MemoryReservation memory_;
  // Null between pages.
  OperatorPtr page_;
  // The rows that the page should have. Empty before the first page, and for one that is certain to
  // be the last.
  std::optional<size_t> page_size_;
  std::optional<uint64_t> row_limit_;
  // By the encoded row.
  absl::flat_hash_map<std::string, RowCounts> row_counts_;
  std::string key_;
};

class ForEachChunkOperator final : public Operator {
 public:
  ForEachChunkOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node),
        context_(context),
        chunk_(create_operator(*node.inputs[0], context), context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!body_) {
      co_await context_.yield_if_needed();
      chunk_row_count_ =
          std::max({chunk_row_count_ * kGrowthFactor, max_row_count,
                    size_t{std::get<ForEachChunkNode>(node_.operation).min_row_count}});
      chunk_.clear_rows();
      co_await chunk_.buffer_rows(chunk_row_count_, /*obeys_budget=*/true);
      chunk_row_count_ = chunk_.get_row_count();
      body_ = create_body();
    }
    if (!co_await body_->read_batch(batch, max_row_count)) body_.reset();
    co_return body_ || !chunk_.has_ended();
  }

 private:
  static constexpr size_t kGrowthFactor = 4;

  OperatorPtr create_body() {
    const uint32_t index = std::get<ForEachChunkNode>(node_.operation).work_table_index;
    context_.work_tables.resize(std::max<size_t>(context_.work_tables.size(), index + 1));
    context_.work_tables[index] = &chunk_.get_rows();
    return create_operator(*node_.inputs[1], context_);
  }

  const PlanNode& node_;
  ExecutionContext& context_;
  BufferedInput chunk_;
  size_t chunk_row_count_ = 0;
  // Null between chunks.
  OperatorPtr body_;
};

}  // namespace

OperatorPtr create_paged_read_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<PagedReadOperator>(node, context);
}

OperatorPtr create_for_each_chunk_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<ForEachChunkOperator>(node, context);
}

}  // namespace tessera
