#include "coordinator/copy/replayable_rows.h"

namespace tessera {

class ReplayableRows::Reader final : public RowSource {
 public:
  explicit Reader(ReplayableRows& rows) : rows_(rows) {}
  Task<bool> read_rows(RowBatch& batch) override { return rows_.read_rows(batch); }

 private:
  ReplayableRows& rows_;
};

Task<bool> ReplayableRows::prefetch_batch() {
  prefetched_batches_.emplace_back().reset_rows(column_count_);
  has_more_input_ = co_await input_.read_rows(prefetched_batches_.back());
  co_return has_more_input_;
}

std::unique_ptr<RowSource> ReplayableRows::open_reader() { return std::make_unique<Reader>(*this); }

void ReplayableRows::start_recording(std::shared_ptr<SpillFile> file, size_t work_memory) {
  recording_ = std::make_shared<RowSpool>(std::move(file), work_memory);
}

void ReplayableRows::start_replay() {
  recording_->close_block();
  replay_ = std::make_unique<SpoolReader>(std::move(recording_));
}

Task<bool> ReplayableRows::read_rows(RowBatch& batch) {
  if (replay_ && replay_index_ < replay_->get_spool().get_row_count()) {
    co_await replay_rows(batch);
    co_return true;
  }
  if (!prefetched_batches_.empty()) {
    batch = std::move(prefetched_batches_.front());
    prefetched_batches_.pop_front();
  } else if (has_more_input_) {
    // An error of the input loses the rows of `batch`, so it also discards the recording.
    RowSpoolPtr recording = std::move(recording_);
    has_more_input_ = co_await input_.read_rows(batch);
    recording_ = std::move(recording);
  }
  if (recording_) co_await record_rows(batch);
  co_return has_more_input_ || !prefetched_batches_.empty();
}

Task<> ReplayableRows::record_rows(const RowBatch& batch) {
  for (size_t index = 0; index < batch.get_row_count(); ++index)
    recording_->append_row(batch.get_row(index));
  try {
    co_await recording_->write_blocks();
  } catch (const SqlError&) {
    // A full disk must not fail a statement that needs no replay.
    recording_.reset();
  }
}

Task<> ReplayableRows::replay_rows(RowBatch& batch) {
  if (!replay_->has_row(replay_index_)) co_await replay_->load_row(replay_index_);
  while (replay_->has_row(replay_index_) && batch.get_row_count() < kBatchRowCount)
    std::ranges::move(replay_->get_row(replay_index_++), batch.append_row().begin());
}

}  // namespace tessera
