#include "storage/version_reader.h"

#include <utility>

#include "common/sql_error.h"
#include "storage/key_format.h"
#include "storage/pending_version_mask.h"

namespace tessera {
namespace {

// An open cursor keeps compacted files on the disk.
constexpr Duration kCursorLifetime = 1s;
constexpr size_t kMaxLoopSeekCount = 32;
// Handing a read to a thread costs more than the read, so the loop polls for the blocks instead
// (journal/cold-reads.md). A cold row can need a filter, an index and a data block in turn.
constexpr int kMaxLoopRetryCount = 4;
constexpr Duration kDiskPollInterval = 200us;
constexpr Duration kDiskPollTimeout = 10ms;

// Returns the newest version at or below the timestamp in `version_key`, if `cursor` has one.
std::optional<StoredVersion> find_version(KeyValueCursor& cursor, std::string_view version_key) {
  cursor.seek_key(version_key);
  if (!cursor.is_valid()) return std::nullopt;
  const std::string_view key = cursor.get_key();
  if (key.size() != version_key.size() || !key.starts_with(remove_timestamp(version_key))) {
    return std::nullopt;
  }
  return StoredVersion{get_timestamp(key), std::string(cursor.get_value())};
}

// What a chain of write buffers has for a row.
struct BufferedVersion {
  // Keeps the newer of the two versions.
  void merge_version(std::optional<StoredVersion> other) {
    if (other && other->commit_timestamp > version.commit_timestamp) version = std::move(*other);
  }

