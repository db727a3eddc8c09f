#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"
#include "common/row_buffer.h"
#include "common/shard_search.h"
#include "runtime/runtime.h"
#include "storage/pending_versions.h"
#include "storage/version_header.h"

namespace tessera {

class KeyValueStore;
class ShardSnapshot;
class TransactionMemory;

// The rows of one relation on one shard.
struct TableShard {
  RelationId relation_id = 0;
  ShardId shard_id = 0;
};

struct RowVersion {
  // 0 if the key has no version.
  Timestamp commit_timestamp = 0;
  // Empty if the row is deleted or has no version.
  std::optional<std::string> value;
};

// A version with its header.
struct StoredVersion {
  // 0 if the key has no version.
  Timestamp commit_timestamp = 0;
  // The input of decode_version.
  std::string stored_value;
};

// The start of a key range, as MvccStore::scan_pending_versions returns it.
struct PendingVersions {
  // The values are the input of decode_version.
  RowBuffer entries;
  std::vector<Timestamp> timestamps;
  // The start of the unread remainder of the range.
  std::optional<std::string> resume_key;
};

// Upper bounds on the commit timestamps of one key's versions with certain headers.
struct HeaderBounds {
  // For VersionHeader::ends_prior_row.
  Timestamp row_end_timestamp = 0;
  // For VersionHeader::has_update_lock and locks_prior_version.
  Timestamp update_lock_timestamp = 0;
};

// Unversioned key spaces.
enum class RecordSpace : uint8_t {
  // Replicated shard state other than rows. It is part of a shard's copy.
  kShardState,
  // State of the local replica, such as its checkpoint. It is never copied.
  kReplicaState,
};

// A consistent copy of a shard's rows and kShardState records as of its creation.
class ShardExporter {
 public:
  virtual ~ShardExporter() = default;
  // Returns the next chunk for import_shard_chunk, of at most about 1 MiB, or nothing at the end.
  virtual Task<std::optional<std::string>> read_chunk() = 0;
  // Returns the estimated fraction of the shard that has been read.
  [[nodiscard]] virtual double get_progress() const = 0;
};

// One event loop's access to the worker's multi-version rows. Not thread-safe. While the process
// runs, all reads and writes of one shard must go through the same MvccStore.
//
// Writes never block or fail, are idempotent, and are visible to this object's later reads. They
// are durable after flush_writes; a crash keeps a prefix of them. Reads that miss the cache, and
// long scans, run on other threads. Reference arguments must outlive the returned task.
// An I/O error or corruption terminates the process.
class MvccStore {
 public:
  virtual ~MvccStore() = default;

  // An empty `value` deletes the row. The versions of one key are written in timestamp order,
  // except that a log replay repeats earlier writes. Until it has repeated all of a key's later
  // writes too, a read can return the replayed version.
  virtual void write_version(TableShard table, std::string_view key, Timestamp commit_timestamp,
                             std::optional<std::string_view> value,
                             const VersionHeader& header) = 0;
  void write_version(TableShard table, std::string_view key, Timestamp commit_timestamp,
                     std::optional<std::string_view> value) {
    write_version(table, key, commit_timestamp, value, VersionHeader{});
  }
  // Writes a pending version, whose header has a PendingTag, for a key without a row. With an empty
  // `value`, it purges the hidden version at `timestamp` - 1, and can follow newer versions.
  virtual void write_pending_version(TableShard table, std::string_view key, Timestamp timestamp,
                                     std::optional<std::string_view> value,
                                     const VersionHeader& header) = 0;
  // Replaces those of the shard. They are not stored. After a commit, call invalidate_cached_rows
  // for the keys of its versions.
  virtual void set_pending_writers(ShardId shard_id, PendingWriters writers) = 0;
  // Keeps that much disk space free for purging the shard's pending versions.
  virtual void reserve_purge_space(ShardId shard_id, uint64_t byte_count) = 0;
  // `range` is bounded.
  virtual void invalidate_cached_rows(TableShard table, const KeyRange& range) = 0;
  // Reads about `max_key_count` keys, and returns those whose newest version at or below
  // `max_timestamp` is a pending one of `writer_id`. `source` can be null.
  virtual Task<PendingVersions> scan_pending_versions(TableShard table, const KeyRange& range,
                                                      uint64_t writer_id, Timestamp max_timestamp,
                                                      size_t max_key_count,
                                                      ShardSnapshot* source) = 0;
  // Discards all versions eventually. The relation is never read on this shard again.
  virtual void drop_table(TableShard table) = 0;

