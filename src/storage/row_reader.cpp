#include "storage/row_reader.h"

#include <algorithm>
#include <utility>

#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr size_t kMaxScanByteCount = size_t{256} << 10;
// A scan reads this many stored keys on the event loop, and the rest on another thread.
constexpr size_t kMaxLoopScanKeyCount = 64;
constexpr size_t kMaxPoolScanKeyCount = 8192;
// A scan returns after this many cached pages and uncached rounds, or consecutive rounds, even if
// it has found no visible row. Its caller can then yield, and notice a cancellation.
constexpr size_t kMaxScanStepCount = 64;
constexpr size_t kMaxScanRoundCount = 16;
// A scan compacts a page in which it has passed this many tombstones that no snapshot needs.
constexpr size_t kMinRemovedTombstoneCount = 8;
constexpr size_t kPrefetchDistance = 6;
constexpr size_t kFillKeyCount = 128;
// A full cache takes a few rows on one in kAdmissionInterval misses. Frequently read rows enter it
// soon, and reads that are spread over much more data than it holds pay little for it.
constexpr uint64_t kAdmissionInterval = 32;
constexpr size_t kAdmittedKeyCount = 8;

}  // namespace

// The position and the limits of one call that scans.
class RowReader::Scan {
 public:
  Scan(const KeyRange& range, std::optional<Timestamp> snapshot, size_t max_row_count,
       RowBuffer& rows)
      : snapshot(snapshot),
        start(range.start),
        end(range.is_single_key ? range.start + '\0' : range.end),
        remaining_row_count(max_row_count),
        rows_(rows) {}

  // Takes the rows of `page`, which contains `start`. Returns false if it has stopped at a row
  // whose visible version is not cached.
  bool take_page(const CachePage& page, Timestamp page_snapshot, Timestamp horizon) {
    tombstones = {};
    const bool is_last_page =
        page.get_end_key().empty() || (!end.empty() && end <= page.get_end_key());
    const size_t first_index = start == page.start_key ? 0 : page.find_lower_bound(start);
    for (size_t index = 0; index < kPrefetchDistance; ++index)
      page.prefetch_row(first_index + index);
    for (size_t index = first_index; index < page.get_row_count(); ++index) {
      page.prefetch_row(index + kPrefetchDistance);
      const CachedRow row = page.get_row(index);
      if (is_last_page && !end.empty() && row.key >= end) break;
      if (!row.can_respond(page_snapshot)) {
        start = row.key;
        return false;
      }
      if (row.value && !take_row(row.key, *row.value)) return true;
      if (row.value) continue;
      ++tombstones.count;
      if (row.commit_timestamp <= horizon) ++tombstones.obsolete_count;
      tombstones.newest_timestamp = std::max(tombstones.newest_timestamp, row.commit_timestamp);
    }
    advance_to(is_last_page ? std::nullopt : std::optional(page.get_end_key()));
    return true;
  }

  void skip_to(const std::string& key) {
    advance_to(!end.empty() && end <= key ? std::nullopt : std::optional(key));
  }

  void take_result(ScanResult result) {
    for (size_t index = 0; index < result.entries.get_row_count(); ++index) {
      const std::optional<std::string_view> value = get_payload(result.entries.get_value(index));
      if (value && !take_row(result.entries.get_key(index), *value)) return;
    }
    advance_to(std::move(result.resume_key));
  }

  // Returns the limits of the next read without the cache.
  ScanLimits start_round() {
    // A long run of tombstones must not take one round for every `max_row_count` of them.
    const size_t min_key_count = std::max<size_t>(1, kMaxLoopScanKeyCount * round_count);
    const size_t max_key_count = round_count++ == 0 ? kMaxLoopScanKeyCount : kMaxPoolScanKeyCount;
    return {std::min(std::max(remaining_row_count, min_key_count), max_key_count),
            kMaxScanByteCount - byte_count_};
  }

  [[nodiscard]] bool is_done() const { return is_finished_ || is_full_; }
  std::optional<std::string> take_remainder() {
    return is_finished_ ? std::nullopt : std::optional(std::move(start));
  }

