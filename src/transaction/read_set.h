#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"
#include "transaction/messages.pb.h"

namespace tessera {

// The key ranges that a SERIALIZABLE transaction has read on one shard. It can grow to a superset.
class ReadSet {
 public:
  void add_range(const proto::ReadRange& range);
  [[nodiscard]] proto::ReadRanges list_ranges() const;
  [[nodiscard]] std::string encode_ranges() const { return list_ranges().SerializeAsString(); }

 private:
  // Disjoint ranges as start and end. An empty end is unbounded.
  absl::btree_map<RelationId, absl::btree_map<std::string, std::string>> relations_;
  // The relations whose ranges all have `allows_dropping_index`.
  std::vector<RelationId> dropping_index_ids_;
};

// The sorted ranges of one relation.
struct RelationRanges {
  RelationId relation_id = 0;
  std::vector<KeyRange> ranges;
  // As in proto::ReadRange.
  bool allows_dropping_index = false;
};

// Decodes the result of ReadSet::encode_ranges.
std::vector<RelationRanges> decode_read_ranges(std::string_view bytes);
proto::ReadRange make_read_range(ShardId shard_id, RelationId relation_id, const KeyRange& range);

}  // namespace tessera