  // While it is enabled, write_version also writes the shard's change index (change_index.h).
  virtual void set_change_indexing(ShardId shard_id, bool is_enabled) = 0;
  [[nodiscard]] virtual bool has_change_index(ShardId shard_id) const = 0;
  // Adds a committed pending version to that index, if it is enabled.
  virtual void index_version(TableShard table, std::string_view key,
                             Timestamp commit_timestamp) = 0;
  // Replaces `keys` by about `max_key_count` first keys of that index in `range`, and returns the
  // next one, if any. Entries at or below the garbage collection horizon can be missing.
  virtual Task<std::optional<std::string>> scan_change_index(ShardId shard_id,
                                                             const KeyRange& range,
                                                             size_t max_key_count,
                                                             RowBuffer& keys) = 0;

  // Returns the newest version at or below `snapshot`. Reads throw SqlError 72000 if `snapshot` is
  // below the garbage collection horizon.
  virtual Task<RowVersion> read_row(TableShard table, std::string_view key, Timestamp snapshot) = 0;
  // Like read_row for each of `lookups`, but answers only from the row cache.
  virtual void find_cached_rows(RelationId relation_id, Timestamp snapshot,
                                std::span<RowLookup> lookups) = 0;
  // Like read_row, but it neither reads nor fills the row cache, which has no headers.
  virtual Task<StoredVersion> read_stored_version(TableShard table, std::string_view key,
                                                  Timestamp snapshot) = 0;
  // Covers the calls of this object's write_version, and uses only memory.
  [[nodiscard]] virtual HeaderBounds get_header_bounds(TableShard table,
                                                       std::string_view key) const = 0;
  // Appends the rows of `range` that are visible at `snapshot` to `rows`, in key order, stopping
  // after `max_row_count` rows, about 256 KiB, or many invisible rows. Returns the start of the
  // unread remainder of `range`, or nothing if the range is finished.
  virtual Task<std::optional<std::string>> scan_rows(TableShard table, const KeyRange& range,
                                                     Timestamp snapshot, size_t max_row_count,
                                                     RowBuffer& rows) = 0;

  // Like scan_rows, but it neither reads nor fills the row cache. `range` is no single key.
  virtual Task<std::optional<std::string>> scan_uncached_rows(TableShard table,
                                                              const KeyRange& range,
                                                              Timestamp snapshot,
                                                              size_t max_row_count,
                                                              RowBuffer& rows) = 0;

  // Returns a key of `range` from which on it has about `key_count` rows, deleted ones included, or
  // its start. `range` is no single key, and `key_count` is at least 1.
  virtual Task<std::string> find_tail_start(TableShard table, const KeyRange& range,
                                            size_t key_count) = 0;

  // Finds the keys that `shard_ids`, which are ascending, can have at `snapshot`. It uses only
  // memory, and knows a shard only after enough calls of record_empty_read.
  virtual ShardMatches search_shards(const ShardSearch& search, std::span<const ShardId> shard_ids,
                                     Timestamp snapshot) = 0;
  // Call it when a read of many shards has found no row on one of them, whose log has been
  // replayed.
  virtual Task<> record_empty_read(TableShard table) = 0;

  // An empty `value` deletes the record.
  virtual void write_record(RecordSpace space, ShardId shard_id, std::string_view key,
                            std::optional<std::string_view> value) = 0;
  // Like scan_rows, for records.
  virtual Task<std::optional<std::string>> scan_records(RecordSpace space, ShardId shard_id,
                                                        const KeyRange& range,
                                                        RowBuffer& records) = 0;

  // Call it when a shard starts to get reads, so that caching its rows does not delay the others.
  virtual void pace_cache_fills() = 0;

