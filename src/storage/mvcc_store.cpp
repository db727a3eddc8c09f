#include "storage/mvcc_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <bitset>
#include <map>
#include <stdexcept>
#include <vector>

#include "storage/change_index.h"
#include "storage/engine_context.h"
#include "storage/header_summary.h"
#include "storage/key_format.h"
#include "storage/row_reader.h"
#include "storage/shard_copy.h"
#include "storage/shard_snapshot.h"
#include "storage/space_manager.h"
#include "storage/spill_registry.h"
#include "storage/storage.pb.h"
#include "storage/write_pipeline.h"

namespace tessera {
namespace {

constexpr Duration kOverloadPollInterval = 10ms;
// Copying this much of a write buffer occupies the loop for a few milliseconds.
constexpr size_t kMaxCopiedBufferSize = size_t{2} << 20;
// Clearing a larger shard is worth a flush, after which its files can be removed unread.
constexpr uint64_t kMinDiscardedSize = uint64_t{64} << 20;
constexpr size_t kMaxChangeScanSize = size_t{256} << 10;
constexpr size_t kMaxPendingScanSize = size_t{256} << 10;
// A scan of more keys runs on another thread.
constexpr size_t kShortPendingScanKeyCount = 64;

class BufferedMvccStore final : public MvccStore {
 public:
  BufferedMvccStore(EngineContext& context, size_t loop_index)
      : context_(context),
        loop_(context.runtime.get_loop(loop_index)),
        loop_index_(loop_index),
        pipeline_(context, loop_index, [this] { version_reader_.close_loop_cursors(); }),
        version_reader_(context, loop_index, pipeline_),
        row_reader_(context, loop_index, version_reader_) {}

  SpillRegistry& get_spill_registry() { return spill_registry_; }

  void write_version(TableShard table, std::string_view key, Timestamp commit_timestamp,
                     std::optional<std::string_view> value, const VersionHeader& header) override {
    if (table.relation_id == kDefinitionLogId) {
      if (has_change_index_[table.shard_id])
        write_change_entry(table, key, commit_timestamp, value.value_or(""));
      return;
    }
    row_reader_.record_write(table, key, commit_timestamp, value);
    spill_registry_.record_write(table);
    header_summary_.record_version(table, key, commit_timestamp, header, /*is_tombstone=*/!value);
    buffer_version(table, key, commit_timestamp, value, header);
    if (has_change_index_[table.shard_id])
      write_change_entry(table, key, commit_timestamp, header.write_history);
    pipeline_.seal_if_full();
  }

  // No read changes, so the caches stay valid.
  void write_pending_version(TableShard table, std::string_view key, Timestamp timestamp,
                             std::optional<std::string_view> value,
                             const VersionHeader& header) override {
    buffer_version(table, key, timestamp, value, header);
    pipeline_.seal_if_full();
  }

  void set_pending_writers(ShardId shard_id, PendingWriters writers) override {
    version_reader_.set_pending_writers(shard_id, std::move(writers));
  }

  void reserve_purge_space(ShardId shard_id, uint64_t byte_count) override {
    total_purge_size_ += byte_count - std::exchange(purge_sizes_[shard_id], byte_count);
  }

  void invalidate_cached_rows(TableShard table, const KeyRange& range) override {
    row_reader_.invalidate_range(table, range);
  }

  Task<PendingVersions> scan_pending_versions(TableShard table, const KeyRange& range,
                                              uint64_t writer_id, Timestamp max_timestamp,
                                              size_t max_key_count,
                                              ShardSnapshot* source) override {
    PendingVersions versions;
    const auto add_version = [&](std::string_view key, Timestamp timestamp,
                                 std::string_view value) {
      if (is_tombstone(value) || decode_version(value).header.pending_tag.writer_id != writer_id)
        return;
      versions.entries.append_row(key, value);
      versions.timestamps.push_back(timestamp);
    };
    if (range.is_single_key && source == nullptr) {
      const StoredVersion version =
          co_await version_reader_.read_version(table, range.start, max_timestamp, /*is_raw=*/true);
      add_version(range.start, version.commit_timestamp, version.stored_value);
      co_return versions;
    }
    const std::string prefix = make_table_prefix(table);
    const std::string end_key = range.is_single_key ? range.start + '\0' : range.end;
    const ScanRange stored_range{prefix, range.start, end_key, max_timestamp, /*is_raw=*/true};
    const ScanLimits limits{max_key_count, kMaxPendingScanSize};
    ScanResult result = co_await (
        source == nullptr ? version_reader_.scan_range(stored_range, limits,
                                                       max_key_count <= kShortPendingScanKeyCount)
                          : version_reader_.scan_shard_snapshot(*source, stored_range, limits));
    for (size_t index = 0; index < result.entries.get_row_count(); ++index) {
      add_version(result.entries.get_key(index), result.timestamps[index],
                  result.entries.get_value(index));
    }
    versions.resume_key = std::move(result.resume_key);
    co_return versions;
  }

