#include "sql/executor/operators/scan_cursors.h"

#include <algorithm>
#include <limits>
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
// With more keys than this for each shard, a cursor on each shard is faster than their lookups. An
// index entry needs a lookup either way.
constexpr size_t kMaxListedRowsPerShard = 4;
constexpr size_t kMaxListedEntriesPerShard = 16;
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
                               : KeyRangeSelection(scan, context)) {
  if (scan.inverted_indexes.empty() || !scan.filter) return;
  InvertedQuery query = derive_inverted_query(*scan.filter, scan.inverted_indexes, context);
  if (!query.is_unrestricted())
    inverted_search_ = std::make_unique<InvertedSearch>(std::move(query));
}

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
  if (inverted_search_) {
    return open_inverted_cursor(*inverted_search_, shard_id, scan_.relation->id, std::move(ranges),
                                context_);
  }
  return open_directed_cursor(access, shard_id, get_read_relation_id(), std::move(ranges),
                              is_ordered_ && scan_.is_backward);
}

bool ScanCursors::was_cursor_avoidable(size_t row_count) const {
  const size_t range_count = key_ranges_.get_ranges().size();
  return reads_index_ && context_.access->get_shards().size() > 1 &&
         !key_ranges_.has_range_shards() && range_count <= kMaxSearchedRangeCount &&
         row_count <= kMaxListedEntriesPerShard / 2 &&
         (row_count > 0 || range_count >= kMinSkippingRangeCount);
}

RelationId ScanCursors::get_read_relation_id() const {
  return reads_index_ ? scan_.index->index.descriptor.id : scan_.relation->id;
}

std::unique_ptr<ListedKeys> ScanCursors::create_listed_keys() const {
  return std::make_unique<ListedKeys>(
      *context_.access, scan_.relation->id,
      reads_index_ ? std::optional(get_read_relation_id()) : std::nullopt);
}

std::unique_ptr<RowCursor> ScanCursors::open_listed_cursor(std::vector<ShardId>& row_shard_ids) {
  if (!std::exchange(has_selected_shards_, true)) select_shards();
  if (!listed_keys_ || listed_keys_->get_key_count() == 0) return nullptr;
  const ShardId end_shard_id = next_position_ < shard_indexes_.size()
                                   ? context_.access->get_shards()[shard_indexes_[next_position_]]
                                   : std::numeric_limits<ShardId>::max();
  if (listed_keys_->get_shard_id(0) > end_shard_id) return nullptr;
  return tessera::open_listed_cursor(*listed_keys_, end_shard_id, row_shard_ids);
}

std::optional<size_t> ScanCursors::take_next_shard() {
  if (next_position_ == shard_indexes_.size()) return std::nullopt;
  return shard_indexes_[next_position_++];
}

void ScanCursors::select_shards() {
  const size_t shard_count = context_.access->get_shards().size();
  if (shard_count == 1) return shard_indexes_.push_back(0);
  if (const auto indexes = inverted_search_
                               ? search_query_shards(inverted_search_->query, *context_.access)
                               : std::nullopt)
    return shard_indexes_.assign(indexes->begin(), indexes->end());
  ShardMatches matches = search_shards(
      shard_count * (reads_index_ ? kMaxListedEntriesPerShard : kMaxListedRowsPerShard));
  if (!matches.is_complete) matches = search_shards(0);
  shard_indexes_.assign(matches.unlisted_indexes.begin(), matches.unlisted_indexes.end());
  if (matches.keys.empty()) return;
  // A limit for each shard needs a cursor for each.
  if (scan_.shard_row_limit != 0) {
    for (const ShardKey& key : matches.keys) shard_indexes_.push_back(key.shard_index);
    std::ranges::sort(shard_indexes_);
    shard_indexes_.erase(std::ranges::unique(shard_indexes_).begin(), shard_indexes_.end());
    return;
  }
  std::ranges::sort(matches.keys, {},
                    [](const ShardKey& key) { return std::pair(key.shard_index, key.key); });
  listed_keys_ = create_listed_keys();
  listed_keys_->assign_keys(matches.keys);
}

ShardMatches ScanCursors::search_shards(size_t key_count) const {
  ShardAccess& access = *context_.access;
  const bool is_backward = is_ordered_ && scan_.is_backward;
  const bool can_list_keys = key_count > 0 && !scan_.reads_input_keys && !inverted_search_ &&
                             scan_.input_use == ScanNode::InputUse::kNone;
  const std::span<const KeyRange> ranges = key_ranges_.get_ranges();
  ShardMatches matches;
  if (can_list_keys && !key_ranges_.has_range_shards() && ranges.size() <= kMaxSearchedRangeCount) {
    matches = access.search_shards({get_read_relation_id(), ranges, is_backward, key_count});
  } else if (can_list_keys && key_ranges_.has_range_shards() && ranges.front().is_single_key &&
             !reads_index_ && access.can_find_cached_rows()) {
    matches = {.keys = key_ranges_.list_single_keys(), .is_complete = true};
    if (is_backward) std::ranges::reverse(matches.keys);
  }
  std::vector<size_t>& indexes = matches.unlisted_indexes;
  if (matches.excludes_other_shards()) {
    std::ranges::sort(indexes);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
    std::erase_if(matches.keys, [&](const ShardKey& key) {
      return std::ranges::binary_search(indexes, key.shard_index);
    });
    return matches;
  }
  indexes.resize(access.get_shards().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return {.unlisted_indexes = std::move(indexes), .is_complete = true};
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
