#include "sql/executor/operators/scan_cursors.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operators/backward_cursor.h"
#include "sql/executor/operators/skipping_cursor.h"
#include "sql/executor/restrictions.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kMinSkippingRangeCount = 8;
constexpr size_t kMaxSmallShardSize = size_t{4} << 20;
constexpr uint64_t kMaxTrackedKeyCount = 16384;
// An index scan first tries to read the table instead after this many batches without an entry. One
// of those costs at least as much as scanning kScannedRowsPerEmptyBatch rows.
constexpr size_t kMinEmptyBatchCount = 8;
constexpr size_t kScannedRowsPerEmptyBatch = 512;
// With more keys than this for each shard, nearly all shards have one.
constexpr size_t kMaxSearchedKeysPerShard = 2;
constexpr size_t kMaxSearchedRangeCount = 1024;

// Without the key set of a join, reading the table is faster than reading all of an index.
bool reads_index(const ScanNode& scan, const ExecutionContext& context) {
  if (!scan.index) return false;
  const std::vector<ColumnRestriction>& restrictions = scan.index->restrictions;
  return scan.is_ordered || restrictions.empty() || !is_equality(restrictions.data()) ||
         has_values(restrictions.data(), context);
}

// An invalid value is no limit here. The Limit that it comes from raises the error.
uint64_t evaluate_shard_row_limit(const ScanNode& scan, ExecutionContext& context) {
  if (!scan.shard_row_limit) return UINT64_MAX;
  const Value count = evaluate_expression(*scan.shard_row_limit, {}, context);
  const Value offset =
      scan.shard_row_offset ? evaluate_expression(*scan.shard_row_offset, {}, context) : Value();
  const int64_t skip_count = offset.is_null() ? 0 : offset.get_integer();
  if (count.is_null() || count.get_integer() <= 0 || skip_count < 0) return UINT64_MAX;
  return static_cast<uint64_t>(count.get_integer()) + skip_count;
}

// Replaces `rows` with all rows of a table on one shard. Returns false if that is too much work.
Task<bool> read_small_shard(ShardAccess& access, ShardId shard_id, RelationId table_id,
                            size_t max_row_count, RowBuffer& rows) {
  const auto cursor = access.open_cursor(shard_id, table_id, {KeyRange{}});
  bool has_more = co_await cursor->read_rows(max_row_count, rows);
  for (RowBuffer next_rows; has_more && rows.get_row_count() < max_row_count &&
                            rows.get_byte_count() < kMaxSmallShardSize;) {
    has_more = co_await cursor->read_rows(max_row_count - rows.get_row_count(), next_rows);
    if (next_rows.get_row_count() == 0) break;
    for (size_t index = 0; index < next_rows.get_row_count(); ++index) {
      rows.append_row(next_rows.get_key(index), next_rows.get_value(index));
    }
  }
  co_return !has_more;
}

