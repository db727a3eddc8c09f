#include "sql/executor/index/exclusion_entries.h"

#include <absl/strings/escaping.h>

#include "types/key_codec.h"
#include "types/range.h"

namespace tessera {
namespace {

// Follows each bound, and is below every hexadecimal digit.
constexpr char kBoundTerminator = ' ';
// The written entry, the next one, and the end of the scan.
constexpr size_t kEntryCountPerRead = 3;

// Key encodings cannot be decoded or split, so the result is hexadecimal.
std::string encode_bound(const RangeBound& bound) {
  std::string bytes(1, static_cast<char>(bound.infinity_sign + 1));
  append_key_value(bound.value, bytes);
  bytes += static_cast<char>(bound.follows_value);
  return absl::BytesToHexString(bytes);
}

std::string_view consume_bound(std::string_view& key) {
  const std::string_view bound = key.substr(0, key.find(kBoundTerminator));
  key = key.substr(bound.size() + 1);
  return bound;
}

// If any ranges overlap, two consecutive ones do. The scan can end at the first entry above
// `upper`: a later entry that reaches back contains that one, so one of those two awaits its own
// check.
Task<bool> has_overlap_between(ShardAccess& access, RelationId index_id,
                               const GlobalEntryOperation& operation, std::string lower,
                               std::string upper) {
  const auto cursor = access.open_cursor(
      operation.entry_shard, index_id,
      {{get_prefix_successor(operation.key + lower), get_prefix_successor(operation.key), false}});
  std::string previous_upper;
  RowBuffer entries;
  for (bool has_more = true; has_more;) {
    has_more = co_await cursor->read_rows(kEntryCountPerRead, entries);
    for (size_t position = 0; position < entries.get_row_count(); ++position) {
      std::string_view bounds = entries.get_key(position).substr(operation.key.size());
      const std::string_view entry_upper = consume_bound(bounds);
      const std::string_view entry_lower = consume_bound(bounds);
      if (entry_lower < previous_upper) co_return true;
      previous_upper = entry_upper;
      if (entry_upper <= upper) continue;
      // The checked entry has been deleted, and can have ended the scan of an earlier check.
      if (entry_lower >= lower) co_return false;
      co_return co_await has_overlap_between(access, index_id, operation, std::string(entry_lower),
                                             previous_upper);
    }
  }
  co_return false;
}

}  // namespace

bool append_range_key(const Value& value, std::string& key) {
  if (value.is_null()) return false;
  const Range range = Range::from_value(value);
  if (range.is_empty()) return false;
  key +=
      encode_bound(range.upper) + kBoundTerminator + encode_bound(range.lower) + kBoundTerminator;
  return true;
}

Task<bool> has_overlapping_entries(ShardAccess& access, const IndexDescriptor& index,
                                   const GlobalEntryOperation& operation) {
  const Range range = Range::from_value(operation.values.at(index.find_overlap_key().value()));
  return has_overlap_between(access, index.id, operation, encode_bound(range.lower),
                             encode_bound(range.upper));
}

Task<bool> has_conflicting_entry(ShardAccess& access, const IndexDescriptor& index,
                                 const GlobalEntryOperation& operation) {
  const std::optional<size_t> position = index.find_overlap_key();
  const Range range = position ? Range::from_value(operation.values.at(*position)) : Range();
  const auto cursor = access.open_cursor(
      operation.entry_shard, index.id,
      {{position ? get_prefix_successor(operation.key + encode_bound(range.lower)) : operation.key,
        get_prefix_successor(operation.key), false}});
  RowBuffer entries;
  while (co_await cursor->read_rows(1, entries) && entries.get_row_count() == 0) continue;
  if (entries.get_row_count() == 0 || !position) co_return entries.get_row_count() > 0;
  std::string_view bounds = entries.get_key(0).substr(operation.key.size());
  consume_bound(bounds);
  co_return consume_bound(bounds) < encode_bound(range.upper);
}

}  // namespace tessera