  StoredVersion version;
  // False if the store can have a newer visible version.
  bool is_final = false;
};

// Versions are written in timestamp order, except for the tombstones that purge pending versions.
BufferedVersion find_buffered_version(const WriteBuffer& oldest_buffer,
                                      std::string_view version_key) {
  BufferedVersion result;
  for (const WriteBuffer* buffer = &oldest_buffer; buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    WriteBuffer::Cursor cursor(*buffer);
    if (buffer->has_deleted_prefix(version_key)) result = {.is_final = true};
    std::optional<StoredVersion> version = find_version(cursor, version_key);
    if (!version || version->commit_timestamp < result.version.commit_timestamp) continue;
    result.is_final |=
        !is_tombstone(version->stored_value) || !has_pending_tag(version->stored_value);
    result.version = std::move(*version);
  }
  return result;
}

// Applies the chain from `oldest_buffer` to the store's `result` for `range`.
void merge_buffers(const WriteBuffer& oldest_buffer, ScanRange range, const ScanLimits& limits,
                   ScanResult& result) {
  const std::string_view range_end = range.end;
  for (const WriteBuffer* buffer = &oldest_buffer; buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    if (buffer->has_deleted_prefix(range.prefix)) result = {};
    range.end = result.resume_key ? *result.resume_key : range_end;
    WriteBuffer::Cursor cursor(*buffer);
    merge_newer_result(result, scan_cursor(cursor, range, limits));
  }
}

// Returns true if the reads that `cursor` has started finish within kDiskPollTimeout.
Task<bool> wait_for_reads(EventLoop& loop, KeyValueCursor& cursor) {
  const TimePoint start_time = loop.get_time();
  while (true) {
    const KeyValueCursor::ReadProgress progress = cursor.poll_reads();
    const TimePoint now = loop.get_time();
    if (progress != KeyValueCursor::ReadProgress::kRunning || now - start_time > kDiskPollTimeout) {
      co_return progress == KeyValueCursor::ReadProgress::kFinished;
    }
    // Aligned deadlines let concurrent reads share a wake-up.
    const TimePoint earliest_time = now + (now - start_time) / 4;
    co_await loop.sleep_for(earliest_time - now + kDiskPollInterval -
                            earliest_time.time_since_epoch() % kDiskPollInterval);
  }
}

}  // namespace

void check_snapshot(Timestamp snapshot, Timestamp horizon) {
  if (snapshot >= horizon) return;
  throw SqlError(SqlState::kSnapshotTooOld, "snapshot too old")
      .with_detail(fmt::format("The snapshot is {}, and the garbage collection horizon is {}.",
                               snapshot, horizon));
}

// Cursors are reused: only this loop's commits change the entries that it reads.
template <typename Function>
std::unique_ptr<KeyValueCursor> VersionReader::try_read_on_loop(bool is_point_lookup,
                                                                const Function& read) {
  std::unique_ptr<KeyValueCursor>& cursor = is_point_lookup ? point_cursor_ : scan_cursor_;
  if (!cursor) {
    cursor = context_.key_value_store.open_cursor({.may_block = false,
                                                   .is_point_lookup = is_point_lookup,
                                                   .end_key = kKeySpaceEnd,
                                                   .writer_id = loop_index_});
    if (!std::exchange(has_cursor_timer_, true)) {
      loop_.start_timer(loop_.get_time() + kCursorLifetime, [this] {
        has_cursor_timer_ = false;
        close_loop_cursors();
      });
    }
  }
  context_.access_store([&] { read(*cursor); });
  return cursor->is_incomplete() ? std::move(cursor) : nullptr;
}

template <typename Function>
Task<> VersionReader::repeat_read(std::unique_ptr<KeyValueCursor> incomplete_cursor,
                                  CursorOptions options, const Function& read) {
  for (int count = 0; count < kMaxLoopRetryCount; ++count) {
    if (!co_await wait_for_reads(loop_, *incomplete_cursor)) break;
    incomplete_cursor = try_read_on_loop(options.is_point_lookup, read);
    if (!incomplete_cursor) co_return;
  }
  incomplete_cursor.reset();
  co_await read_on_pool(options, read);
}

template <typename Function>
Task<> VersionReader::read_range(std::string_view end_key, bool is_short, const Function& read) {
  if (!is_short) {
    co_await read_on_pool({.end_key = end_key}, read);
  } else if (auto incomplete_cursor = try_read_on_loop(/*is_point_lookup=*/false, read)) {
    co_await repeat_read(std::move(incomplete_cursor), {.end_key = end_key}, read);
  }
}

void VersionReader::close_loop_cursors() {
  point_cursor_.reset();
  scan_cursor_.reset();
}

Task<> VersionReader::read_on_pool(CursorOptions options,
                                   std::function<void(KeyValueCursor&)> read) {
  options.writer_id = loop_index_;
  return loop_.run_blocking(
      BlockingPool::kRead, [&context = context_, options, read = std::move(read)] {
        context.access_store([&] { read(*context.key_value_store.open_cursor(options)); });
      });
}

void VersionReader::set_pending_writers(ShardId shard_id, PendingWriters writers) {
  if (writers.empty()) {
    pending_writers_.erase(shard_id);
  } else {
    pending_writers_[shard_id] = std::move(writers);
  }
}

// Another loop can raise the horizon at any time, so callers check their snapshot after this call.
const PendingWriters& VersionReader::get_pending_writers(ShardId shard_id) {
  static const PendingWriters kNoWriters;
  const auto found = pending_writers_.find(shard_id);
  if (found == pending_writers_.end()) return kNoWriters;
  absl::erase_if(found->second, [this](const auto& entry) {
    return entry.second.expiry_timestamp <= context_.horizon;
  });
  return found->second;
}

Task<StoredVersion> VersionReader::read_version(TableShard table, std::string_view key,
                                                Timestamp snapshot, bool is_raw) {
  assign_version_key(scratch_key_, table, key, snapshot);
  BufferedVersion result = find_buffered_version(*pipeline_.get_oldest_buffer(), scratch_key_);
  if (!result.is_final) {
    std::optional<StoredVersion> version;
    if (auto incomplete_cursor = try_read_on_loop(
            /*is_point_lookup=*/true,
            [&](KeyValueCursor& cursor) { version = find_version(cursor, scratch_key_); })) {
      result.version = co_await read_version_from_disk(std::move(incomplete_cursor), scratch_key_);
    } else {
      result.merge_version(std::move(version));
    }
  }
  if (is_raw) co_return std::move(result.version);
  if (has_pending_tag(result.version.stored_value))
    mask_pending_version(get_pending_writers(table.shard_id), snapshot, result.version);
  check_snapshot(snapshot, context_.horizon);
  co_return std::move(result.version);
}

Task<StoredVersion> VersionReader::read_version_from_disk(
    std::unique_ptr<KeyValueCursor> incomplete_cursor, std::string version_key) {
  const std::shared_ptr<WriteBuffer> oldest_buffer = pipeline_.get_oldest_buffer();
  std::optional<StoredVersion> stored_version;
  co_await repeat_read(
      std::move(incomplete_cursor), {.is_point_lookup = true},
      [&](KeyValueCursor& cursor) { stored_version = find_version(cursor, version_key); });
  BufferedVersion result = find_buffered_version(*oldest_buffer, version_key);
  if (!result.is_final) result.merge_version(std::move(stored_version));
  co_return std::move(result.version);
}

Task<ScanResult> VersionReader::scan_range(const ScanRange& range, ScanLimits limits,
                                           bool is_short) {
  const std::shared_ptr<WriteBuffer> oldest_buffer = pipeline_.get_oldest_buffer();
  ScanResult result;
  // Without a bound, the move past the last key would visit every range tombstone up to the next
  // entry, and a dropped table leaves one for each shard.
  const std::string end_key = get_prefix_end(range.prefix);
  const auto scan_store = [&](KeyValueCursor& cursor) {
    cursor.set_end_key(end_key);
    result = scan_cursor(cursor, range, limits);
  };
  co_await read_range(end_key, is_short, scan_store);
  merge_buffers(*oldest_buffer, range, limits, result);
  if (range.snapshot && !range.is_raw) {
    mask_pending_versions(get_pending_writers(find_shard_id(range.prefix).value_or(0)),
                          *range.snapshot, result);
    check_snapshot(*range.snapshot, context_.horizon);
  }
  co_return result;
}

Task<std::string> VersionReader::find_tail_start(TableShard table, const KeyRange& range,
                                                 size_t key_count) {
  const std::string prefix = make_table_prefix(table);
  const std::string end_key = get_prefix_end(prefix);
  const ScanRange stored_range{prefix, range.start, range.end, kMaxTimestamp};
  const std::shared_ptr<WriteBuffer> oldest_buffer = pipeline_.get_oldest_buffer();
  std::string start;
  const auto search_store = [&](KeyValueCursor& cursor) {
    cursor.set_end_key(end_key);
    start = tessera::find_tail_start(cursor, stored_range, key_count);
  };
  co_await read_range(end_key, /*is_short=*/key_count <= kMaxLoopSeekCount, search_store);
  for (const WriteBuffer* buffer = oldest_buffer.get(); buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    WriteBuffer::Cursor cursor(*buffer);
    start = std::max(start, tessera::find_tail_start(cursor, stored_range, key_count));
  }
  co_return start;
}

Task<ScanResult> VersionReader::scan_shard_snapshot(ShardSnapshot& source, const ScanRange& range,
                                                    ScanLimits limits) {
  ScanResult result;
  if (source.store_cursor) {
    co_await loop_.run_blocking(BlockingPool::kRead, [&] {
      const std::lock_guard lock(source.cursor_mutex);
      result =
          context_.access_store([&] { return scan_cursor(*source.store_cursor, range, limits); });
    });
  }
  merge_buffers(source.buffered_writes, range, limits, result);
  if (range.snapshot && !range.is_raw) {
    check_snapshot(*range.snapshot, source.horizon);
    mask_pending_versions(source.pending_writers, *range.snapshot, result);
  }
  co_return result;
}

}  // namespace tessera
