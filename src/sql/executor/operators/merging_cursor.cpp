#include "sql/executor/operators/merging_cursor.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/index/index_entries.h"
#include "sql/executor/operators/index_cursor.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Merges keys, and reads the row of an index entry only when it is due. A shard is opened once the
// merge reaches a key from which on the shard can have rows.
class MergingCursor final : public RowCursor {
 public:
  MergingCursor(const ScanNode& scan, ScanCursors& cursors, std::vector<ShardId>& row_shard_ids,
                ExecutionContext& context)
      : scan_(scan),
        cursors_(cursors),
        row_shard_ids_(row_shard_ids),
        context_(context),
        access_(*context.access),
        is_opened_(access_.get_shards().size()),
        buffer_charge_(context) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    rows.clear_rows();
    row_shard_ids_.clear();
    while (has_more_rows() && rows.get_row_count() < max_row_count &&
           rows.get_byte_count() < kBatchByteCount) {
      if (!is_first_key_known()) {
        co_await open_next_shards(max_row_count - rows.get_row_count());
        continue;
      }
      std::ranges::pop_heap(heap_, HeapOrder{scan_.is_backward});
      std::unique_ptr<Source> source = std::move(heap_.back());
      heap_.pop_back();
      const size_t index = source->next_index++;
      if (source->rows.get_row_count() > 0) {
        rows.append_row(source->rows.get_key(index), source->rows.get_value(index));
      } else {
        co_await fetch_row(source->shard_id, source->entries.get_value(index), rows);
      }
      row_shard_ids_.resize(rows.get_row_count(), source->shard_id);
      if (!source->has_entry()) co_await read_entries(*source);
      push_source(std::move(source));
    }
    co_return has_more_rows();
  }

 private:
  // Limits what each of hundreds of shards buffers.
  static constexpr size_t kMaxBufferSize = size_t{8} << 10;
  static constexpr size_t kFirstEntryCount = 2;
  static constexpr size_t kMinFilteredRowCount = 4;

  struct Source {
    [[nodiscard]] bool has_entry() const { return next_index < entries.get_row_count(); }
    [[nodiscard]] std::string_view get_key() const { return entries.get_key(next_index); }
    [[nodiscard]] size_t get_byte_count() const {
      return entries.get_byte_count() + rows.get_byte_count();
    }

    ShardId shard_id = 0;
    // Null after its last batch.
    std::unique_ptr<RowCursor> cursor;
    // `cursor` returns table rows instead of index entries.
    bool reads_rows = false;
    bool has_started = false;
    size_t fetch_count = kFirstEntryCount;
    // The merged keys. Each value is the key of the row.
    RowBuffer entries;
    // Empty, or parallel to `entries`.
    RowBuffer rows;
    size_t next_index = 0;
  };

  // Puts the source with the first key on top.
  struct HeapOrder {
    bool operator()(const std::unique_ptr<Source>& left,
                    const std::unique_ptr<Source>& right) const {
      const int order = left->get_key().compare(right->get_key());
      return order == 0 ? left->shard_id > right->shard_id : (order < 0) == is_backward;
    }
    bool is_backward;
  };

  [[nodiscard]] bool has_more_rows() const { return !heap_.empty() || stop_key_; }

  [[nodiscard]] bool is_first_key_known() const {
    if (heap_.empty()) return false;
    const std::string_view key = heap_.front()->get_key();
    return !stop_key_ || (scan_.is_backward ? key > *stop_key_ : key < *stop_key_);
  }

  void push_source(std::unique_ptr<Source> source) {
    if (!source->has_entry()) return;
    heap_.push_back(std::move(source));
    std::ranges::push_heap(heap_, HeapOrder{scan_.is_backward});
  }

  Task<> open_next_shards(size_t min_key_count) {
    searched_key_count_ += std::max(min_key_count, searched_key_count_ / 2);
    ShardMatches matches = cursors_.search_shards(searched_key_count_);
    stop_key_ = std::move(matches.stop_key);
    for (const size_t index : matches.indexes) {
      if (is_opened_[index]) continue;
      is_opened_[index] = true;
      auto source = std::make_unique<Source>();
      source->shard_id = access_.get_shards()[index];
      source->cursor = cursors_.open_key_cursor(index);
      source->reads_rows = !scan_.index;
      if (access_.has_reused_keys(source->shard_id)) switch_to_rows(*source);
      co_await read_entries(*source);
      if (!source->has_entry()) continue;
      // Without a key directory, most of these shards contribute no row to a small result.
      co_await access_.record_empty_read(source->shard_id, cursors_.get_read_relation_id());
      push_source(std::move(source));
    }
  }

  // Only an index cursor verifies the rows of reused keys, and avoids long runs of dead entries.
  void switch_to_rows(Source& source) {
    if (!source.cursor || std::exchange(source.reads_rows, true)) return;
    source.cursor = open_index_cursor(scan_, source.shard_id, std::move(source.cursor), context_);
  }

  // Leaves `source` without an entry at its end.
  Task<> read_entries(Source& source) {
    buffered_byte_count_ -= source.get_byte_count();
    source.next_index = 0;
    source.entries.clear_rows();
    source.rows.clear_rows();
    size_t fetched_byte_count = 0;
    while (source.cursor && !source.has_entry()) {
      co_await access_.yield_if_needed();
      RowBuffer& buffer = source.reads_rows ? source.rows : source.entries;
      if (!co_await source.cursor->read_rows(source.fetch_count, buffer)) source.cursor.reset();
      fetched_byte_count = buffer.get_byte_count();
      if (source.reads_rows) {
        const auto step = [&] {
          remove_rejected_rows(source.rows);
          derive_entries(source);
        };
        co_await ComputationStep(context_, step, /*can_be_long=*/scan_.index || scan_.filter);
      }
      if (!std::exchange(source.has_started, true) && !source.has_entry()) switch_to_rows(source);
    }
    if (2 * fetched_byte_count <= kMaxBufferSize) {
      source.fetch_count = std::min(2 * source.fetch_count, kBatchRowCount);
    } else if (source.rows.get_byte_count() > kMaxBufferSize) {
      source.fetch_count = kFirstEntryCount;
      // A reused key would lead to two rows. Unlike an assignment, the exchange frees the memory.
      if (!access_.has_reused_keys(source.shard_id)) std::exchange(source.rows, {});
    }
    buffered_byte_count_ += source.get_byte_count();
    buffer_charge_.grow_to(buffered_byte_count_);
  }

  // Merging a row costs several times as much as filtering it. The last row stays, so that a shard
  // without matches is not read beyond the merge's position.
  void remove_rejected_rows(RowBuffer& rows) {
    if (!scan_.filter || scan_.filter->volatility == Volatility::kVolatile ||
        rows.get_row_count() < kMinFilteredRowCount) {
      return;
    }
    Row row(scan_.relation->columns.size() + 2);
    const auto can_match = [&](std::string_view stored_row) {
      decode_columns(stored_row, scan_.filter_columns, row, scan_.relation->missing_values);
      return evaluate_condition(scan_.filter, row, context_);
    };
    RowBuffer kept_rows;
    try {
      for (size_t index = 0; index < rows.get_row_count(); ++index) {
        if (index + 1 == rows.get_row_count() || can_match(rows.get_value(index)))
          kept_rows.append_row(rows.get_key(index), rows.get_value(index));
      }
    } catch (const SqlError&) {
      // The scan raises the error if it reaches that row.
      return;
    }
    rows = std::move(kept_rows);
  }

  void derive_entries(Source& source) {
    IndexEntry entry;
    for (size_t index = 0; index < source.rows.get_row_count(); ++index) {
      const std::string_view key = source.rows.get_key(index);
      if (scan_.index) {
        entry.assign_row(scan_.index->index,
                         decode_stored_row(*scan_.relation, source.rows.get_value(index)), key,
                         context_);
      }
      source.entries.append_row(scan_.index ? entry.get_local_key() : key, key);
    }
  }

  Task<> fetch_row(ShardId shard_id, std::string_view key, RowBuffer& rows) {
    const auto cursor = access_.open_cursor(shard_id, scan_.relation->id,
                                            {{.start = std::string(key), .is_single_key = true}});
    for (bool has_more = true; has_more;) {
      has_more = co_await cursor->read_rows(1, fetched_row_);
      if (fetched_row_.get_row_count() > 0) rows.append_row(key, fetched_row_.get_value(0));
    }
  }

  const ScanNode& scan_;
  ScanCursors& cursors_;
  std::vector<ShardId>& row_shard_ids_;
  ExecutionContext& context_;
  ShardAccess& access_;
  // Parallel to ShardAccess::get_shards.
  std::vector<bool> is_opened_;
  // The sources that have an entry.
  std::vector<std::unique_ptr<Source>> heap_;
  // No key of an unopened shard precedes it. Empty if those shards have no keys, and arbitrary
  // before the first search.
  std::optional<std::string> stop_key_ = "";
  size_t searched_key_count_ = 0;
  size_t buffered_byte_count_ = 0;
  StatementCharge buffer_charge_;
  RowBuffer fetched_row_;
};

}  // namespace

std::unique_ptr<RowCursor> open_merging_cursor(const ScanNode& scan, ScanCursors& cursors,
                                               std::vector<ShardId>& row_shard_ids,
                                               ExecutionContext& context) {
  return std::make_unique<MergingCursor>(scan, cursors, row_shard_ids, context);
}

}  // namespace tessera