  void set_change_indexing(ShardId shard_id, bool is_enabled) override {
    has_change_index_[shard_id] = is_enabled;
  }

  [[nodiscard]] bool has_change_index(ShardId shard_id) const override {
    return has_change_index_[shard_id];
  }

  void index_version(TableShard table, std::string_view key, Timestamp commit_timestamp) override {
    if (has_change_index_[table.shard_id]) write_change_entry(table, key, commit_timestamp, "");
    pipeline_.seal_if_full();
  }

  Task<std::optional<std::string>> scan_change_index(ShardId shard_id, const KeyRange& range,
                                                     size_t max_key_count,
                                                     RowBuffer& keys) override {
    const std::string prefix = make_table_prefix({kChangeIndexId, shard_id});
    ScanResult result = co_await version_reader_.scan_range(
        {prefix, range.start, range.end, kMaxTimestamp}, {max_key_count, kMaxChangeScanSize},
        /*is_short=*/max_key_count <= kShortChangeScanKeyCount);
    keys = std::move(result.entries);
    co_return std::move(result.resume_key);
  }

  void drop_table(TableShard table) override {
    row_reader_.invalidate_table(table);
    spill_registry_.remove_spill(table);
    // Finding the size would block.
    pipeline_.record_deletion(/*byte_count=*/0);
    delete_prefix(make_table_prefix(table));
  }

  Task<RowVersion> read_row(TableShard table, std::string_view key, Timestamp snapshot) override {
    return row_reader_.read_row(table, key, snapshot);
  }

  void find_cached_rows(RelationId relation_id, Timestamp snapshot,
                        std::span<RowLookup> lookups) override {
    row_reader_.find_cached_rows(relation_id, snapshot, lookups);
  }

  Task<StoredVersion> read_stored_version(TableShard table, std::string_view key,
                                          Timestamp snapshot) override {
    return version_reader_.read_version(table, key, snapshot);
  }

  [[nodiscard]] HeaderBounds get_header_bounds(TableShard table,
                                               std::string_view key) const override {
    return header_summary_.get_bounds(table, key);
  }

  Task<std::optional<std::string>> scan_rows(TableShard table, const KeyRange& range,
                                             Timestamp snapshot, size_t max_row_count,
                                             RowBuffer& rows) override {
    if (range.is_single_key && max_row_count > 0) {
      return scan_single_row(table, range.start, snapshot, rows);
    }
    return row_reader_.scan_rows(table, range, snapshot, max_row_count, rows, nullptr);
  }

  Task<std::optional<std::string>> scan_uncached_rows(TableShard table, const KeyRange& range,
                                                      Timestamp snapshot, size_t max_row_count,
                                                      RowBuffer& rows) override {
    return row_reader_.scan_uncached_rows(table, range, snapshot, max_row_count, rows);
  }

  Task<std::string> find_tail_start(TableShard table, const KeyRange& range,
                                    size_t key_count) override {
    return row_reader_.find_tail_start(table, range, key_count);
  }

  ShardMatches search_shards(const ShardSearch& search, std::span<const ShardId> shard_ids,
                             Timestamp snapshot) override {
    // The reads then report that the snapshot is too old.
    if (snapshot < context_.horizon) return {};
    return row_reader_.get_directories().search_shards(search, shard_ids, snapshot);
  }

