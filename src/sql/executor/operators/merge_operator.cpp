#include "sql/executor/operators/merge_operator.h"

#include <algorithm>
#include <utility>

namespace tessera {

namespace {

// Each run holds one decoded block.
constexpr size_t kMaxMergedRunCount = 64;

class MergeOperator final : public Operator {
 public:
  MergeOperator(std::span<const SortKey> keys, std::span<const RowSpoolPtr> runs,
                size_t omitted_column_count, ExecutionContext& context)
      : keys_(keys), omitted_column_count_(omitted_column_count), context_(context) {
    runs_.reserve(runs.size());
    for (const RowSpoolPtr& run : runs) runs_.push_back({SpoolReader(run)});
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    const auto is_later = [this](Run* left, Run* right) {
      const int order = compare_sort_keys(keys_, left->get_row(), right->get_row());
      return order != 0 ? order > 0 : left > right;
    };
    if (heap_.empty()) {
      for (Run& run : runs_) {
        co_await run.reader.load_row(0);
        heap_.push_back(&run);
      }
      std::ranges::make_heap(heap_, is_later);
    }
    batch.reset_rows(runs_[0].get_column_count() - omitted_column_count_);
    for (size_t byte_count = 0;
         !heap_.empty() && batch.get_row_count() < max_row_count && byte_count < kBatchByteCount;) {
      std::ranges::pop_heap(heap_, is_later);
      Run& run = *heap_.back();
      byte_count += get_row_memory_size(run.get_row());
      std::ranges::move(run.get_row().subspan(omitted_column_count_), batch.append_row().begin());
      if (++run.next_index == run.reader.get_spool().get_row_count()) {
        heap_.pop_back();
        continue;
      }
      if (!run.reader.has_row(run.next_index)) co_await run.reader.load_row(run.next_index);
      std::ranges::push_heap(heap_, is_later);
    }
    co_return !heap_.empty();
  }

 private:
  struct Run {
    SpoolReader reader;
    size_t next_index = 0;

    std::span<Value> get_row() { return reader.get_row(next_index); }
    [[nodiscard]] size_t get_column_count() const { return reader.get_spool().get_column_count(); }
  };

  std::span<const SortKey> keys_;
  size_t omitted_column_count_;
  ExecutionContext& context_;
  std::vector<Run> runs_;
  std::vector<Run*> heap_;
};

}  // namespace

Task<OperatorPtr> merge_sorted_runs(std::span<const SortKey> keys, std::vector<RowSpoolPtr> runs,
                                    ExecutionContext& context) {
  while (runs.size() > kMaxMergedRunCount) {
    const std::vector<RowSpoolPtr> short_runs = std::exchange(runs, {});
    const std::shared_ptr<SpillFile> file = context.spill_storage->create_file(context.spill_quota);
    for (size_t start = 0; start < short_runs.size(); start += kMaxMergedRunCount) {
      const size_t count = std::min(short_runs.size() - start, kMaxMergedRunCount);
      MergeOperator merge(keys, std::span(short_runs).subspan(start, count), 0, context);
      runs.push_back(std::make_shared<RowSpool>(file, context.work_memory));
      co_await write_all_rows(merge, *runs.back());
    }
  }
  co_return std::make_unique<MergeOperator>(keys, runs, keys.size(), context);
}

}  // namespace tessera
