#include <absl/container/inlined_vector.h>
#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/merge_operator.h"

namespace tessera {

namespace {

// Rows are sorted in runs of this size and merged, so that no step blocks the event loop for long.
constexpr size_t kRunRowCount = 4096;
constexpr size_t kSpilledRowCountPerYield = 128;

// Returns a number that is smaller for a `value` that `key` puts earlier, or else equal.
uint64_t abbreviate_key(const SortKey& key, const Value& value) {
  if (value.is_null()) return key.is_nulls_first ? 0 : std::numeric_limits<uint64_t>::max();
  uint64_t prefix = 0;
  if (value.get_kind() == ValueKind::kInteger) {
    prefix = static_cast<uint64_t>(value.get_integer()) ^ uint64_t { 1 } << 63;
  } else if (value.get_kind() == ValueKind::kString) {
    std::array<unsigned char, sizeof(prefix)> bytes{};
    std::ranges::copy(value.get_string().substr(0, bytes.size()), bytes.begin());
    prefix = boost::endian::load_big_u64(bytes.data());
  }
  return key.is_descending ? ~prefix : prefix;
}

// Rows that exceed the memory budget go to a file as longer runs, which a MergeOperator reads.
class SortOperator final : public Operator {
 public:
  SortOperator(std::span<const SortKey> keys, OperatorPtr input, ExecutionContext& context)
      : keys_(keys), input_(std::move(input)), context_(context), memory_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (input_) {
      for (bool has_more = true; has_more;) {
        has_more = co_await input_->read_batch(batch, kBatchRowCount);
        co_await ComputationStep(context_, [&] { store_rows(batch); });
        if (has_more ? memory_.should_spill() : !spilled_runs_.empty()) co_await spill_rows();
      }
      column_count_ = batch.get_column_count();
      input_.reset();
      if (!spilled_runs_.empty()) {
        rows_ = {};
        merge_ = co_await merge_sorted_runs(keys_, std::move(spilled_runs_), context_);
      }
      while (sort_next_run()) co_await context_.yield_if_needed();
    } else {
      co_await context_.yield_if_needed();
    }
    if (merge_) co_return co_await merge_->read_batch(batch, max_row_count);
    batch.reset_rows(column_count_);
    batch.reserve_rows(std::min(max_row_count, order_.size()));
    while (!runs_.empty() && batch.get_row_count() < max_row_count) {
      std::ranges::move(take_first_row().subspan(keys_.size()), batch.append_row().begin());
    }
    co_return !runs_.empty();
  }

  void set_row_limit(uint64_t row_count) override { row_limit_ = row_count; }

 private:
  // A stored row. Most comparisons end at the abbreviation of its first key, without a cache miss.
  struct Entry {
    uint64_t prefix;
    size_t index;
  };

  // A sorted range of `order_`.
  struct Run {
    size_t next;
    size_t end;
  };

  // Whether stored row `left` is output before stored row `right`. Ties keep the input order.
  [[nodiscard]] bool is_ordered_before(size_t left, size_t right) const {
    const int order = compare_sort_keys(keys_, rows_.get_row(left), rows_.get_row(right));
    return order != 0 ? order < 0 : left < right;
  }

  [[nodiscard]] auto get_row_comparator() const {
    return [this](const Entry& left, const Entry& right) {
      return left.prefix != right.prefix ? left.prefix < right.prefix
                                         : is_ordered_before(left.index, right.index);
    };
  }

  // Puts the run with the first row on top of the heap.
  [[nodiscard]] auto get_run_comparator() const {
    return [this](const Run& left, const Run& right) {
      return get_row_comparator()(order_[right.next], order_[left.next]);
    };
  }

  void append_entries(size_t end_index) {
    for (size_t index = order_.size(); index < end_index; ++index) {
      order_.push_back(
          {keys_.empty() ? 0 : abbreviate_key(keys_[0], rows_.get_row(index)[0]), index});
    }
  }