  Task<> record_empty_read(TableShard table) override {
    return row_reader_.get_directories().record_empty_read(table);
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
    return row_reader_.scan_records(make_record_prefix(space, shard_id), range, records);
  }

  void pace_cache_fills() override { row_reader_.pace_fills(); }

  Task<> flush_writes() override { return pipeline_.flush_writes(); }
  Task<> flush_writes_gradually() override { return pipeline_.flush_writes_gradually(); }

  [[nodiscard]] bool has_write_backlog() const override {
    return pipeline_.has_backlog() || context_.key_value_store.has_compaction_backlog() ||
           is_overloaded();
  }

  [[nodiscard]] bool is_overloaded() const override {
    return pipeline_.is_overloaded() || context_.key_value_store.is_overloaded();
  }

  [[nodiscard]] bool is_disk_full() const override { return context_.is_disk_full; }
  [[nodiscard]] bool is_disk_space_low() const override { return context_.is_disk_space_low; }
  [[nodiscard]] bool is_spill_space_exhausted() const override {
    return context_.is_spill_space_exhausted;
  }
  // Returns the disk space that writes can take which nobody can refuse. Thread-safe.
  [[nodiscard]] uint64_t get_unwritten_size() const {
    return pipeline_.get_active_size() + total_purge_size_;
  }

  Task<Timestamp> reclaim_space() override {
    if (pipeline_.count_bytes() > 0) co_await pipeline_.flush_writes();
    co_return co_await tessera::reclaim_space(context_, loop_, {});
  }

  Task<> rewrite_rows(std::vector<ShardId> shard_ids,
                      std::vector<RelationId> relation_ids) override {
    std::ranges::sort(relation_ids);
    relation_ids.erase(std::ranges::unique(relation_ids).begin(), relation_ids.end());
    ReclaimOptions options;
    for (const ShardId shard_id : shard_ids) {
      for (const RelationId relation_id : relation_ids) {
        const std::string prefix = make_table_prefix({relation_id, shard_id});
        options.rewritten_ranges.push_back({prefix, get_prefix_end(prefix)});
      }
    }
    co_await pipeline_.flush_writes();
    co_await tessera::reclaim_space(context_, loop_, std::move(options));
  }

  [[nodiscard]] Timestamp get_garbage_collection_horizon() const override {
    return context_.horizon;
  }

  void raise_garbage_collection_horizon(Timestamp horizon) override {
    raise_atomic(context_.horizon, horizon);
  }

  TransactionMemory& get_transaction_memory() override { return transaction_memory_; }

  std::unique_ptr<ShardExporter> export_shard(ShardId shard_id) override {
    return create_shard_exporter(context_, loop_, shard_id, pipeline_.get_oldest_buffer());
  }

  std::shared_ptr<ShardSnapshot> create_shard_snapshot(ShardId shard_id) override {
    // The snapshot's horizon must not be below the one that has expired writers.
    PendingWriters pending_writers = version_reader_.get_pending_writers(shard_id);
    auto snapshot =
        std::make_shared<ShardSnapshot>(context_, shard_id, pipeline_.get_oldest_buffer());
    snapshot->copy_buffered_writes();
    snapshot->pending_writers = std::move(pending_writers);
    return snapshot;
  }

  Task<std::optional<std::string>> scan_shard_snapshot(ShardSnapshot& shard_snapshot,
                                                       TableShard table, const KeyRange& range,
                                                       Timestamp snapshot, size_t max_row_count,
                                                       RowBuffer& rows) override {
    return row_reader_.scan_rows(table, range, snapshot, max_row_count, rows, &shard_snapshot);
  }

