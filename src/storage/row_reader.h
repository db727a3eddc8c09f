#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/deleted_ranges.h"
#include "storage/fill_pacer.h"
#include "storage/key_directory_cache.h"
#include "storage/row_cache.h"
#include "storage/version_reader.h"

namespace tessera {

// The reads of one MvccStore. It answers them from the RowCache where it can, and decides which
// ranges enter the cache.
class RowReader {
 public:
  RowReader(EngineContext& context, size_t loop_index, VersionReader& version_reader);

  // See MvccStore for these six.
  Task<std::string> find_tail_start(TableShard table, const KeyRange& range, size_t key_count);
  Task<RowVersion> read_row(TableShard table, std::string_view key, Timestamp snapshot);
  void find_cached_rows(RelationId relation_id, Timestamp snapshot, std::span<RowLookup> lookups) {
    check_snapshot(snapshot, context_.horizon);
    cache_.find_rows(relation_id, snapshot, lookups);
  }
  // Reads from `source` if it is not null.
  Task<std::optional<std::string>> scan_rows(TableShard table, const KeyRange& range,
                                             Timestamp snapshot, size_t max_row_count,
                                             RowBuffer& rows, ShardSnapshot* source);
  Task<std::optional<std::string>> scan_uncached_rows(TableShard table, const KeyRange& range,
                                                      Timestamp snapshot, size_t max_row_count,
                                                      RowBuffer& rows);
  Task<std::optional<std::string>> scan_records(std::string prefix, const KeyRange& range,
                                                RowBuffer& records);

  // Every change of rows must be reported by one of these four.
  void record_write(TableShard table, std::string_view key, Timestamp commit_timestamp,
                    std::optional<std::string_view> value) {
    cache_.write_version(table, key, commit_timestamp, value);
    deleted_ranges_.record_write(table, key);
    directories_.record_write(table, key, commit_timestamp, /*is_deletion=*/!value);
  }
  // `range` is bounded.
  void invalidate_range(TableShard table, const KeyRange& range);
  void invalidate_table(TableShard table);
  void invalidate_shard(ShardId shard_id);
  KeyDirectoryCache& get_directories() { return directories_; }
  // Frees the memory that transactions have taken from the cache.
  void shrink_cache() { cache_.evict_pages(); }
  void pace_fills() { fill_pacer_.start_pacing(loop_.get_time()); }

 private:
  class Scan;

  // Decides whether a cache miss adds a range to the cache.
  bool should_fill_cache();
  // Tries to cache a short range that contains `key`.
  Task<> fill_cache_near(TableShard table, std::string_view key);
  // Caches the rows from `range.start` on, up to `limits` and `range.end`.
  Task<> fill_cache(TableShard table, KeyRange range, ScanLimits limits, bool is_short);
  // Lets later scans avoid the tombstones that `scan` has just passed. Invalidates `page`.
  void collect_tombstones(const Scan& scan, const CachePage& page);
  // Reads the next rows of `scan` without the cache.
  Task<> run_uncached_round(Scan& scan, std::string_view prefix, ShardSnapshot* source);

  EngineContext& context_;
  EventLoop& loop_;
  VersionReader& version_reader_;
  KeyDirectoryCache directories_;
  RowCache cache_;
  FillPacer fill_pacer_;
  DeletedRanges deleted_ranges_;
  // A fill during which this changes is discarded, because an import bypasses the write buffers.
  uint64_t invalidation_count_ = 0;
};

}  // namespace tessera
