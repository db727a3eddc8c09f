#include "coordinator/commands/copy/prefetched_rows.h"

namespace tessera {

class PrefetchedRows::Reader final : public RowSource {
 public:
  explicit Reader(PrefetchedRows& rows) : rows_(rows) {}
  Task<bool> read_rows(RowBatch& batch) override { return rows_.read_rows(batch); }

 private:
  PrefetchedRows& rows_;
};

Task<bool> PrefetchedRows::prefetch_batch() {
  RowBatch batch;
  batch.reset_rows(column_count_);
  try {
    has_more_input_ = co_await input_.read_rows(batch);
  } catch (const SqlError&) {
    error_ = std::current_exception();
    co_return false;
  }
  for (size_t index = 0; index < batch.get_row_count(); ++index)
    byte_count_ += get_row_memory_size(batch.get_row(index));
  if (batch.get_row_count() > 0) prefetched_batches_.push_back(std::move(batch));
  co_return has_more_input_;
}

std::unique_ptr<RowSource> PrefetchedRows::open_reader() { return std::make_unique<Reader>(*this); }

Task<bool> PrefetchedRows::read_rows(RowBatch& batch) {
  if (!prefetched_batches_.empty()) {
    batch = std::move(prefetched_batches_.front());
    prefetched_batches_.pop_front();
  } else if (error_) {
    std::rethrow_exception(error_);
  } else if (has_more_input_) {
    has_more_input_ = co_await input_.read_rows(batch);
  }
  co_return has_more_input_ || !prefetched_batches_.empty();
}

}  // namespace tessera