  Task<std::vector<uint64_t>> estimate_shard_sizes(std::vector<ShardId> shard_ids,
                                                   std::vector<RelationId> relation_ids) override {
    std::vector<uint64_t> sizes(shard_ids.size());
    // The write buffers come first, so that a concurrent flush cannot hide their entries.
    for (size_t index = 0; index < sizes.size(); ++index) {
      if (relation_ids.empty()) sizes[index] += count_buffered_bytes(shard_ids[index]);
      for (const RelationId id : relation_ids) {
        sizes[index] += count_buffered_bytes(
            make_table_prefix({.relation_id = id, .shard_id = shard_ids[index]}));
      }
    }
    co_await loop_.run_blocking(BlockingPool::kRead, [&, &context = context_] {
      const auto estimate_size = [&](const std::string& prefix) {
        return context.access_store(
            [&] { return context.key_value_store.estimate_size(prefix, get_prefix_end(prefix)); });
      };
      for (size_t index = 0; index < sizes.size(); ++index) {
        if (relation_ids.empty())
          sizes[index] += estimate_size(make_shard_prefix(shard_ids[index]));
        for (const RelationId id : relation_ids) {
          sizes[index] +=
              estimate_size(make_table_prefix({.relation_id = id, .shard_id = shard_ids[index]}));
        }
      }
    });
    co_return sizes;
  }

  Task<> limit_buffered_writes(ShardId shard_id, double min_share) override {
    // The second flush takes the writes that arrive during a long first one.
    for (int count = 0; count < 2; ++count) {
      const size_t byte_count = count_buffered_bytes(shard_id);
      if (byte_count <= kMaxCopiedBufferSize ||
          static_cast<double>(byte_count) <
              min_share * static_cast<double>(pipeline_.count_bytes())) {
        break;
      }
      co_await pipeline_.flush_writes();
    }
  }

  Task<bool> import_shard_chunk(ShardId shard_id, std::string_view chunk) override {
    ShardImporter& importer =
        importers_.try_emplace(shard_id, context_, loop_index_, pipeline_, shard_id).first->second;
    const bool is_buffered = co_await importer.write_chunk(chunk);
    row_reader_.invalidate_shard(shard_id);
    if (importer.is_finished()) {
      importers_.erase(shard_id);
      version_reader_.close_loop_cursors();
    }
    while (is_overloaded()) co_await loop_.sleep_for(kOverloadPollInterval);
    co_return is_buffered;
  }

  Task<> replay_shard_chunk(ShardId shard_id, std::string_view chunk) override {
    ShardImporter importer(context_, loop_index_, pipeline_, shard_id);
    co_await importer.write_chunk(chunk);
    row_reader_.invalidate_shard(shard_id);
    while (pipeline_.is_overloaded()) co_await loop_.sleep_for(kOverloadPollInterval);
  }

