#include "sql/executor/operators/skipping_cursor.h"

#include <algorithm>

namespace tessera {
namespace {

// This many keys are read in the time that it takes to look up a range.
constexpr size_t kKeysPerLookup = 8;
constexpr size_t kMaxReadRowCount = 128;

class SkippingCursor final : public RowCursor {
 public:
  SkippingCursor(ShardAccess& access, ShardId shard_id, RelationId relation_id,
                 std::span<const KeyRange> ranges, bool& is_worthwhile)
      : access_(access),
        shard_id_(shard_id),
        relation_id_(relation_id),
        ranges_(ranges),
        max_skipped_count_(kKeysPerLookup * ranges.size()),
        is_worthwhile_(is_worthwhile) {
    const KeyRange& last = ranges.back();
    cursor_ = access.open_cursor(shard_id, relation_id,
                                 {{.start = ranges.front().start,
                                   .end = last.is_single_key ? last.start + '\0' : last.end}});
  }

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    if (ranges_.empty()) co_return co_await cursor_->read_rows(max_row_count, rows);
    const bool has_more =
        co_await cursor_->read_rows(std::min(max_row_count, kMaxReadRowCount), read_rows_);
    rows.clear_rows();
    bool is_between_ranges = false;
    for (size_t index = 0; index < read_rows_.get_row_count(); ++index) {
      const std::string_view key = read_rows_.get_key(index);
      remove_ranges_before(key);
      if (ranges_.empty()) co_return false;
      is_between_ranges = !ranges_.front().contains_key(key);
      if (is_between_ranges) {
        ++skipped_count_;
      } else {
        rows.append_row(key, read_rows_.get_value(index));
      }
    }
    if (has_more && is_between_ranges && skipped_count_ > max_skipped_count_) {
      is_worthwhile_ = false;
      cursor_ = access_.open_cursor(shard_id_, relation_id_, {ranges_.begin(), ranges_.end()});
      ranges_ = {};
    }
    co_return has_more;
  }

 private:
  void remove_ranges_before(std::string_view key) {
    const auto precedes_key = [&](const KeyRange& range) {
      return range.is_single_key ? range.start < key : !range.end.empty() && range.end <= key;
    };
    if (precedes_key(ranges_.front()))
      ranges_ = {std::ranges::partition_point(ranges_, precedes_key), ranges_.end()};
  }

  ShardAccess& access_;
  ShardId shard_id_;
  RelationId relation_id_;
  // Those that can have further keys. Empty once `cursor_` has exactly those.
  std::span<const KeyRange> ranges_;
  size_t max_skipped_count_;
  bool& is_worthwhile_;
  std::unique_ptr<RowCursor> cursor_;
  RowBuffer read_rows_;
  size_t skipped_count_ = 0;
};

}  // namespace

std::unique_ptr<RowCursor> open_skipping_cursor(ShardAccess& access, ShardId shard_id,
                                                RelationId relation_id,
                                                std::span<const KeyRange> ranges,
                                                bool& is_worthwhile) {
  return std::make_unique<SkippingCursor>(access, shard_id, relation_id, ranges, is_worthwhile);
}

}  // namespace tessera
