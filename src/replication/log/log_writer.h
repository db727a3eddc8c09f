#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "replication/log/log_format.h"
#include "replication/log/shared_log.h"

namespace tessera {

// Collects the records of one event loop iteration into one batch of the SharedLog.
class LogWriter {
 public:
  // `request_flush` is called when a batch gets its first content, and must lead to submit_batch.
  LogWriter(SharedLog& shared_log, size_t loop_index, Callback request_flush);

  // `record` is a proto::LogRecord or an EntryRecord.
  void write_record(ShardId shard_id, const auto& record) {
    open_batch();
    append_record(shard_id, record, records_);
  }
  void raise_ceiling(Timestamp timestamp_ceiling);
  [[nodiscard]] Timestamp get_durable_ceiling() const { return durable_ceiling_; }
  // Runs `callback` once all earlier records and ceilings are durable, which can be at once.
  void call_when_durable(Callback callback);
  // Returns how long the records of an earlier call have waited for their sync. Unless they still
  // wait, it starts the next measurement.
  Duration sample_sync_delay(EventLoop& loop);
  // Returns how long records have waited without any finished sync. It is counted in calls of
  // handle_tick, so a stall of the event loop does not add to it.
  [[nodiscard]] Duration get_stall_duration() const { return stall_duration_; }
  void handle_tick(Duration interval) {
    sample_tick_duration_ += interval;
    if (durable_batch_count_ < opened_batch_count_) stall_duration_ += interval;
  }

  void submit_batch();
  // Submits the last batch. Later records never become durable, so nothing acknowledges them.
  void close_log();
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  void handle_durable_batches(size_t batch_count);

 private:
  struct Waiter {
    uint64_t batch_number = 0;
    Callback callback;
  };

  void open_batch();
  [[nodiscard]] Duration discount_loop_stalls(Duration sync_delay) const;

  SharedLog& shared_log_;
  const size_t loop_index_;
  Callback request_flush_;
  std::string records_;
  Timestamp ceiling_;
  Timestamp durable_ceiling_;
  bool is_batch_open_ = false;
  bool is_closed_ = false;
  uint64_t opened_batch_count_ = 0;
  uint64_t durable_batch_count_ = 0;
  std::deque<Waiter> waiters_;
  std::optional<TimePoint> sample_start_time_;
  Duration sampled_sync_delay_{};
  // The sum of the tick intervals since `sample_start_time_`.
  Duration sample_tick_duration_{};
  Duration stall_duration_{};
};

}  // namespace tessera
