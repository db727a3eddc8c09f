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

// Merges the keys that searches list with the cursors of the unlisted shards, and reads the row of
// a key only when it is due. A shard that one search leaves unlisted keeps its cursor to the end.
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
        listed_keys_(cursors.create_listed_keys()),
        buffer_charge_(context) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    rows.clear_rows();
    row_shard_ids_.clear();
    while (has_more_rows() && rows.get_row_count() < max_row_count &&
           rows.get_byte_count() < kBatchByteCount) {
      const size_t missing_count = max_row_count - rows.get_row_count();
      if (const size_t key_count = count_due_keys(missing_count); key_count > 0) {
        co_await listed_keys_->read_rows(key_count, rows, row_shard_ids_);
        continue;
      }
      if (heap_.empty() || (stop_key_ && !precedes_stop_key(heap_.front()->get_key()))) {
        co_await search_next_keys(missing_count);
        continue;
      }
      std::ranges::pop_heap(heap_, HeapOrder{scan_.is_backward});
      std::unique_ptr<Source> source = std::move(heap_.back());
      heap_.pop_back();
      const size_t index = source->next_index++;
      if (source->rows.get_row_count() > 0) {
        rows.append_row(source->rows.get_key(index), source->rows.get_value(index));
      } else {
        co_await read_key(access_, source->shard_id, scan_.relation->id,
                          source->entries.get_value(index), rows);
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
  static constexpr size_t kMaxSearchedKeyCount = 256;

  using Position = std::pair<std::string_view, ShardId>;

  struct Source {
    [[nodiscard]] bool has_entry() const { return next_index < entries.get_row_count(); }
    [[nodiscard]] std::string_view get_key() const { return entries.get_key(next_index); }
    [[nodiscard]] Position get_position() const { return {get_key(), shard_id}; }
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
      return precedes(right->get_position(), left->get_position());
    }
    [[nodiscard]] bool precedes(const Position& left, const Position& right) const {
      return is_backward ? left > right : left < right;
    }
    bool is_backward;
  };

  [[nodiscard]] bool has_more_rows() const {
    return !heap_.empty() || stop_key_ || listed_keys_->get_key_count() > 0;
  }

  [[nodiscard]] bool precedes_stop_key(std::string_view key) const {
    return scan_.is_backward ? key > stop_key_ : key < stop_key_;
  }

  // Counts the listed keys that precede those of all cursors, up to `max_key_count`.
  [[nodiscard]] size_t count_due_keys(size_t max_key_count) const {
    max_key_count = std::min(max_key_count, listed_keys_->get_key_count());
    if (heap_.empty()) return max_key_count;
    size_t count = 0;
    while (count < max_key_count &&
           HeapOrder{scan_.is_backward}.precedes(
               {listed_keys_->get_key(count), listed_keys_->get_shard_id(count)},
               heap_.front()->get_position()))
      ++count;
    return count;
  }

  void push_source(std::unique_ptr<Source> source) {
    if (!source->has_entry()) return;
    heap_.push_back(std::move(source));
    std::ranges::push_heap(heap_, HeapOrder{scan_.is_backward});
  }

  Task<> search_next_keys(size_t min_key_count) {
    if (searched_key_count_ > 0 && stop_key_) {
      co_await access_.yield_if_needed();
      cursors_.skip_to_key(*stop_key_);
    }
    const size_t key_count =
        std::min(std::max(min_key_count, searched_key_count_), kMaxSearchedKeyCount);
    searched_key_count_ += key_count;
    // Outside the row cache, a cursor reads consecutive keys much faster than lookups do.
    const bool prefers_cursors = listed_keys_->get_miss_count() > 2 * is_opened_.size();
    ShardMatches matches = cursors_.search_shards(prefers_cursors ? 0 : key_count);
    stop_key_ = std::move(matches.stop_key);
    std::erase_if(matches.keys, [&](const ShardKey& key) { return is_opened_[key.shard_index]; });
    listed_keys_->assign_keys(matches.keys);
    for (const size_t index : matches.unlisted_indexes) {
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

  const ScanNode& scan_;
  ScanCursors& cursors_;
  std::vector<ShardId>& row_shard_ids_;
  ExecutionContext& context_;
  ShardAccess& access_;
  // Parallel to ShardAccess::get_shards.
  std::vector<bool> is_opened_;
  // All precede `stop_key_`.
  std::unique_ptr<ListedKeys> listed_keys_;
  // The sources that have an entry.
  std::vector<std::unique_ptr<Source>> heap_;
  // The next search starts here. Empty if the unopened shards have no further keys, and arbitrary
  // before the first search.
  std::optional<std::string> stop_key_ = "";
  size_t searched_key_count_ = 0;
  size_t buffered_byte_count_ = 0;
  StatementCharge buffer_charge_;
};

}  // namespace

std::unique_ptr<RowCursor> open_merging_cursor(const ScanNode& scan, ScanCursors& cursors,
                                               std::vector<ShardId>& row_shard_ids,
                                               ExecutionContext& context) {
  return std::make_unique<MergingCursor>(scan, cursors, row_shard_ids, context);
}

}  // namespace tessera
