#include "storage/write_pipeline.h"

#include <algorithm>
#include <utility>

#include "storage/key_format.h"
#include "storage/storage.pb.h"

namespace tessera {
namespace {

// Larger buffers would lengthen each flush_writes without saving much compaction.
constexpr size_t kMaxBufferSize = size_t{256} << 20;
// Each commit has a fixed cost, so an overloaded pipeline catches up sooner with larger batches.
constexpr size_t kOverloadSizeFactor = 4;

}  // namespace

WritePipeline::WritePipeline(EngineContext& context, size_t loop_index,
                             std::function<void()> on_commit)
    : context_(context),
      loop_(context.runtime.get_loop(loop_index)),
      loop_index_(loop_index),
      max_buffer_size_(std::min(kMaxBufferSize, context.key_value_store.get_write_buffer_budget() /
                                                    (2 * context.runtime.get_loop_count()))),
      on_commit_(std::move(on_commit)),
      durable_horizon_(context.horizon) {}

void WritePipeline::seal_if_full() {
  const size_t size_limit = max_buffer_size_ * (is_overloaded() ? kOverloadSizeFactor : 1);
  if (active_buffer_->get_byte_count() >= size_limit) seal_active_buffer();
}

Task<> WritePipeline::flush_writes() {
  const bool needs_batch =
      active_buffer_->get_byte_count() > 0 || context_.horizon > durable_horizon_;
  const uint64_t required_count = sealed_count_ + (needs_batch ? 1 : 0);
  // Sealing waits for the commit in progress, so that concurrent callers share one batch.
  while (committed_count_ < required_count) {
    if (committed_count_ == sealed_count_) seal_active_buffer();
    co_await commit_waiters_.wait_for_notification(loop_);
  }
}

void WritePipeline::seal_active_buffer() {
  active_buffer_->newer_buffer = std::make_shared<WriteBuffer>();
  active_buffer_ = active_buffer_->newer_buffer;
  if (sealed_count_++ == committed_count_) start_commit();
}

void WritePipeline::start_commit() {
  const Timestamp horizon = context_.horizon;
  loop_.submit_blocking(
      BlockingPool::kBackground,
      [this, buffer = oldest_buffer_.get(), horizon] {
        context_.access_store([&] { commit_buffer(*buffer, horizon); });
      },
      [this, horizon] { finish_commit(horizon); });
}

void WritePipeline::commit_buffer(const WriteBuffer& buffer, Timestamp horizon) const {
  proto::StorageEngineRecord record;
  record.set_format_version(kStorageFormatVersion);
  record.set_garbage_collection_horizon(horizon);
  const std::unique_ptr<KeyValueBatch> batch = context_.key_value_store.create_batch(loop_index_);
  batch->write_entry(make_engine_record_key(loop_index_), record.SerializeAsString());
  buffer.fill_batch(*batch, horizon);
  batch->commit_batch();
  context_.key_value_store.raise_garbage_collection_horizon(horizon);
}

void WritePipeline::finish_commit(Timestamp horizon) {
  durable_horizon_ = horizon;
  std::shared_ptr<WriteBuffer> committed_buffer = std::move(oldest_buffer_);
  oldest_buffer_ = committed_buffer->newer_buffer;
  on_commit_();
  // Freeing a full buffer takes milliseconds.
  loop_.submit_blocking(
      BlockingPool::kBackground,
      [buffer = std::move(committed_buffer)]() mutable { buffer.reset(); }, [] {});
  if (++committed_count_ < sealed_count_) start_commit();
  seal_if_full();
  commit_waiters_.notify_all();
}

}  // namespace tessera