  void store_rows(RowBatch& batch) {
    if (rows_.get_row_count() == 0) {
      rows_.reset_rows(keys_.size() + batch.get_column_count());
      rows_.reserve_rows(batch.get_row_count());
    }
    for (size_t row_index = 0; row_index < batch.get_row_count(); ++row_index) {
      const std::span<Value> input_row = batch.get_row(row_index);
      const std::span<Value> row = rows_.append_row();
      for (size_t index = 0; index < keys_.size(); ++index) {
        row[index] = evaluate_expression(*keys_[index].expression, input_row, context_);
      }
      if (cutoff_index_ && !is_ordered_before(rows_.get_row_count() - 1, *cutoff_index_)) {
        rows_.remove_last_row();
        continue;
      }
      std::ranges::move(input_row, row.subspan(keys_.size()).begin());
      memory_.reserve_bytes(get_row_memory_size(row) + sizeof(Entry));
    }
    if (rows_.get_row_count() >= kBatchRowCount && rows_.get_row_count() / 2 >= row_limit_) {
      discard_rows_beyond_limit();
    }
  }

  // Top-N in amortized linear time: runs whenever the stored rows have doubled.
  void discard_rows_beyond_limit() {
    append_entries(rows_.get_row_count());
    const auto last_kept = order_.begin() + row_limit_ - 1;
    std::nth_element(order_.begin(), last_kept, order_.end(), get_row_comparator());
    std::vector<bool> is_kept(order_.size());
    std::for_each(order_.begin(), last_kept + 1,
                  [&](const Entry& entry) { is_kept[entry.index] = true; });
    size_t kept_count = 0;
    for (size_t index = 0; index < is_kept.size(); ++index) {
      if (index == last_kept->index) cutoff_index_ = kept_count;
      if (is_kept[index]) {
        rows_.move_row(index, kept_count++);
      } else {
        memory_.release_bytes(get_row_memory_size(rows_.get_row(index)) + sizeof(Entry));
        std::ranges::fill(rows_.get_row(index), Value());
      }
    }
    rows_.truncate_rows(kept_count);
    order_.clear();
  }

  // Returns whether unsorted rows remain.
  bool sort_next_run() {
    const size_t start = order_.size();
    const size_t end = std::min(start + kRunRowCount, rows_.get_row_count());
    if (start == end) return false;
    append_entries(end);
    std::sort(order_.begin() + start, order_.end(), get_row_comparator());
    runs_.push_back({start, end});
    std::ranges::push_heap(runs_, get_run_comparator());
    return end < rows_.get_row_count();
  }

  std::span<Value> take_first_row() {
    std::ranges::pop_heap(runs_, get_run_comparator());
    Run& run = runs_.back();
    const std::span<Value> row = rows_.get_row(order_[run.next++].index);
    if (run.next == run.end) {
      runs_.pop_back();
    } else {
      std::ranges::push_heap(runs_, get_run_comparator());
    }
    return row;
  }

  Task<> spill_rows() {
    if (rows_.get_row_count() == 0) co_return;
    while (sort_next_run()) co_await context_.yield_if_needed();
    if (!file_) file_ = context_.spill_storage->create_file(context_.spill_quota);
    RowSpool& spool =
        *spilled_runs_.emplace_back(std::make_shared<RowSpool>(file_, context_.work_memory));
    while (!runs_.empty()) {
      const std::span<Value> row = take_first_row();
      spool.append_row(row);
      std::ranges::fill(row, Value());
      if (runs_.empty()) spool.close_block();
      if (spool.has_unwritten_blocks()) co_await spool.write_blocks();
      if (spool.get_row_count() % kSpilledRowCountPerYield == 0)
        co_await context_.yield_if_needed();
    }
    rows_.truncate_rows(0);
    order_.clear();
    cutoff_index_.reset();
    memory_.release_all_bytes();
  }

  std::span<const SortKey> keys_;
  // Null once it has been read.
  OperatorPtr input_;
  ExecutionContext& context_;
  MemoryReservation memory_;
  uint64_t row_limit_ = std::numeric_limits<uint64_t>::max();
  size_t column_count_ = 0;
  // In input order: each row's sort keys, then its columns.
  RowBatch rows_;
  // The stored row that no row within `row_limit_` follows, once known.
  std::optional<size_t> cutoff_index_;
  absl::InlinedVector<Entry, 16> order_;
  absl::InlinedVector<Run, 1> runs_;
  std::shared_ptr<SpillFile> file_;
  std::vector<RowSpoolPtr> spilled_runs_;
  OperatorPtr merge_;
};

}  // namespace

OperatorPtr create_sort_operator(std::span<const SortKey> keys, OperatorPtr input,
                                 ExecutionContext& context) {
  return std::make_unique<SortOperator>(keys, std::move(input), context);
}

}  // namespace tessera
