#include "transaction/read_set.h"

#include <algorithm>

#include "common/sql_error.h"

namespace tessera {
namespace {

// Beyond this, the ranges of a relation become one that covers them.
constexpr size_t kMaxRangeCount = 1024;

std::string get_next_key(const std::string& key) { return key + '\0'; }

}  // namespace

void ReadSet::add_range(const proto::ReadRange& range) {
  auto& ranges = relations_[range.relation_id()];
  if (!range.allows_dropping_index()) {
    std::erase(dropping_index_ids_, range.relation_id());
  } else if (ranges.empty()) {
    dropping_index_ids_.push_back(range.relation_id());
  }
  std::string start = range.start();
  std::string end = range.end();
  auto next = ranges.upper_bound(start);
  if (next != ranges.begin() &&
      (std::prev(next)->second.empty() || std::prev(next)->second >= start)) {
    start = (--next)->first;
  }
  while (next != ranges.end() && (end.empty() || next->first <= end)) {
    if (!end.empty() && (next->second.empty() || next->second > end)) end = next->second;
    next = ranges.erase(next);
  }
  ranges.emplace(std::move(start), std::move(end));
  if (ranges.size() > kMaxRangeCount) ranges = {{ranges.begin()->first, ranges.rbegin()->second}};
}

proto::ReadRanges ReadSet::list_ranges() const {
  proto::ReadRanges message;
  for (const auto& [relation_id, ranges] : relations_) {
    const bool allows_dropping_index = std::ranges::count(dropping_index_ids_, relation_id) > 0;
    for (const auto& [start, end] : ranges) {
      proto::ReadRange& range = *message.add_ranges();
      range = make_read_range(0, relation_id, {start, end});
      range.set_allows_dropping_index(allows_dropping_index);
    }
  }
  return message;
}

std::vector<RelationRanges> decode_read_ranges(std::string_view bytes) {
  proto::ReadRanges message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw SqlError(SqlState::kProtocolViolation, "malformed read ranges");
  }
  std::vector<RelationRanges> relations;
  for (const proto::ReadRange& range : message.ranges()) {
    if (relations.empty() || relations.back().relation_id != range.relation_id()) {
      relations.push_back({.relation_id = range.relation_id(),
                           .allows_dropping_index = range.allows_dropping_index()});
    }
    relations.back().ranges.push_back(
        {range.start(), range.end(), range.end() == get_next_key(range.start())});
  }
  return relations;
}

proto::ReadRange make_read_range(ShardId shard_id, RelationId relation_id, const KeyRange& range) {
  proto::ReadRange message;
  message.set_shard_id(shard_id);
  message.set_relation_id(relation_id);
  message.set_start(range.start);
  message.set_end(range.is_single_key ? get_next_key(range.start) : range.end);
  return message;
}

}  // namespace tessera