  // Empty for records.
  const std::optional<Timestamp> snapshot;
  std::string start;
  const std::string end;
  size_t remaining_row_count;
  size_t round_count = 0;
  // Those that the last take_page has passed. An obsolete one is not above the horizon.
  struct {
    size_t count = 0;
    size_t obsolete_count = 0;
    Timestamp newest_timestamp = 0;
  } tombstones;

 private:
  // Returns false, and ends the call before the row, if the row limit has been reached.
  bool take_row(std::string_view key, std::string_view value) {
    if (remaining_row_count == 0) {
      start = key;
      is_full_ = true;
      return false;
    }
    rows_.append_row(key, value);
    --remaining_row_count;
    byte_count_ += key.size() + value.size();
    return true;
  }

  void advance_to(std::optional<std::string> resume_key) {
    is_finished_ = !resume_key;
    if (resume_key) start = std::move(*resume_key);
    // Stopping at half the size avoids a last round for a few bytes.
    is_full_ = remaining_row_count == 0 || byte_count_ > kMaxScanByteCount / 2;
  }

  RowBuffer& rows_;
  size_t byte_count_ = 0;
  bool is_finished_ = false;
  bool is_full_ = false;
};

RowReader::RowReader(EngineContext& context, size_t loop_index, VersionReader& version_reader)
    : context_(context),
      loop_(context.runtime.get_loop(loop_index)),
      version_reader_(version_reader),
      directories_(version_reader, context.key_value_store.get_row_cache_budget() /
                                       context.runtime.get_loop_count() / 2),
      cache_(context, directories_.get_memory_size()) {}

Task<std::string> RowReader::find_tail_start(TableShard table, const KeyRange& range,
                                             size_t key_count) {
  if (std::optional<std::string> start_key = cache_.find_tail_start(table, range, key_count))
    co_return std::move(*start_key);
  co_return co_await version_reader_.find_tail_start(table, range, key_count);
}

Task<RowVersion> RowReader::read_row(TableShard table, std::string_view key, Timestamp snapshot) {
  const CachePage* page = cache_.find_page(table, key);
  if (page == nullptr && should_fill_cache()) {
    co_await fill_cache_near(table, key);
    page = cache_.find_page(table, key);
  }
  if (page != nullptr) {
    check_snapshot(snapshot, context_.horizon);
    const std::optional<CachedRow> row = page->find_row(key);
    if (!row) co_return RowVersion{};
    if (row->can_respond(snapshot)) {
      co_return RowVersion{row->commit_timestamp, std::optional<std::string>(row->value)};
    }
  }
  auto [commit_timestamp, value] = co_await version_reader_.read_version(table, key, snapshot);
  const std::optional<std::string_view> payload = get_payload(value);
  if (!payload) co_return RowVersion{commit_timestamp, std::nullopt};
  value.erase(0, value.size() - payload->size());
  co_return RowVersion{commit_timestamp, std::move(value)};
}

Task<std::optional<std::string>> RowReader::scan_rows(TableShard table, const KeyRange& range,
                                                      Timestamp snapshot, size_t max_row_count,
                                                      RowBuffer& rows, ShardSnapshot* source) {
  Scan scan(range, snapshot, max_row_count, rows);
  for (size_t step_count = 1, fill_count = 0; !scan.is_done(); ++step_count) {
    if (step_count > kMaxScanStepCount || scan.round_count == kMaxScanRoundCount) break;
    if (const std::string* end_key = deleted_ranges_.find_end_key(table, scan.start, snapshot);
        end_key != nullptr && source == nullptr) {
      check_snapshot(snapshot, context_.horizon);
      scan.skip_to(*end_key);
      continue;
    }
    const CachePage* page = source == nullptr ? cache_.find_page(table, scan.start) : nullptr;
    if (page == nullptr && source == nullptr && should_fill_cache()) {
      if (fill_count++ < 2 || !cache_.has_free_space()) {
        co_await fill_cache_near(table, scan.start);
      } else {
        co_await fill_cache(table, {scan.start, scan.end},
                            {kMaxPoolScanKeyCount, kMaxScanByteCount}, /*is_short=*/false);
      }
      page = cache_.find_page(table, scan.start);
    }
    if (page != nullptr) {
      check_snapshot(snapshot, context_.horizon);
      if (scan.take_page(*page, snapshot, context_.horizon)) {
        if (step_count > 1 || scan.tombstones.count > 0) collect_tombstones(scan, *page);
        scan.round_count = 0;
        continue;
      }
    }
    co_await run_uncached_round(scan, make_table_prefix(table), source);
  }
  co_return scan.take_remainder();
}

