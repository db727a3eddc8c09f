#include "sql/executor/operators/scan_cursors.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "sql/executor/index/index_entries.h"
#include "sql/executor/operators/backward_cursor.h"
#include "sql/executor/operators/index_cursor.h"
#include "sql/executor/operators/skipping_cursor.h"
#include "sql/executor/restrictions.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kMinSkippingRangeCount = 8;
// With more keys than this for each shard, nearly all shards have one.
constexpr size_t kMaxSearchedKeysPerShard = 2;
constexpr size_t kMaxSearchedRangeCount = 1024;

bool needs_order(const ScanNode& scan, ExecutionContext& context) {
  return scan.is_ordered &&
         !(scan.page_limit && evaluate_expression(*scan.page_limit, {}, context).is_null());
}

// Without its order or the key set of a join, reading the table is faster than reading all of an
// index.
bool reads_index(const ScanNode& scan, bool is_ordered, const ExecutionContext& context) {
  if (!scan.index) return false;
  if (is_ordered) return true;
  const std::vector<ColumnRestriction>& restrictions = scan.index->restrictions;
  if (restrictions.empty()) return !scan.is_ordered || scan.index->index.predicate;
  return !is_equality(restrictions.data()) || has_values(restrictions.data(), context);
}

}  // namespace

ScanCursors::ScanCursors(const ScanNode& scan, ExecutionContext& context)
    : scan_(scan),
      context_(context),
      is_ordered_(needs_order(scan, context)),
      reads_index_(reads_index(scan, is_ordered_, context)),
      key_ranges_(reads_index_ ? KeyRangeSelection(scan, *scan.index, kLocalEntryTag, context)
                               : KeyRangeSelection(scan, context)) {}

std::unique_ptr<RowCursor> ScanCursors::open_shard_cursor(size_t shard_index) {
  std::unique_ptr<RowCursor> cursor = open_key_cursor(shard_index);
  if (!cursor || !reads_index_) return cursor;
  return open_index_cursor(scan_, context_.access->get_shards()[shard_index], std::move(cursor),
                           context_);
}

std::unique_ptr<RowCursor> ScanCursors::open_key_cursor(size_t shard_index) {
  ShardAccess& access = *context_.access;
  const ShardId shard_id = access.get_shards()[shard_index];
  if (reads_index_ && is_skipping_worthwhile_ && !is_ordered_ &&
      scan_.input_use == ScanNode::InputUse::kNone && access.get_shards().size() > 1 &&
      !key_ranges_.has_range_shards() &&
      key_ranges_.get_ranges().size() >= kMinSkippingRangeCount) {
    return open_skipping_cursor(access, shard_id, get_read_relation_id(), key_ranges_.get_ranges(),
                                is_skipping_worthwhile_);
  }
  std::vector<KeyRange> ranges = take_ranges(shard_index);
  if (ranges.empty()) return nullptr;
  return open_directed_cursor(access, shard_id, get_read_relation_id(), std::move(ranges),
                              is_ordered_ && scan_.is_backward);
}

RelationId ScanCursors::get_read_relation_id() const {
  return reads_index_ ? scan_.index->index.descriptor.id : scan_.relation->id;
}

std::optional<size_t> ScanCursors::take_next_shard() {
  if (!std::exchange(has_selected_shards_, true)) select_shards();
  if (next_position_ == shard_indexes_.size()) return std::nullopt;
  return shard_indexes_[next_position_++];
}

void ScanCursors::select_shards() {
  if (context_.access->get_shards().size() == 1) return shard_indexes_.push_back(0);
  const ShardMatches matches = search_shards(SIZE_MAX);
  shard_indexes_.assign(matches.indexes.begin(), matches.indexes.end());
}

ShardMatches ScanCursors::search_shards(size_t key_count) const {
  const size_t shard_count = context_.access->get_shards().size();
  const size_t max_key_count = kMaxSearchedKeysPerShard * shard_count;
  ShardMatches matches;
  if (!scan_.reads_input_keys && scan_.input_use == ScanNode::InputUse::kNone &&
      !key_ranges_.has_range_shards() &&
      key_ranges_.get_ranges().size() <= kMaxSearchedRangeCount) {
    matches =
        context_.access->search_shards({get_read_relation_id(), key_ranges_.get_ranges(),
                                        scan_.is_backward, std::min(key_count, max_key_count)});
  }
  std::vector<size_t>& indexes = matches.indexes;
  if (matches.is_complete || (matches.stop_key && key_count < max_key_count)) {
    std::ranges::sort(indexes);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
    return matches;
  }
  indexes.resize(shard_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return {.indexes = std::move(indexes), .is_complete = true, .stop_key = std::nullopt};
}

std::vector<KeyRange> ScanCursors::take_ranges(size_t shard_index) {
  std::string_view input =
      scan_.input_use == ScanNode::InputUse::kNone ? "" : context_.inputs[shard_index];
  if (input.empty()) return key_ranges_.take_ranges(context_.access->get_shards()[shard_index]);
  if (scan_.input_use == ScanNode::InputUse::kRangeNumbers)
    return key_ranges_.copy_numbered_ranges(input);
  return {{.start = std::string(decode_value(input).get_string())}};
}

}  // namespace tessera