// Reads the rows of index entries, in the order of the entries.
class IndexCursor final : public RowCursor {
 public:
  IndexCursor(const ScanNode& scan, ShardId shard_id, std::unique_ptr<RowCursor> entries,
              ExecutionContext& context)
      : scan_(scan),
        context_(context),
        table_id_(scan.relation->id),
        shard_id_(shard_id),
        entry_cursor_(std::move(entries)),
        access_(*context.access) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    if (!std::exchange(has_snapshot_, true)) co_await access_.fix_snapshot(shard_id_, table_id_);
    if (!row_cursor_) {
      if (!co_await entry_cursor_->read_rows(max_row_count, rows)) entry_cursor_.reset();
      if (rows.get_row_count() == 0) {
        if (!entry_cursor_) co_return false;
        co_return !co_await try_read_table(rows);
      }
      has_found_entry_ = true;
      if (access_.has_reused_keys(shard_id_)) {
        rows = co_await read_verified_rows(rows);
        co_return entry_cursor_ != nullptr;
      }
      std::vector<KeyRange> keys(rows.get_row_count());
      for (size_t index = 0; index < keys.size(); ++index) {
        keys[index] = {.start = std::string(rows.get_value(index)), .is_single_key = true};
      }
      row_cursor_ = access_.open_cursor(shard_id_, table_id_, std::move(keys));
    }
    if (!co_await row_cursor_->read_rows(max_row_count, rows)) row_cursor_.reset();
    co_return row_cursor_ || entry_cursor_;
  }

 private:
  // Each update of an indexed column adds an entry, so a small table can have any number of entries
  // that the snapshot does not see. Returns true if `rows` has all rows of the index, in its order;
  // the scan's filter rejects those outside the ranges. Otherwise leaves `rows` empty.
  Task<bool> try_read_table(RowBuffer& rows) {
    if (has_found_entry_ || ++empty_batch_count_ < next_attempt_count_ ||
        scan_.input_use != ScanNode::InputUse::kNone) {
      co_return false;
    }
    next_attempt_count_ *= 4;
    RowBuffer table_rows;
    if (!co_await read_small_shard(access_, shard_id_, table_id_,
                                   empty_batch_count_ * kScannedRowsPerEmptyBatch, table_rows)) {
      co_return false;
    }
    co_await ComputationStep(context_, [&] { sort_by_entry(table_rows, rows); });
    co_return true;
  }

  void sort_by_entry(const RowBuffer& table_rows, RowBuffer& sorted_rows) {
    std::vector<std::pair<std::string, size_t>> order;
    IndexEntry entry;
    for (size_t index = 0; index < table_rows.get_row_count(); ++index) {
      entry.assign_row(scan_.index->index,
                       decode_stored_row(*scan_.relation, table_rows.get_value(index)),
                       table_rows.get_key(index), context_);
      if (entry.is_present()) order.emplace_back(entry.get_local_key(), index);
    }
    std::ranges::sort(order);
    if (scan_.is_backward) std::ranges::reverse(order);
    for (const auto& [key, index] : order) {
      sorted_rows.append_row(table_rows.get_key(index), table_rows.get_value(index));
    }
  }

  // A reused row key leads to two rows, and a reused entry can occur twice.
  Task<RowBuffer> read_verified_rows(const RowBuffer& entries) {
    RowBuffer rows;
    RowBuffer candidates;
    IndexEntry row_entry;
    for (size_t entry_index = 0; entry_index < entries.get_row_count(); ++entry_index) {
      const std::pair<std::string, std::string> entry(entries.get_key(entry_index),
                                                      entries.get_value(entry_index));
      if (entry == std::exchange(last_entry_, entry)) continue;
      const auto cursor = access_.open_cursor(shard_id_, table_id_,
                                              {{.start = entry.second, .is_single_key = true}});
      co_await cursor->read_rows(kBatchRowCount, candidates);
      for (size_t index = 0; index < candidates.get_row_count(); ++index) {
        const std::string_view value = candidates.get_value(index);
        row_entry.assign_row(scan_.index->index, decode_stored_row(*scan_.relation, value),
                             entry.second, context_);
        if (row_entry.get_local_key() == entry.first) rows.append_row(entry.second, value);
      }
    }
    co_return rows;
  }

  const ScanNode& scan_;
  ExecutionContext& context_;
  // The key and the value.
  std::pair<std::string, std::string> last_entry_;
  RelationId table_id_;
  ShardId shard_id_;
  // Each is null while it has nothing to read.
  std::unique_ptr<RowCursor> entry_cursor_;
  std::unique_ptr<RowCursor> row_cursor_;
  ShardAccess& access_;
  bool has_snapshot_ = false;
  bool has_found_entry_ = false;
  size_t empty_batch_count_ = 0;
  // The value of `empty_batch_count_` at which try_read_table reads next.
  size_t next_attempt_count_ = kMinEmptyBatchCount;
};

}  // namespace

ScanCursors::ScanCursors(const ScanNode& scan, ExecutionContext& context)
    : scan_(scan),
      context_(context),
      reads_index_(reads_index(scan, context)),
      key_ranges_(reads_index_ ? KeyRangeSelection(scan, *scan.index, kLocalEntryTag, context)
                               : KeyRangeSelection(scan, context)),
      shard_row_limit_(evaluate_shard_row_limit(scan, context)),
      first_keys_(ScanOrder{scan.is_backward}) {}

std::unique_ptr<RowCursor> ScanCursors::open_shard_cursor(size_t shard_index) {
  const std::span<const KeyRange> ranges = key_ranges_.get_ranges();
  ShardAccess& access = *context_.access;
  if (reads_index_ && is_skipping_worthwhile_ && !scan_.is_ordered &&
      scan_.input_use == ScanNode::InputUse::kNone && access.get_shards().size() > 1 &&
      !key_ranges_.has_range_shards() && ranges.size() >= kMinSkippingRangeCount) {
    const ShardId shard_id = access.get_shards()[shard_index];
    return std::make_unique<IndexCursor>(
        scan_, shard_id,
        open_skipping_cursor(access, shard_id, get_read_relation_id(), ranges,
                             is_skipping_worthwhile_),
        context_);
  }
  return open_range_cursor(shard_index);
}

