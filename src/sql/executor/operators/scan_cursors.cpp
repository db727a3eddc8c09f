#include "sql/executor/operators/scan_cursors.h"

#include <algorithm>
#include <utility>

#include "sql/executor/operators/backward_cursor.h"
#include "sql/executor/restrictions.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// A scan reads about this many rows in the time that it takes to find no entry in a key range.
constexpr size_t kScannedRowsPerRange = 4;
constexpr size_t kMinRangeCountForTableScan = 8;
constexpr size_t kMaxSmallShardSize = size_t{4} << 20;
constexpr uint64_t kMaxTrackedKeyCount = 16384;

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
      if (rows.get_row_count() == 0) co_return entry_cursor_ != nullptr;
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
};

}  // namespace

// Each shard must look up all keys of a long list or of a join, of which it has few. Reading all
// rows of a small shard is faster, and its size is found by trying.
class ScanCursors::SmallShardCursor final : public RowCursor {
 public:
  SmallShardCursor(ScanCursors& owner, size_t shard_index)
      : owner_(owner), shard_index_(shard_index) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    if (!index_cursor_) {
      if (co_await read_whole_shard(rows)) co_return false;
      owner_.has_small_shards_ = false;
      rows.clear_rows();
      index_cursor_ = owner_.open_range_cursor(shard_index_);
    }
    co_return index_cursor_&& co_await index_cursor_->read_rows(max_row_count, rows);
  }

 private:
  // Returns false if the shard is too large.
  Task<bool> read_whole_shard(RowBuffer& rows) {
    ShardAccess& access = *owner_.context_.access;
    const size_t max_row_count = owner_.key_ranges_.get_ranges().size() * kScannedRowsPerRange;
    const auto cursor = access.open_cursor(access.get_shards()[shard_index_],
                                           owner_.scan_.relation->id, {KeyRange{}});
    bool has_more = co_await cursor->read_rows(max_row_count, rows);
    for (RowBuffer next_rows; has_more && rows.get_row_count() < max_row_count &&
                              rows.get_byte_count() < kMaxSmallShardSize;) {
      has_more = co_await cursor->read_rows(max_row_count - rows.get_row_count(), next_rows);
      for (size_t index = 0; index < next_rows.get_row_count(); ++index) {
        rows.append_row(next_rows.get_key(index), next_rows.get_value(index));
      }
    }
    co_return !has_more;
  }

  ScanCursors& owner_;
  size_t shard_index_;
  std::unique_ptr<RowCursor> index_cursor_;
};

ScanCursors::ScanCursors(const ScanNode& scan, ExecutionContext& context)
    : scan_(scan),
      context_(context),
      reads_index_(reads_index(scan, context)),
      key_ranges_(reads_index_ ? KeyRangeSelection(scan, *scan.index, kLocalEntryTag, context)
                               : KeyRangeSelection(scan, context)),
      shard_row_limit_(evaluate_shard_row_limit(scan, context)),
      first_keys_(ScanOrder{scan.is_backward}) {}

std::unique_ptr<RowCursor> ScanCursors::open_shard_cursor(size_t shard_index) {
  if (reads_index_ && has_small_shards_ && !scan_.is_ordered &&
      scan_.input_use == ScanNode::InputUse::kNone && context_.access->get_shards().size() > 1 &&
      !key_ranges_.has_range_shards() &&
      key_ranges_.get_ranges().size() >= kMinRangeCountForTableScan) {
    return std::make_unique<SmallShardCursor>(*this, shard_index);
  }
  return open_range_cursor(shard_index);
}

std::unique_ptr<RowCursor> ScanCursors::open_range_cursor(size_t shard_index) {
  std::vector<KeyRange> ranges = take_ranges(shard_index);
  if (first_keys_.size() == shard_row_limit_) {
    const std::string& bound = first_keys_.top();
    for (KeyRange& range : ranges) {
      if (range.is_single_key || !range.contains_key(bound)) continue;
      (scan_.is_backward ? range.start : range.end) = bound;
    }
    std::erase_if(ranges, [&](const KeyRange& range) {
      return scan_.is_backward ? range.start < bound : range.start >= bound;
    });
  }
  if (ranges.empty()) return nullptr;
  ShardAccess& access = *context_.access;
  const ShardId shard_id = access.get_shards()[shard_index];
  const RelationId table_id = scan_.relation->id;
  auto cursor = open_directed_cursor(access, shard_id,
                                     reads_index_ ? scan_.index->index.descriptor.id : table_id,
                                     std::move(ranges), scan_.is_backward);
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
