#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "runtime/wait_queue.h"
#include "storage/engine_context.h"
#include "storage/write_buffer.h"

namespace tessera {

// Adds the format version and `horizon` to `batch`, before any other entry.
void write_engine_record(KeyValueBatch& batch, uint32_t writer_index, Timestamp horizon);

// One event loop's chain of write buffers. The newest one takes writes. The others are sealed, and
// are committed to the KeyValueStore on a background thread, oldest first and one batch each, so a
// crash keeps a prefix of the writes.
class WritePipeline {
 public:
  // `on_commit` runs on the loop when a buffer leaves the chain because the store has its contents.
  WritePipeline(EngineContext& context, size_t loop_index, std::function<void()> on_commit);

  // The caller must call seal_if_full after each group of writes that has to be atomic.
  WriteBuffer& get_active_buffer() { return *active_buffer_; }
  void seal_if_full();
  // Follow WriteBuffer::newer_buffer from it for the rest of the chain.
  [[nodiscard]] const std::shared_ptr<WriteBuffer>& get_oldest_buffer() const {
    return oldest_buffer_;
  }
  // True if the buffers exceed this loop's share of the memory budget.
  [[nodiscard]] bool is_overloaded() const { return sealed_count_ - committed_count_ > 1; }
  // True if the active buffer is half full while an older one is being committed.
  [[nodiscard]] bool has_backlog() const {
    return sealed_count_ > committed_count_ &&
           active_buffer_->get_byte_count() >= max_buffer_size_ / 2;
  }
  // Returns when all earlier writes, and the current horizon, are durable.
  Task<> flush_writes();
  // The same, without making the commits urgent.
  Task<> flush_writes_gradually();
  [[nodiscard]] size_t count_bytes() const;
  // The active buffer deletes `byte_count` bytes. To free the space, it is committed before it is
  // full if deletions outweigh its other contents, if the loop is idle, or after a few minutes.
  void record_deletion(uint64_t byte_count);
  // The active buffer has a row version. If such versions can make much space obsolete, it is
  // committed within a few minutes even if it does not fill, so that compactions see them.
  void record_version(bool is_tombstone) {
    if (!garbage_time_ && (is_tombstone || active_buffer_->get_byte_count() >= kMinGarbageSize)) {
      garbage_time_ = loop_.get_time();
      start_reclaiming();
    }
  }
  // Returns about the size of the active buffer. Thread-safe.
  [[nodiscard]] size_t get_active_size() const { return active_size_; }
  // True if a batch with keys that start with `prefix` may be committed ahead of the buffers.
  [[nodiscard]] bool can_be_bypassed(std::string_view prefix) const;

 private:
  static constexpr size_t kMinGarbageSize = size_t{1} << 20;

  void start_reclaiming();
  Task<> reclaim_space();
  void seal_active_buffer();
  void start_commit();
  void finish_commit(Timestamp horizon);
  // These two run on a background thread.
  void commit_buffer(const WriteBuffer& buffer, Timestamp horizon) const;
  // True if the commit of `buffer`, which has reached `progress` from 0 to 1, must not pause.
  [[nodiscard]] bool is_commit_urgent(const WriteBuffer& buffer, double progress) const;

  EngineContext& context_;
  EventLoop& loop_;
  const size_t loop_index_;
  const size_t max_buffer_size_;
  std::function<void()> on_commit_;
  std::shared_ptr<WriteBuffer> active_buffer_ = std::make_shared<WriteBuffer>();
  std::shared_ptr<WriteBuffer> oldest_buffer_ = active_buffer_;
  // The background thread reads these three.
  std::atomic<uint64_t> sealed_count_ = 0;
  std::atomic<uint64_t> committed_count_ = 0;
  std::atomic<int> urgent_flush_count_ = 0;
  Timestamp durable_horizon_;
  WaitQueue commit_waiters_;
  // What the active buffer deletes, and since when.
  std::optional<TimePoint> deletion_time_;
  uint64_t deleted_byte_count_ = 0;
  std::optional<TimePoint> garbage_time_;
  bool is_reclaiming_ = false;
  std::atomic<size_t> active_size_ = 0;
};

}  // namespace tessera
