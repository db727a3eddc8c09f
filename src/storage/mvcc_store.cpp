#include "storage/mvcc_store.h"

#include <algorithm>
#include <map>
#include <stdexcept>
#include <vector>

#include "common/sql_error.h"
#include "storage/engine_context.h"
#include "storage/key_format.h"
#include "storage/range_scan.h"
#include "storage/shard_copy.h"
#include "storage/shard_snapshot.h"
#include "storage/storage.pb.h"
#include "storage/write_pipeline.h"

namespace tessera {
namespace {

constexpr size_t kMaxScanByteCount = size_t{256} << 10;
// A scan reads this many stored keys on the event loop, and the rest on another thread.
constexpr size_t kMaxLoopScanKeyCount = 64;
constexpr size_t kMaxPoolScanKeyCount = 8192;
// An open cursor keeps compacted files on the disk.
constexpr Duration kCursorLifetime = 1s;
constexpr Duration kOverloadPollInterval = 10ms;
// Copying this much of a write buffer occupies the loop for a few milliseconds.
constexpr size_t kMaxCopiedBufferSize = size_t{2} << 20;
// Clearing a larger shard is worth a flush, after which its files can be removed unread.
constexpr uint64_t kMinDiscardedSize = uint64_t{64} << 20;

// Returns the newest version at or below the timestamp in `version_key`, if `cursor` has one.
std::optional<RowVersion> find_version(KeyValueCursor& cursor, std::string_view version_key) {
  cursor.seek_key(version_key);
  if (!cursor.is_valid()) return std::nullopt;
  const std::string_view key = cursor.get_key();
  if (key.size() != version_key.size() || !key.starts_with(remove_timestamp(version_key))) {
    return std::nullopt;
  }
  return RowVersion{get_timestamp(key),
                    std::optional<std::string>(get_payload(cursor.get_value()))};
}

// Returns what the chain from `oldest_buffer` says about the row, or nothing if the store decides.
// Versions are written in timestamp order, so the newest source with a visible version has the
// newest visible version.
std::optional<RowVersion> find_buffered_version(const WriteBuffer& oldest_buffer,
                                                std::string_view version_key) {
  std::optional<RowVersion> version;
  for (const WriteBuffer* buffer = &oldest_buffer; buffer != nullptr;
       buffer = buffer->newer_buffer.get()) {
    WriteBuffer::Cursor cursor(*buffer);
    if (std::optional<RowVersion> newer_version = find_version(cursor, version_key)) {
      version = std::move(newer_version);
    } else if (buffer->has_deleted_prefix(version_key)) {
      version = RowVersion{};
    }
  }
  return version;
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

class BufferedMvccStore final : public MvccStore {
 public:
  BufferedMvccStore(EngineContext& context, size_t loop_index)
      : context_(context),
        loop_(context.runtime.get_loop(loop_index)),
        loop_index_(loop_index),
        pipeline_(context, loop_index, [this] { close_loop_cursors(); }) {}

  void write_version(TableShard table, std::string_view key, Timestamp commit_timestamp,
                     std::optional<std::string_view> value) override {
    assign_version_key(scratch_key_, table, key, commit_timestamp);
    pipeline_.get_active_buffer().write_entry(scratch_key_, value);
    pipeline_.seal_if_full();
  }

  void drop_table(TableShard table) override { delete_prefix(make_table_prefix(table)); }

  Task<RowVersion> read_row(TableShard table, std::string_view key, Timestamp snapshot) override {
    assign_version_key(scratch_key_, table, key, snapshot);
    std::optional<RowVersion> version =
        find_buffered_version(*pipeline_.get_oldest_buffer(), scratch_key_);
    if (!version && !try_read_on_loop(/*is_point_lookup=*/true, [&](KeyValueCursor& cursor) {
          version = find_version(cursor, scratch_key_);
        })) {
      version = co_await read_row_on_pool(scratch_key_);
    }
    check_snapshot(snapshot, context_.horizon);
    co_return std::move(version).value_or(RowVersion{});
  }

  Task<std::optional<std::string>> scan_rows(TableShard table, const KeyRange& range,
                                             Timestamp snapshot, size_t max_row_count,
                                             RowBuffer& rows) override {
    if (range.is_single_key && max_row_count > 0) {
      return scan_single_row(table, range.start, snapshot, rows);
    }
    return scan_range(make_table_prefix(table), range, snapshot, max_row_count, rows);
  }

  void write_record(RecordSpace space, ShardId shard_id, std::string_view key,
                    std::optional<std::string_view> value) override {
    scratch_key_.assign(make_record_prefix(space, shard_id)).append(key);
    pipeline_.get_active_buffer().write_entry(scratch_key_, value);
    pipeline_.seal_if_full();
  }

  Task<std::optional<std::string>> scan_records(RecordSpace space, ShardId shard_id,
                                                const KeyRange& range,
                                                RowBuffer& records) override {
    return scan_range(make_record_prefix(space, shard_id), range, std::nullopt, SIZE_MAX, records);
  }

  Task<> flush_writes() override { return pipeline_.flush_writes(); }

  [[nodiscard]] bool has_compaction_backlog() const override {
    return context_.key_value_store.has_compaction_backlog();
  }
  [[nodiscard]] bool is_overloaded() const override {
    return pipeline_.is_overloaded() || context_.key_value_store.is_overloaded();
  }

  [[nodiscard]] Timestamp get_garbage_collection_horizon() const override {
    return context_.horizon;
  }

  void raise_garbage_collection_horizon(Timestamp horizon) override {
    raise_atomic(context_.horizon, horizon);
  }

  std::unique_ptr<ShardExporter> export_shard(ShardId shard_id) override {
    return create_shard_exporter(context_, loop_, shard_id, *pipeline_.get_oldest_buffer());
  }

  std::shared_ptr<ShardSnapshot> create_shard_snapshot(ShardId shard_id) override {
    return std::make_shared<ShardSnapshot>(context_, shard_id, *pipeline_.get_oldest_buffer());
  }

  Task<std::optional<std::string>> scan_shard_snapshot(ShardSnapshot& shard_snapshot,
                                                       TableShard table, const KeyRange& range,
                                                       Timestamp snapshot, size_t max_row_count,
                                                       RowBuffer& rows) override {
    return scan_range(make_table_prefix(table), range, snapshot, max_row_count, rows,
                      &shard_snapshot);
  }

  Task<std::vector<uint64_t>> estimate_shard_sizes(std::vector<ShardId> shard_ids) override {
    std::vector<uint64_t> sizes;
    co_await loop_.run_blocking(BlockingPool::kRead, [&context = context_, &shard_ids, &sizes] {
      for (const ShardId shard_id : shard_ids) {
        const std::string prefix = make_shard_prefix(shard_id);
        sizes.push_back(context.access_store(
            [&] { return context.key_value_store.estimate_size(prefix, get_prefix_end(prefix)); }));
      }
    });
    for (size_t index = 0; index < sizes.size(); ++index) {
      sizes[index] += count_buffered_bytes(shard_ids[index]);
    }
    co_return sizes;
  }

  Task<> limit_buffered_writes(ShardId shard_id) override {
    // The second flush takes the writes that arrive during a long first one.
    for (int count = 0; count < 2 && count_buffered_bytes(shard_id) > kMaxCopiedBufferSize;
         ++count) {
      co_await pipeline_.flush_writes();
    }
  }

  Task<> import_shard_chunk(ShardId shard_id, std::string_view chunk) override {
    ShardImporter& importer =
        importers_.try_emplace(shard_id, context_, loop_index_, pipeline_, shard_id).first->second;
    co_await importer.write_chunk(chunk);
    if (importer.is_finished()) {
      importers_.erase(shard_id);
      close_loop_cursors();
    }
    while (is_overloaded()) co_await loop_.sleep_for(kOverloadPollInterval);
  }

  Task<> clear_shard(ShardId shard_id) override {
    importers_.erase(shard_id);
    const std::string prefix = make_shard_prefix(shard_id);
    const std::string end_key = get_prefix_end(prefix);
    KeyValueStore& store = context_.key_value_store;
    bool is_empty = count_buffered_bytes(shard_id) == 0;
    uint64_t stored_size = 0;
    co_await read_on_pool({.end_key = end_key}, [&](KeyValueCursor& cursor) {
      cursor.seek_key(prefix);
      is_empty &= !cursor.is_valid() || !cursor.get_key().starts_with(prefix);
      stored_size = store.estimate_size(prefix, end_key);
    });
    // A needless range tombstone would keep the files of an import out of the lower levels.
    if (is_empty) co_return;
    if (stored_size >= std::min<uint64_t>(kMinDiscardedSize, store.get_write_buffer_budget())) {
      co_await pipeline_.flush_writes();
      co_await loop_.run_blocking(BlockingPool::kRead, [&] {
        context_.access_store([&] { store.discard_range(prefix, end_key); });
      });
    }
    delete_prefix(prefix);
  }

 private:
  [[nodiscard]] size_t count_buffered_bytes(ShardId shard_id) const {
    size_t byte_count = 0;
    for (const WriteBuffer* buffer = pipeline_.get_oldest_buffer().get(); buffer != nullptr;
         buffer = buffer->newer_buffer.get()) {
      byte_count += buffer->get_shard_byte_count(shard_id);
    }
    return byte_count;
  }

  void delete_prefix(const std::string& prefix) {
    pipeline_.get_active_buffer().delete_prefix(prefix);
    pipeline_.seal_if_full();
  }

  static void check_snapshot(Timestamp snapshot, Timestamp horizon) {
    if (snapshot >= horizon) return;
    throw SqlError(SqlState::kSnapshotTooOld, "snapshot too old")
        .with_detail(fmt::format("The snapshot is {}, and the garbage collection horizon is {}.",
                                 snapshot, horizon));
  }

  // Calls `read` with a non-blocking cursor, and returns false if that became incomplete. Cursors
  // are reused: only this loop's commits change the entries that it reads.
  template <typename Function>
  bool try_read_on_loop(bool is_point_lookup, const Function& read) {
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
    if (cursor->is_incomplete()) cursor.reset();
    return cursor != nullptr;
  }

  void close_loop_cursors() {
    point_cursor_.reset();
    scan_cursor_.reset();
  }

  // Calls `read` with a new cursor on a thread that may block.
  template <typename Function>
  Task<> read_on_pool(CursorOptions options, Function read) {
    options.writer_id = loop_index_;
    return loop_.run_blocking(BlockingPool::kRead, [&context = context_, options, read] {
      context.access_store([&] { read(*context.key_value_store.open_cursor(options)); });
    });
  }

  Task<std::optional<RowVersion>> read_row_on_pool(std::string version_key) {
    const std::shared_ptr<WriteBuffer> oldest_buffer = pipeline_.get_oldest_buffer();
    std::optional<RowVersion> stored_version;
    co_await read_on_pool({.is_point_lookup = true}, [&](KeyValueCursor& cursor) {
      stored_version = find_version(cursor, version_key);
    });
    std::optional<RowVersion> version = find_buffered_version(*oldest_buffer, version_key);
    co_return version ? std::move(version) : std::move(stored_version);
  }

  Task<std::optional<std::string>> scan_single_row(TableShard table, std::string_view key,
                                                   Timestamp snapshot, RowBuffer& rows) {
    const RowVersion version = co_await read_row(table, key, snapshot);
    if (version.value) rows.append_row(key, *version.value);
    co_return std::nullopt;
  }

  // Reads the start of `range` from the store and the buffers. A round is bounded in time and size.
  Task<ScanResult> scan_round(const ScanRange& range, ScanLimits limits, bool is_first_round) {
    const std::shared_ptr<WriteBuffer> oldest_buffer = pipeline_.get_oldest_buffer();
    ScanResult result;
    // Without a bound, the move past the last key would visit every range tombstone up to the next
    // entry, and a dropped table leaves one for each shard.
    const std::string end_key = get_prefix_end(range.prefix);
    const auto scan_store = [&](KeyValueCursor& cursor) {
      cursor.set_end_key(end_key);
      result = scan_cursor(cursor, range, limits);
    };
    if (is_first_round) limits.max_key_count = std::min(limits.max_key_count, kMaxLoopScanKeyCount);
    if (!is_first_round || !try_read_on_loop(/*is_point_lookup=*/false, scan_store)) {
      co_await read_on_pool({.end_key = end_key}, scan_store);
    }
    if (range.snapshot) check_snapshot(*range.snapshot, context_.horizon);
    merge_buffers(*oldest_buffer, range, limits, result);
    co_return result;
  }

  Task<ScanResult> scan_snapshot_round(ShardSnapshot& source, const ScanRange& range,
                                       ScanLimits limits) {
    if (range.snapshot) check_snapshot(*range.snapshot, source.horizon);
    ScanResult result;
    if (source.store_cursor) {
      co_await loop_.run_blocking(BlockingPool::kRead, [&] {
        const std::lock_guard lock(source.cursor_mutex);
        result =
            context_.access_store([&] { return scan_cursor(*source.store_cursor, range, limits); });
      });
    }
    merge_buffers(source.buffered_writes, range, limits, result);
    co_return result;
  }

  // Reads from `source` if it is not null.
  Task<std::optional<std::string>> scan_range(std::string prefix, const KeyRange& range,
                                              std::optional<Timestamp> snapshot,
                                              size_t max_row_count, RowBuffer& rows,
                                              ShardSnapshot* source = nullptr) {
    const std::string single_key_end = range.is_single_key ? range.start + '\0' : "";
    ScanRange remainder{prefix, range.start, range.is_single_key ? single_key_end : range.end,
                        snapshot};
    std::string resume_key;
    size_t row_count = 0;
    size_t byte_count = 0;
    for (size_t round_index = 0;; ++round_index) {
      // A long run of tombstones must not take one round for every `max_row_count` of them.
      const size_t min_key_count = round_index == 0 ? 1 : kMaxLoopScanKeyCount * round_index;
      const ScanLimits limits{
          std::min(std::max(max_row_count - row_count, min_key_count), kMaxPoolScanKeyCount),
          kMaxScanByteCount - byte_count};
      ScanResult result =
          co_await (source == nullptr ? scan_round(remainder, limits, round_index == 0)
                                      : scan_snapshot_round(*source, remainder, limits));
      for (size_t index = 0; index < result.entries.get_row_count(); ++index) {
        const std::optional<std::string_view> value = get_payload(result.entries.get_value(index));
        if (!value) continue;
        const std::string_view key = result.entries.get_key(index);
        if (row_count == max_row_count) co_return std::string(key);
        rows.append_row(key, *value);
        ++row_count;
        byte_count += key.size() + value->size();
      }
      // Stopping at half the size avoids a last round for a few bytes.
      if (!result.resume_key || row_count == max_row_count || byte_count > kMaxScanByteCount / 2) {
        co_return std::move(result.resume_key);
      }
      resume_key = std::move(*result.resume_key);
      remainder.start = resume_key;
    }
  }

  EngineContext& context_;
  EventLoop& loop_;
  const size_t loop_index_;
  WritePipeline pipeline_;
  std::map<ShardId, ShardImporter> importers_;
  std::unique_ptr<KeyValueCursor> point_cursor_;
  std::unique_ptr<KeyValueCursor> scan_cursor_;
  bool has_cursor_timer_ = false;
  // Avoids an allocation per operation. Its contents do not survive a suspension.
  std::string scratch_key_;
};

// Checks the format version and returns the durable horizon.
Timestamp read_engine_records(KeyValueStore& key_value_store) {
  const std::unique_ptr<KeyValueCursor> cursor = key_value_store.open_cursor({});
  Timestamp horizon = 0;
  cursor->seek_key("");
  if (cursor->is_valid() && !is_engine_record_key(cursor->get_key())) {
    throw std::runtime_error("the key-value store has entries but no format version");
  }
  for (; cursor->is_valid() && is_engine_record_key(cursor->get_key()); cursor->move_next()) {
    proto::StorageEngineRecord record;
    if (!record.ParseFromString(std::string(cursor->get_value())) ||
        record.format_version() != kStorageFormatVersion) {
      throw std::runtime_error(fmt::format("the key-value store has format version {}; expected {}",
                                           record.format_version(), kStorageFormatVersion));
    }
    horizon = std::max(horizon, record.garbage_collection_horizon());
  }
  return horizon;
}

class BufferedStorageEngine final : public StorageEngine {
 public:
  BufferedStorageEngine(Runtime& runtime, KeyValueStore& key_value_store)
      : context_{runtime, key_value_store, read_engine_records(key_value_store)} {
    key_value_store.raise_garbage_collection_horizon(context_.horizon);
    for (size_t loop_index = 0; loop_index < runtime.get_loop_count(); ++loop_index) {
      stores_.push_back(std::make_unique<BufferedMvccStore>(context_, loop_index));
    }
  }

  MvccStore& get_store(size_t loop_index) override { return *stores_.at(loop_index); }

 private:
  EngineContext context_;
  std::vector<std::unique_ptr<MvccStore>> stores_;
};

}  // namespace

std::unique_ptr<StorageEngine> create_storage_engine(Runtime& runtime,
                                                     KeyValueStore& key_value_store) {
  return std::make_unique<BufferedStorageEngine>(runtime, key_value_store);
}

}  // namespace tessera