  // Returns when all earlier writes through this object are durable.
  virtual Task<> flush_writes() = 0;
  // Like flush_writes, but a busy worker spreads the work over the time in which a third as many
  // writes follow.
  virtual Task<> flush_writes_gradually() = 0;
  // True well before is_overloaded. Bulk writers pause then, so that other writers need not.
  [[nodiscard]] virtual bool has_write_backlog() const = 0;
  // True while flushes or compactions are behind. Writers must then pause: the store never stalls.
  [[nodiscard]] virtual bool is_overloaded() const = 0;
  // True while the free disk space is below a reserve. Writes still succeed, but callers must
  // refuse new ones that free no space.
  [[nodiscard]] virtual bool is_disk_full() const = 0;
  // True while the free disk space is below twice that reserve, or is_disk_full holds.
  [[nodiscard]] virtual bool is_disk_space_low() const = 0;
  // True while the free disk space would not suffice to merge more spilled rows, so callers must
  // also refuse the deletions of transactions that spill. It implies is_disk_full.
  [[nodiscard]] virtual bool is_spill_space_exhausted() const = 0;
  // Does now what the engine does within minutes: compacts where much space is garbage. Returns the
  // horizon that would let a later call free more, or kMaxTimestamp.
  virtual Task<Timestamp> reclaim_space() = 0;
  // Removes all garbage of the relations. `shard_ids` are ascending.
  virtual Task<> rewrite_rows(std::vector<ShardId> shard_ids,
                              std::vector<RelationId> relation_ids) = 0;
  // Allows the removal of versions that no snapshot at or above `horizon` can see. The horizon is
  // worker-wide, never decreases, is durable before it is used, and travels with a shard's copy.
  virtual void raise_garbage_collection_horizon(Timestamp horizon) = 0;
  [[nodiscard]] virtual Timestamp get_garbage_collection_horizon() const = 0;

  // Transactions charge their locks and writes to it. The caches shrink to make space.
  virtual TransactionMemory& get_transaction_memory() = 0;

  // Returns the approximate space that each shard takes, on the disk and in write buffers. Any
  // `relation_ids` restrict it to their rows.
  virtual Task<std::vector<uint64_t>> estimate_shard_sizes(
      std::vector<ShardId> shard_ids, std::vector<RelationId> relation_ids) = 0;
  // Flushes if the shard's buffered writes, which the next two methods copy, are many and at least
  // `min_share` of all buffered writes. Only create_shard_snapshot copies them on the event loop.
  virtual Task<> limit_buffered_writes(ShardId shard_id, double min_share) = 0;
  virtual std::unique_ptr<ShardExporter> export_shard(ShardId shard_id) = 0;
  // The result keeps the shard's present rows readable after clear_shard.
  virtual std::shared_ptr<ShardSnapshot> create_shard_snapshot(ShardId shard_id) = 0;
  // Like scan_rows.
  virtual Task<std::optional<std::string>> scan_shard_snapshot(
      ShardSnapshot& shard_snapshot, TableShard table, const KeyRange& range, Timestamp snapshot,
      size_t max_row_count, RowBuffer& rows) = 0;
  // Takes an exporter's chunks in order, into an empty shard, which is readable after the last one.
  // Waits while the store is overloaded. Throws std::runtime_error if `chunk` is malformed or has
  // another format version.
  //
  // Returns true for chunks that are ordinary writes, which come first. The others bypass the write
  // buffer: they are durable after the last chunk, and so is the preceding clear_shard, but a crash
  // can keep them without any other earlier write.
  virtual Task<bool> import_shard_chunk(ShardId shard_id, std::string_view chunk) = 0;
  // Repeats, in order, the ordinary writes of an import that a crash can have lost.
  virtual Task<> replay_shard_chunk(ShardId shard_id, std::string_view chunk) = 0;
  // Deletes the shard's rows and kShardState records. A crash that keeps all earlier writes, but
  // not this deletion, can leave any part of them.
  virtual Task<> clear_shard(ShardId shard_id) = 0;
};

// The MvccStores of one worker.
class StorageEngine {
 public:
  virtual ~StorageEngine() = default;
  virtual MvccStore& get_store(size_t loop_index) = 0;
  // Starts to reclaim space in the background, and to measure the free space, of which the log can
  // take `log_reserve_size` bytes at any time. Call it once, before the loops run.
  virtual void start_space_management(uint64_t log_reserve_size) = 0;
};

inline constexpr size_t kUnlimitedMemorySize = SIZE_MAX / 2;

// Throws std::runtime_error if `key_value_store`, which must outlive the result, has another
// format version. The caches get only what transactions leave of `transaction_memory_size`.
std::unique_ptr<StorageEngine> create_storage_engine(
    Runtime& runtime, KeyValueStore& key_value_store,
    size_t transaction_memory_size = kUnlimitedMemorySize);

}  // namespace tessera