void RowReader::collect_tombstones(const Scan& scan, const CachePage& page) {
  if (scan.tombstones.count == page.get_row_count() && !page.get_end_key().empty()) {
    deleted_ranges_.add_range(page.table, page.start_key, page.get_end_key(),
                              scan.tombstones.newest_timestamp);
  }
  if (scan.tombstones.obsolete_count >= std::min(kMinRemovedTombstoneCount, page.get_row_count())) {
    cache_.remove_tombstones(page.table, page.start_key);
  }
}

Task<std::optional<std::string>> RowReader::scan_uncached_rows(TableShard table,
                                                               const KeyRange& range,
                                                               Timestamp snapshot,
                                                               size_t max_row_count,
                                                               RowBuffer& rows) {
  Scan scan(range, snapshot, max_row_count, rows);
  while (!scan.is_done() && scan.round_count < kMaxScanRoundCount)
    co_await run_uncached_round(scan, make_table_prefix(table), nullptr);
  co_return scan.take_remainder();
}

Task<std::optional<std::string>> RowReader::scan_records(std::string prefix, const KeyRange& range,
                                                         RowBuffer& records) {
  Scan scan(range, std::nullopt, SIZE_MAX, records);
  while (!scan.is_done()) co_await run_uncached_round(scan, prefix, nullptr);
  co_return scan.take_remainder();
}

Task<> RowReader::run_uncached_round(Scan& scan, std::string_view prefix, ShardSnapshot* source) {
  const ScanRange range{prefix, scan.start, scan.end, scan.snapshot};
  const bool is_short = scan.round_count == 0;
  const ScanLimits limits = scan.start_round();
  scan.take_result(co_await (source == nullptr
                                 ? version_reader_.scan_range(range, limits, is_short)
                                 : version_reader_.scan_shard_snapshot(*source, range, limits)));
}

bool RowReader::should_fill_cache() {
  return cache_.has_free_space() ||
         (cache_.is_enabled() && loop_.generate_random() % kAdmissionInterval == 0);
}

Task<> RowReader::fill_cache_near(TableShard table, std::string_view key) {
  const TimePoint start_time = loop_.get_time();
  if (!fill_pacer_.try_start_fill(start_time)) co_return;
  const bool has_free_space = cache_.has_free_space();
  const ScanLimits limits{has_free_space ? kFillKeyCount : kAdmittedKeyCount,
                          cache_.get_page_size()};
  KeyRange gap = cache_.find_gap(table, key);
  // Fills that all start at their missing key would leave many small gaps before them.
  if (has_free_space) co_await fill_cache(table, gap, limits, /*is_short=*/true);
  if (!has_free_space || cache_.find_page(table, key) == nullptr) {
    gap.start = key;
    co_await fill_cache(table, std::move(gap), limits, /*is_short=*/true);
  }
  fill_pacer_.record_fill(start_time, loop_.get_time());
}

Task<> RowReader::fill_cache(TableShard table, KeyRange range, ScanLimits limits, bool is_short) {
  if (!range.contains_key(range.start)) co_return;
  const uint64_t invalidation_count = invalidation_count_;
  const std::string prefix = make_table_prefix(table);
  const ScanResult result = co_await version_reader_.scan_range(
      {prefix, range.start, range.end, kMaxTimestamp}, limits, is_short);
  if (invalidation_count == invalidation_count_) {
    cache_.insert_range(table, range.start, range.end, result);
  }
}

void RowReader::invalidate_range(TableShard table, const KeyRange& range) {
  ++invalidation_count_;
  cache_.erase_range(table, range);
  directories_.invalidate_table(table);
  deleted_ranges_.erase_table(table);
}

void RowReader::invalidate_table(TableShard table) {
  ++invalidation_count_;
  cache_.erase_table(table);
  directories_.invalidate_table(table);
  deleted_ranges_.erase_table(table);
}

void RowReader::invalidate_shard(ShardId shard_id) {
  ++invalidation_count_;
  cache_.erase_shard(shard_id);
  directories_.invalidate_shard(shard_id);
  deleted_ranges_.erase_shard(shard_id);
}

}  // namespace tessera
