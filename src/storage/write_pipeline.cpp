#include "storage/write_pipeline.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "runtime/core_binding.h"
#include "storage/key_format.h"
#include "storage/storage.pb.h"

namespace tessera {
namespace {

// Larger buffers would lengthen each flush_writes without saving much compaction.
constexpr size_t kMaxBufferSize = size_t{256} << 20;
// Each commit has a fixed cost, so an overloaded pipeline catches up sooner with larger batches.
constexpr size_t kOverloadSizeFactor = 4;
// A commit that nobody waits for is paced to end when the active buffer has this part of its size,
// which is before has_backlog. It gets at least kMinCommitShare of a core.
constexpr double kMaxGrowthDuringCommit = 1.0 / 3;
constexpr double kMinCommitShare = 0.1;
// Each commit adds a table file that has to be compacted, however small it is.
constexpr Duration kMinReclaimInterval = 4s;
constexpr Duration kMaxReclaimDelay = 5min;
// A loop is idle if its buffer grows by less in kMinReclaimInterval.
constexpr size_t kMaxIdleGrowth = size_t{64} << 10;
// A loop is idle even while it takes a few writes per second, and should not flush for each one.
constexpr Duration kIdleGarbageDelay = 45s;

}  // namespace

void write_engine_record(KeyValueBatch& batch, uint32_t writer_index, Timestamp horizon) {
  proto::StorageEngineRecord record;
  record.set_format_version(kStorageFormatVersion);
  record.set_garbage_collection_horizon(horizon);
  batch.write_entry(make_engine_record_key(writer_index), record.SerializeAsString());
}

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
  active_size_.store(active_buffer_->get_byte_count(), std::memory_order_relaxed);
}

Task<> WritePipeline::flush_writes() {
  ++urgent_flush_count_;
  co_await flush_writes_gradually();
  --urgent_flush_count_;
}

Task<> WritePipeline::flush_writes_gradually() {
  const bool needs_batch =
      active_buffer_->get_byte_count() > 0 || context_.horizon > durable_horizon_;
  const uint64_t required_count = sealed_count_ + (needs_batch ? 1 : 0);
  // Sealing waits for the commit in progress, so that concurrent callers share one batch.
  while (committed_count_ < required_count) {
    if (committed_count_ == sealed_count_) seal_active_buffer();
    co_await commit_waiters_.wait_for_notification(loop_);
  }
}

size_t WritePipeline::count_bytes() const {
  size_t byte_count = 0;
  for (const WriteBuffer* buffer = oldest_buffer_.get(); buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    byte_count += buffer->get_byte_count();
  }
  return byte_count;
}

bool WritePipeline::can_be_bypassed(std::string_view prefix) const {
  for (const WriteBuffer* buffer = oldest_buffer_.get(); buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    if (buffer->has_deleted_prefix(prefix)) return false;
  }
  // The first commit gives a new store its format version.
  return committed_count_ > 0;
}

void WritePipeline::record_deletion(uint64_t byte_count) {
  deleted_byte_count_ += byte_count;
  if (!deletion_time_) deletion_time_ = loop_.get_time();
  start_reclaiming();
}

void WritePipeline::start_reclaiming() {
  if (!std::exchange(is_reclaiming_, true)) loop_.spawn_task(reclaim_space());
}

Task<> WritePipeline::reclaim_space() {
  co_await loop_.yield_thread();
  bool is_idle = false;
  while (deletion_time_ || garbage_time_) {
    const TimePoint now = loop_.get_time();
    const bool is_due =
        context_.is_disk_full ||
        (deletion_time_ && (is_idle || 2 * deleted_byte_count_ > active_buffer_->get_byte_count() ||
                            now - *deletion_time_ >= kMaxReclaimDelay)) ||
        (garbage_time_ && now - *garbage_time_ >= (is_idle ? kIdleGarbageDelay : kMaxReclaimDelay));
    if (is_due && !context_.key_value_store.has_compaction_backlog())
      co_await flush_writes_gradually();
    const uint64_t sealed_count = sealed_count_;
    const size_t byte_count = active_buffer_->get_byte_count();
    co_await loop_.sleep_for(kMinReclaimInterval);
    is_idle = sealed_count_ == sealed_count &&
              active_buffer_->get_byte_count() < byte_count + kMaxIdleGrowth;
  }
  is_reclaiming_ = false;
}

void WritePipeline::seal_active_buffer() {
  deleted_byte_count_ = 0;
  deletion_time_.reset();
  garbage_time_.reset();
  active_buffer_->newer_buffer = std::make_shared<WriteBuffer>();
  active_buffer_ = active_buffer_->newer_buffer;
  active_size_.store(0, std::memory_order_relaxed);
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
  const std::unique_ptr<KeyValueBatch> batch = context_.key_value_store.create_batch(loop_index_);
  const absl::Cleanup use_all_cores = [] { end_core_preference(); };
  write_engine_record(*batch, loop_index_, horizon);
  buffer.fill_batch(*batch, horizon, [&](double progress) {
    const bool is_urgent = is_commit_urgent(buffer, progress);
    prefer_unclaimed_cores(/*is_behind=*/is_urgent);
    batch->pause_if_due(is_urgent ? 1 : kMinCommitShare);
  });
  if (buffer.has_bulk_writes() && !context_.is_disk_full) batch->mark_bulk_write();
  batch->commit_batch();
  context_.key_value_store.raise_garbage_collection_horizon(horizon);
}

bool WritePipeline::is_commit_urgent(const WriteBuffer& buffer, double progress) const {
  const double growth =
      static_cast<double>(get_active_size()) / static_cast<double>(buffer.get_byte_count());
  return growth > progress * kMaxGrowthDuringCommit || urgent_flush_count_ > 0 ||
         sealed_count_ > committed_count_ + 1 || context_.is_disk_full;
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
