#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "storage/engine_context.h"
#include "storage/mvcc_store.h"
#include "storage/range_scan.h"
#include "storage/shard_snapshot.h"
#include "storage/write_pipeline.h"

namespace tessera {

// Throws SqlError 72000 if `snapshot` is below `horizon`.
void check_snapshot(Timestamp snapshot, Timestamp horizon);

// Reads one event loop's write buffers and the KeyValueStore as one source. A result includes all
// writes up to the time at which it is returned.
class VersionReader {
 public:
  VersionReader(EngineContext& context, size_t loop_index, const WritePipeline& pipeline)
      : context_(context),
        loop_(context.runtime.get_loop(loop_index)),
        loop_index_(loop_index),
        pipeline_(pipeline) {}

  void set_pending_writers(ShardId shard_id, PendingWriters writers);
  // Omits those that have expired. The result is valid until the next suspension.
  const PendingWriters& get_pending_writers(ShardId shard_id);

  // See MvccStore::read_stored_version and ScanRange::is_raw.
  Task<StoredVersion> read_version(TableShard table, std::string_view key, Timestamp snapshot,
                                   bool is_raw = false);
  // Reads the start of `range`. If `is_short`, it first tries that on the event loop.
  Task<ScanResult> scan_range(const ScanRange& range, ScanLimits limits, bool is_short);
  Task<ScanResult> scan_shard_snapshot(ShardSnapshot& source, const ScanRange& range,
                                       ScanLimits limits);
  // See MvccStore::find_tail_start.
  Task<std::string> find_tail_start(TableShard table, const KeyRange& range, size_t key_count);
  // Calls `read` with a new cursor of the store, on a thread that may block.
  Task<> read_on_pool(CursorOptions options, std::function<void(KeyValueCursor&)> read);
  // Call it after every change of the store's entries of this loop.
  void close_loop_cursors();

 private:
  // Calls `read` with a non-blocking cursor. Returns that cursor if it has become incomplete.
  template <typename Function>
  std::unique_ptr<KeyValueCursor> try_read_on_loop(bool is_point_lookup, const Function& read);
  // Calls `read` again after the disk reads that `incomplete_cursor` has started, until a call is
  // complete. The last resort is read_on_pool with `options`.
  template <typename Function>
  Task<> repeat_read(std::unique_ptr<KeyValueCursor> incomplete_cursor, CursorOptions options,
                     const Function& read);
  // Calls `read` on the event loop if `is_short` and possible, and otherwise on the pool.
  template <typename Function>
  Task<> read_range(std::string_view end_key, bool is_short, const Function& read);
  Task<StoredVersion> read_version_from_disk(std::unique_ptr<KeyValueCursor> incomplete_cursor,
                                             std::string version_key);

  EngineContext& context_;
  EventLoop& loop_;
  const size_t loop_index_;
  const WritePipeline& pipeline_;
  std::unique_ptr<KeyValueCursor> point_cursor_;
  std::unique_ptr<KeyValueCursor> scan_cursor_;
  bool has_cursor_timer_ = false;
  absl::flat_hash_map<ShardId, PendingWriters> pending_writers_;
  // Avoids an allocation per read. Its contents do not survive a suspension.
  std::string scratch_key_;
};

}  // namespace tessera
