#pragma once

#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/key_range.h"
#include "types/byte_order.h"

// A shard's change index lists its row versions in commit order. An entry has the key
//
//   commit timestamp (8), relation id (8), row key
//
// and is a tombstone at that timestamp, so garbage collection removes it once the horizon passes.
// The successor key in its header, if any, holds the VersionHeader::write_history of the version.
namespace tessera {

// The relation of the entries. UniqueIdAllocator returns only lower ids, and the versions of higher
// ones, such as spills, get no entries.
inline constexpr RelationId kChangeIndexId = (RelationId{1} << 62) - 1;
// The rows of this built-in table exist only in the change index, in place of a write history. See
// coordinator/schema/catalog/definition_log.h.
inline constexpr RelationId kDefinitionLogId = 40;
// A scan of at most this many entries runs on the event loop, unless it needs the disk.
inline constexpr size_t kShortChangeScanKeyCount = 256;

struct ChangeKey {
  Timestamp commit_timestamp = 0;
  RelationId relation_id = 0;
  std::string_view row_key{};
};

// Replaces `encoded_key`, reusing its capacity.
inline void encode_change_key(const ChangeKey& key, std::string& encoded_key) {
  encoded_key.clear();
  append_big_endian(key.commit_timestamp, sizeof(Timestamp), encoded_key);
  append_big_endian(key.relation_id, sizeof(RelationId), encoded_key);
  encoded_key.append(key.row_key);
}

inline ChangeKey decode_change_key(std::string_view encoded_key) {
  return {read_big_endian(encoded_key.substr(0, sizeof(Timestamp))),
          read_big_endian(encoded_key.substr(sizeof(Timestamp), sizeof(RelationId))),
          encoded_key.substr(sizeof(Timestamp) + sizeof(RelationId))};
}

// Returns the keys of the commits from `start` up to, but excluding, `end`.
inline KeyRange make_change_range(Timestamp start, Timestamp end) {
  KeyRange range;
  encode_change_key({start}, range.start);
  encode_change_key({end}, range.end);
  return range;
}

}  // namespace tessera