RelationId ScanCursors::get_read_relation_id() const {
  return reads_index_ ? scan_.index->index.descriptor.id : scan_.relation->id;
}

std::optional<size_t> ScanCursors::take_next_shard() {
  while (next_position_ == shard_order_.size() && !is_order_complete_) extend_shard_order();
  if (next_position_ == shard_order_.size()) return std::nullopt;
  return shard_order_[next_position_++];
}

// A scan with a row limit starts with the shards that have the first keys. Their rows then bound
// the ranges of the second search.
void ScanCursors::extend_shard_order() {
  const size_t shard_count = context_.access->get_shards().size();
  is_order_complete_ = true;
  if (shard_count == 1) return shard_order_.push_back(0);
  const size_t max_key_count = kMaxSearchedKeysPerShard * shard_count;
  const bool needs_first_keys =
      shard_order_.empty() && scan_.is_ordered && shard_row_limit_ < max_key_count;
  ShardMatches matches;
  if (!scan_.reads_input_keys && scan_.input_use == ScanNode::InputUse::kNone &&
      !key_ranges_.has_range_shards() &&
      key_ranges_.get_ranges().size() <= kMaxSearchedRangeCount) {
    std::vector<KeyRange> ranges(key_ranges_.get_ranges().begin(), key_ranges_.get_ranges().end());
    apply_row_limit(ranges);
    matches = context_.access->search_shards({get_read_relation_id(), ranges, scan_.is_backward,
                                              needs_first_keys ? shard_row_limit_ : max_key_count});
  }
  if (matches.is_complete) {
    std::ranges::sort(matches.indexes);
  } else if (needs_first_keys && !matches.indexes.empty()) {
    is_order_complete_ = false;
  } else {
    matches.indexes.resize(shard_count);
    std::iota(matches.indexes.begin(), matches.indexes.end(), 0);
  }
  std::vector<bool> is_listed(shard_count);
  for (const size_t index : shard_order_) is_listed[index] = true;
  for (const size_t index : matches.indexes) {
    if (!is_listed[index]) shard_order_.push_back(index);
    is_listed[index] = true;
  }
}

void ScanCursors::apply_row_limit(std::vector<KeyRange>& ranges) const {
  if (first_keys_.size() != shard_row_limit_) return;
  const std::string& bound = first_keys_.top();
  for (KeyRange& range : ranges) {
    if (range.is_single_key || !range.contains_key(bound)) continue;
    (scan_.is_backward ? range.start : range.end) = bound;
  }
  std::erase_if(ranges, [&](const KeyRange& range) {
    return scan_.is_backward ? range.start < bound : range.start >= bound;
  });
}

std::unique_ptr<RowCursor> ScanCursors::open_range_cursor(size_t shard_index) {
  std::vector<KeyRange> ranges = take_ranges(shard_index);
  apply_row_limit(ranges);
  if (ranges.empty()) return nullptr;
  ShardAccess& access = *context_.access;
  const ShardId shard_id = access.get_shards()[shard_index];
  auto cursor = open_directed_cursor(access, shard_id, get_read_relation_id(), std::move(ranges),
                                     scan_.is_backward);
  if (!reads_index_) return cursor;
  return std::make_unique<IndexCursor>(scan_, shard_id, std::move(cursor), context_);
}

std::vector<KeyRange> ScanCursors::take_ranges(size_t shard_index) {
  std::string_view input =
      scan_.input_use == ScanNode::InputUse::kNone ? "" : context_.inputs[shard_index];
  if (input.empty()) return key_ranges_.take_ranges(context_.access->get_shards()[shard_index]);
  if (scan_.input_use == ScanNode::InputUse::kRangeNumbers)
    return key_ranges_.copy_numbered_ranges(input);
  return {{.start = std::string(decode_value(input).get_string())}};
}

void ScanCursors::record_output_row(std::string_view key, std::string_view stored_row) {
  if (!scan_.is_ordered || shard_row_limit_ > kMaxTrackedKeyCount ||
      context_.access->get_shards().size() == 1)
    return;
  if (reads_index_) {
    IndexEntry entry;
    entry.assign_row(scan_.index->index, decode_stored_row(*scan_.relation, stored_row), key,
                     context_);
    first_keys_.push(entry.get_local_key());
  } else {
    first_keys_.emplace(key);
  }
  if (first_keys_.size() > shard_row_limit_) first_keys_.pop();
}

}  // namespace tessera