  Task<> clear_shard(ShardId shard_id) override {
    spill_registry_.remove_shard(shard_id);
    importers_.erase(shard_id);
    const std::string prefix = make_shard_prefix(shard_id);
    const std::string end_key = get_prefix_end(prefix);
    KeyValueStore& store = context_.key_value_store;
    const size_t buffered_size = count_buffered_bytes(shard_id);
    bool is_empty = buffered_size == 0;
    uint64_t stored_size = 0;
    co_await version_reader_.read_on_pool({.end_key = end_key}, [&](KeyValueCursor& cursor) {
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
    row_reader_.invalidate_shard(shard_id);
    pipeline_.record_deletion(stored_size + buffered_size);
    delete_prefix(prefix);
  }

 private:
  void buffer_version(TableShard table, std::string_view key, Timestamp timestamp,
                      std::optional<std::string_view> value, const VersionHeader& header) {
    assign_version_key(scratch_key_, table, key, timestamp);
    pipeline_.get_active_buffer().write_entry(scratch_key_, value, header);
    pipeline_.get_active_buffer().record_timestamp(timestamp);
    pipeline_.record_version(/*is_tombstone=*/!value);
  }

  void write_change_entry(TableShard table, std::string_view key, Timestamp commit_timestamp,
                          std::string_view details) {
    if (table.relation_id > kChangeIndexId) return;
    encode_change_key({commit_timestamp, table.relation_id, key}, scratch_change_key_);
    assign_version_key(scratch_key_, {kChangeIndexId, table.shard_id}, scratch_change_key_,
                       commit_timestamp);
    VersionHeader header;
    if (!details.empty()) header.successor_key = details;
    pipeline_.get_active_buffer().write_entry(scratch_key_, std::nullopt, header);
    pipeline_.get_active_buffer().record_timestamp(commit_timestamp);
    pipeline_.record_version(/*is_tombstone=*/true);
  }

  [[nodiscard]] size_t count_buffered_bytes(ShardId shard_id) const {
    size_t byte_count = 0;
    for (const WriteBuffer* buffer = pipeline_.get_oldest_buffer().get(); buffer != nullptr;
         buffer = buffer->newer_buffer.get()) {
      byte_count += buffer->get_shard_byte_count(shard_id);
    }
    return byte_count;
  }

  void resize_caches() {
    row_reader_.shrink_cache();
    context_.key_value_store.limit_block_cache(context_.memory_pool.get_unreserved_size());
  }

  [[nodiscard]] size_t count_buffered_bytes(const std::string& prefix) const {
    size_t byte_count = 0;
    for (const WriteBuffer* buffer = pipeline_.get_oldest_buffer().get(); buffer != nullptr;
         buffer = buffer->newer_buffer.get()) {
      WriteBuffer::Cursor cursor(*buffer);
      for (cursor.seek_key(prefix); cursor.is_valid() && cursor.get_key().starts_with(prefix);
           cursor.move_next()) {
        byte_count += cursor.get_key().size() + cursor.get_value().size();
      }
    }
    return byte_count;
  }

  void delete_prefix(const std::string& prefix) {
    pipeline_.get_active_buffer().delete_prefix(prefix);
    pipeline_.seal_if_full();
  }

  Task<std::optional<std::string>> scan_single_row(TableShard table, std::string_view key,
                                                   Timestamp snapshot, RowBuffer& rows) {
    const RowVersion version = co_await read_row(table, key, snapshot);
    if (version.value) rows.append_row(key, *version.value);
    co_return std::nullopt;
  }

  EngineContext& context_;
  EventLoop& loop_;
  const size_t loop_index_;
  WritePipeline pipeline_;
  VersionReader version_reader_;
  RowReader row_reader_;
  TransactionMemory transaction_memory_{context_.memory_pool, [this] { resize_caches(); }};
  std::map<ShardId, ShardImporter> importers_;
  // Avoids an allocation per operation. Its contents do not survive a suspension.
  std::string scratch_key_;
  std::string scratch_change_key_;
  std::bitset<kMaxShardCount> has_change_index_;
  SpillRegistry spill_registry_;
  std::map<ShardId, uint64_t> purge_sizes_;
  std::atomic<uint64_t> total_purge_size_ = 0;
  HeaderSummary header_summary_;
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
        !is_readable_storage_format(record.format_version())) {
      throw std::runtime_error(fmt::format("the key-value store has format version {}; expected {}",
                                           record.format_version(), kStorageFormatVersion));
    }
    horizon = std::max(horizon, record.garbage_collection_horizon());
  }
  return horizon;
}

class BufferedStorageEngine final : public StorageEngine {
 public:
  BufferedStorageEngine(Runtime& runtime, KeyValueStore& key_value_store,
                        size_t transaction_memory_size)
      : context_{runtime, key_value_store, read_engine_records(key_value_store),
                 SharedMemoryPool(transaction_memory_size)} {
    key_value_store.raise_garbage_collection_horizon(context_.horizon);
    for (size_t loop_index = 0; loop_index < runtime.get_loop_count(); ++loop_index) {
      stores_.push_back(std::make_unique<BufferedMvccStore>(context_, loop_index));
    }
  }

  MvccStore& get_store(size_t loop_index) override { return *stores_.at(loop_index); }
  void start_space_management(uint64_t log_reserve_size) override {
    const auto count_pending_bytes = [this, log_reserve_size] {
      uint64_t byte_count = log_reserve_size;
      for (const auto& store : stores_) byte_count += store->get_unwritten_size();
      return byte_count;
    };
    start_space_manager(context_, count_pending_bytes, [this] {
      std::vector<TableShard> spills;
      for (const auto& store : stores_) store->get_spill_registry().append_spills(spills);
      return spills;
    });
  }

 private:
  EngineContext context_;
  std::vector<std::unique_ptr<BufferedMvccStore>> stores_;
};

}  // namespace

std::unique_ptr<StorageEngine> create_storage_engine(Runtime& runtime,
                                                     KeyValueStore& key_value_store,
                                                     size_t transaction_memory_size) {
  return std::make_unique<BufferedStorageEngine>(runtime, key_value_store, transaction_memory_size);
}

}  // namespace tessera
