#include "sql/executor/operators/backward_cursor.h"

#include <algorithm>
#include <utility>

#include "sql/plan/row_batch.h"

namespace tessera {
namespace {

// Reading this many rows forward costs less than finding the end of a range.
constexpr size_t kShortRangeRowCount = 32;
constexpr size_t kMaxWindowByteCount = size_t{4} << 20;

// Reads short windows from the end of the ranges with ordinary cursors, and reverses each. On a
// request's only shard, the first cursor has all ranges, so the snapshot that it can take is valid
// for the later ones.
class BackwardCursor final : public RowCursor {
 public:
  BackwardCursor(ShardAccess& access, ShardId shard_id, RelationId relation_id,
                 std::vector<KeyRange> ranges)
      : access_(access),
        shard_id_(shard_id),
        relation_id_(relation_id),
        ranges_(std::move(ranges)) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    if (window_key_count_ == 0) {
      if (access_.get_shards().size() == 1) co_await read_short_ranges();
      window_key_count_ = 1;
    }
    if (unread_count_ == 0 && !ranges_.empty()) {
      const size_t min_key_count = is_window_sparse_ ? 2 * window_key_count_ : 1;
      window_key_count_ = std::min(std::max(min_key_count, max_row_count), kBatchRowCount);
      co_await read_window();
    }
    rows.clear_rows();
    for (; unread_count_ > 0 && rows.get_row_count() < max_row_count; --unread_count_) {
      rows.append_row(window_.get_key(unread_count_ - 1), window_.get_value(unread_count_ - 1));
    }
    // A merge keeps one cursor for each shard. Unlike an assignment, the exchange frees the memory.
    if (unread_count_ == 0) std::exchange(window_, {});
    co_return unread_count_ > 0 || !ranges_.empty();
  }

 private:
  Task<> read_short_ranges() {
    const auto cursor = access_.open_cursor(shard_id_, relation_id_, ranges_);
    if (co_await cursor->read_rows(kShortRangeRowCount, window_)) co_return;
    unread_count_ = window_.get_row_count();
    ranges_.clear();
  }

  Task<> read_window() {
    KeyRange& range = ranges_.back();
    KeyRange tail = range;
    if (!range.is_single_key) {
      tail.start =
          co_await access_.find_tail_start(shard_id_, relation_id_, range, window_key_count_);
    }
    const auto cursor = access_.open_cursor(shard_id_, relation_id_, {tail});
    window_.clear_rows();
    RowBuffer rows;
    for (bool has_more = true; has_more;) {
      has_more = co_await cursor->read_rows(kBatchRowCount, rows);
      // The transaction's own writes can make a window larger than expected.
      if (rows.get_row_count() > 0 && window_.get_byte_count() > kMaxWindowByteCount) {
        window_.clear_rows();
        tail.start = rows.get_key(0);
      }
      for (size_t index = 0; index < rows.get_row_count(); ++index) {
        window_.append_row(rows.get_key(index), rows.get_value(index));
      }
      if (has_more) co_await access_.yield_if_needed();
    }
    unread_count_ = window_.get_row_count();
    is_window_sparse_ = 2 * unread_count_ < window_key_count_;
    range.end = std::move(tail.start);
    if (range.end == range.start) ranges_.pop_back();
  }

  ShardAccess& access_;
  ShardId shard_id_;
  RelationId relation_id_;
  // The keys before the window.
  std::vector<KeyRange> ranges_;
  // In ascending order. Only the first `unread_count_` rows remain to be returned.
  RowBuffer window_;
  size_t unread_count_ = 0;
  size_t window_key_count_ = 0;
  // Most keys of the last window had no visible row.
  bool is_window_sparse_ = false;
};

}  // namespace

std::unique_ptr<RowCursor> open_directed_cursor(ShardAccess& access, ShardId shard_id,
                                                RelationId relation_id,
                                                std::vector<KeyRange> ranges, bool is_backward) {
  if (!is_backward) return access.open_cursor(shard_id, relation_id, std::move(ranges));
  return std::make_unique<BackwardCursor>(access, shard_id, relation_id, std::move(ranges));
}

}  // namespace tessera
