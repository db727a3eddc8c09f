#include "sql/executor/operators/index_cursor.h"

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/index_entries.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kMaxSmallShardSize = size_t{4} << 20;
// An index scan first tries to read the table instead after this many batches without an entry. One
// of those costs at least as much as scanning kScannedRowsPerEmptyBatch rows.
constexpr size_t kMinEmptyBatchCount = 8;
constexpr size_t kScannedRowsPerEmptyBatch = 512;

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

std::unique_ptr<RowCursor> open_index_cursor(const ScanNode& scan, ShardId shard_id,
                                             std::unique_ptr<RowCursor> entries,
                                             ExecutionContext& context) {
  return std::make_unique<IndexCursor>(scan, shard_id, std::move(entries), context);
}

}  // namespace tessera
