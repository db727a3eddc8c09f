#include "replication/log/log_writer.h"

#include "replication/protocol_constants.h"

namespace tessera {
namespace {

constexpr size_t kInitialBatchCapacity = 4096;

}  // namespace

LogWriter::LogWriter(SharedLog& shared_log, size_t loop_index, Callback request_flush)
    : shared_log_(shared_log),
      loop_index_(loop_index),
      request_flush_(std::move(request_flush)),
      ceiling_(shared_log.get_recovered_ceiling()),
      durable_ceiling_(ceiling_) {}

void LogWriter::open_batch() {
  if (std::exchange(is_batch_open_, true)) return;
  ++opened_batch_count_;
  records_.reserve(kInitialBatchCapacity);
  request_flush_();
}

void LogWriter::raise_ceiling(Timestamp timestamp_ceiling) {
  if (timestamp_ceiling <= ceiling_) return;
  ceiling_ = timestamp_ceiling;
  open_batch();
  call_when_durable([this, timestamp_ceiling] { durable_ceiling_ = timestamp_ceiling; });
}

void LogWriter::call_when_durable(Callback callback) {
  if (durable_batch_count_ == opened_batch_count_) return callback();
  waiters_.push_back({opened_batch_count_, std::move(callback)});
}

// A busy event loop learns of a finished sync late, but runs no ticks meanwhile.
Duration LogWriter::discount_loop_stalls(Duration sync_delay) const {
  return std::min(sync_delay, sample_tick_duration_ + kReplicationTickInterval);
}

Duration LogWriter::sample_sync_delay(EventLoop& loop) {
  const TimePoint now = loop.get_time();
  if (sample_start_time_)
    return std::max(sampled_sync_delay_, discount_loop_stalls(now - *sample_start_time_));
  const Duration previous_delay = sampled_sync_delay_;
  sample_start_time_ = now;
  sample_tick_duration_ = {};
  call_when_durable([this, &loop, now] {
    sampled_sync_delay_ = discount_loop_stalls(loop.get_time() - now);
    sample_start_time_.reset();
  });
  return previous_delay;
}

void LogWriter::submit_batch() {
  if (!std::exchange(is_batch_open_, false)) return;
  std::string records = std::exchange(records_, {});
  if (!is_closed_) shared_log_.submit_batch(loop_index_, std::move(records), ceiling_);
}

void LogWriter::close_log() {
  submit_batch();
  is_closed_ = true;
}

void LogWriter::handle_durable_batches(size_t batch_count) {
  durable_batch_count_ += batch_count;
  stall_duration_ = {};
  while (!waiters_.empty() && waiters_.front().batch_number <= durable_batch_count_) {
    Callback callback = std::move(waiters_.front().callback);
    waiters_.pop_front();
    callback();
  }
}

}  // namespace tessera
