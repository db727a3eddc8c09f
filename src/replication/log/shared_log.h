#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "metadata/cluster_client.h"
#include "replication/log/segment_files.h"
#include "runtime/runtime.h"

namespace tessera {

// What the SharedLog tells one event loop. Methods are called on that loop.
class SharedLogListener {
 public:
  virtual ~SharedLogListener() = default;
  // The loop's next `batch_count` batches are durable.
  virtual void handle_durable_batches(size_t batch_count) = 0;
  // The loop must make the effects of all batches that it has submitted durable elsewhere, and then
  // call SharedLog::finish_checkpoint.
  virtual void start_checkpoint() = 0;
};

// The write-ahead log of all shards and loops of a worker. One thread at a time writes all waiting
// batches as one frame and syncs it. An I/O error terminates the process. Thread-safe.
class SharedLog {
 public:
  // Throws std::runtime_error if the log is corrupt or cannot be opened.
  SharedLog(Runtime& runtime, const ReplicationOptions& options);

  // Call it for each loop before the loops run.
  void set_listener(size_t loop_index, SharedLogListener& listener);

  // Returns the encoded records of `shard_id` that were on disk at startup. Once per shard.
  std::string take_recovered_records(ShardId shard_id);
  // See RecoveredLog::last_sequences.
  [[nodiscard]] uint64_t get_recovered_sequence(ShardId shard_id) const {
    return recovered_.last_sequences[shard_id];
  }
  [[nodiscard]] Timestamp get_recovered_ceiling() const { return recovered_.timestamp_ceiling; }
  // These return the id of the last durable frame, at startup and now, or 0 without one.
  [[nodiscard]] uint64_t get_recovered_log_id() const { return recovered_.frame_id; }
  [[nodiscard]] uint64_t get_log_id() const { return frame_id_; }
  // Sets the segment ids and the frame counts.
  void fill_report(LoopReport& report) const;

  // Makes `records` and `timestamp_ceiling` durable, atomically. Call it on loop `loop_index`.
  void submit_batch(size_t loop_index, std::string records, Timestamp timestamp_ceiling);
  void finish_checkpoint(size_t loop_index);
  // On a full disk, each segment starts a checkpoint, so that the log reuses its files.
  void set_disk_full(bool is_full) { is_disk_full_ = is_full; }

 private:
  struct Batch {
    size_t loop_index = 0;
    std::string records;
  };

  void write_batches();
  // Requires `mutex_`.
  void start_maintenance(const SegmentFiles::WriteResult& result);
  // Runs `work` on `pool`, and terminates the process if it throws.
  void submit_file_work(size_t loop_index, BlockingPool pool, Callback work);

  Runtime& runtime_;
  const SyncedFrameListener synced_frame_listener_;
  const size_t checkpoint_interval_bytes_;
  const size_t segment_size_;
  std::atomic<bool> is_disk_full_ = false;
  RecoveredLog recovered_;
  SegmentFiles files_;
  std::vector<SharedLogListener*> listeners_;
  std::atomic<uint64_t> frame_id_ = recovered_.frame_id;
  std::atomic<uint64_t> frame_count_ = recovered_.frame_count;

  std::mutex mutex_;
  std::deque<Batch> waiting_batches_;
  Timestamp timestamp_ceiling_;
  // Stays true after a failure, so that nothing is written or acknowledged afterwards.
  bool is_writing_ = false;
  bool is_creating_spare_ = false;
  size_t bytes_since_checkpoint_;
  bool has_started_checkpoint_ = false;
  // The running checkpoint covers the segments below this number. 0 if none is running.
  uint64_t checkpoint_segment_number_ = 0;
  size_t unfinished_loop_count_ = 0;
};

}  // namespace tessera
