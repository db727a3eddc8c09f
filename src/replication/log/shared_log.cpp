#include "replication/log/shared_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/corruption_error.h"
#include "common/metrics.h"
#include "runtime/core_binding.h"

namespace tessera {
namespace {

void record_frame(uint64_t byte_count, std::chrono::duration<double> duration) {
  static prometheus::Counter& byte_counter =
      get_counter("log_written_bytes_total", "Bytes written to the log.");
  thread_local prometheus::Histogram& histogram = get_duration_histogram(
      "log_sync_duration_seconds", "Time to write and sync one frame of the log.");
  byte_counter.Increment(static_cast<double>(byte_count));
  histogram.Observe(duration.count());
}

// A frame takes no further batch once it has this size, which bounds the latency of one sync.
constexpr size_t kTargetFrameSize = size_t{4} << 20;

}  // namespace

SharedLog::SharedLog(Runtime& runtime, const ReplicationOptions& options)
    : runtime_(runtime),
      synced_frame_listener_(options.synced_frame_listener),
      checkpoint_interval_bytes_(options.checkpoint_interval_bytes),
      segment_size_(options.segment_size),
      files_(runtime.get_file_system(), options, runtime.get_loop(0).generate_random(), recovered_),
      listeners_(runtime.get_loop_count()),
      timestamp_ceiling_(recovered_.timestamp_ceiling),
      bytes_since_checkpoint_(recovered_.file_byte_count) {}

void SharedLog::set_listener(size_t loop_index, SharedLogListener& listener) {
  listeners_[loop_index] = &listener;
}

std::string SharedLog::take_recovered_records(ShardId shard_id) {
  return std::move(recovered_.shard_records[shard_id]);
}

void SharedLog::fill_report(LoopReport& report) const {
  report.first_segment_id = recovered_.segment_ids.back();
  report.frame_count = frame_count_;
  report.recovered_segment_ids = recovered_.segment_ids;
  report.recovered_frame_count = recovered_.frame_count;
}

void SharedLog::submit_batch(size_t loop_index, std::string records, Timestamp timestamp_ceiling) {
  {
    const std::lock_guard lock(mutex_);
    waiting_batches_.push_back({loop_index, std::move(records)});
    timestamp_ceiling_ = std::max(timestamp_ceiling_, timestamp_ceiling);
    if (std::exchange(is_writing_, true)) return;
  }
  submit_file_work(loop_index, BlockingPool::kLog, [this] { write_batches(); });
}

void SharedLog::write_batches() {
  std::vector<std::string> body_parts;
  std::vector<size_t> batch_counts(listeners_.size());
  std::unique_lock lock(mutex_);
  while (!waiting_batches_.empty()) {
    for (size_t size = 0; size < kTargetFrameSize && !waiting_batches_.empty();) {
      Batch& batch = waiting_batches_.front();
      size += batch.records.size();
      ++batch_counts[batch.loop_index];
      body_parts.push_back(std::move(batch.records));
      waiting_batches_.pop_front();
    }
    const Timestamp timestamp_ceiling = timestamp_ceiling_;
    lock.unlock();

    const auto start_time = std::chrono::steady_clock::now();
    const SegmentFiles::WriteResult result = files_.write_frame(body_parts, timestamp_ceiling);
    frame_id_ = result.frame_id;
    synced_frame_listener_(recovered_.segment_ids.back(), ++frame_count_);
    record_frame(result.byte_count, std::chrono::steady_clock::now() - start_time);
    for (size_t loop_index = 0; loop_index < listeners_.size(); ++loop_index) {
      const size_t batch_count = std::exchange(batch_counts[loop_index], 0);
      if (batch_count == 0) continue;
      runtime_.get_loop(loop_index).post_callback([listener = listeners_[loop_index], batch_count] {
        listener->handle_durable_batches(batch_count);
      });
    }
    body_parts.clear();
    prefer_unclaimed_cores();

    lock.lock();
    start_maintenance(result);
  }
  is_writing_ = false;
}

void SharedLog::start_maintenance(const SegmentFiles::WriteResult& result) {
  if (!is_creating_spare_ && !files_.has_spare_file()) {
    is_creating_spare_ = true;
    runtime_.get_loop(0).post_callback([this] {
      submit_file_work(0, BlockingPool::kBackground, [this] {
        files_.create_spare_file();
        const std::lock_guard lock(mutex_);
        is_creating_spare_ = false;
      });
    });
  }

  bytes_since_checkpoint_ += result.byte_count;
  const size_t interval_size = is_disk_full_ ? segment_size_ : checkpoint_interval_bytes_;
  if (bytes_since_checkpoint_ < interval_size || checkpoint_segment_number_ != 0) return;
  // Workers log at the same rate, and would all flush at the same time. So the second interval is
  // shortened by a part that the salted frame id selects.
  bytes_since_checkpoint_ =
      std::exchange(has_started_checkpoint_, true) ? 0 : result.frame_id % interval_size / 4 * 3;
  // The segment of the frame just written stays, and with it the highest timestamp ceiling.
  checkpoint_segment_number_ = result.segment_number;
  unfinished_loop_count_ = listeners_.size();
  for (size_t loop_index = 0; loop_index < listeners_.size(); ++loop_index) {
    runtime_.get_loop(loop_index).post_callback([listener = listeners_[loop_index]] {
      listener->start_checkpoint();
    });
  }
}

void SharedLog::finish_checkpoint(size_t loop_index) {
  std::unique_lock lock(mutex_);
  if (--unfinished_loop_count_ > 0) return;
  const uint64_t segment_number = checkpoint_segment_number_;
  lock.unlock();
  submit_file_work(loop_index, BlockingPool::kBackground, [this, segment_number] {
    files_.release_segments(segment_number);
    const std::lock_guard release_lock(mutex_);
    checkpoint_segment_number_ = 0;
  });
}

void SharedLog::submit_file_work(size_t loop_index, BlockingPool pool, Callback work) {
  auto guarded_work = [this, work = std::move(work)]() mutable {
    try {
      work();
    } catch (const CorruptionError& error) {
      runtime_.terminate_on_corruption(fmt::format("could not write the log: {}", error.what()));
    } catch (const std::runtime_error& error) {
      runtime_.terminate_process(fmt::format("could not write the log: {}", error.what()));
    }
  };
  runtime_.get_loop(loop_index).submit_blocking(pool, std::move(guarded_work), [] {});
}

}  // namespace tessera
