#pragma once

#include <cstdint>
#include <limits>

namespace tessera {

using NodeId = uint32_t;
using ShardId = uint32_t;
// Counts the appointments of a shard's primary. An epoch has at most one primary process.
using Epoch = uint64_t;
using LogIndex = uint64_t;
// A value of UniqueIdAllocator, or a built-in id below kFirstUserRelationId. Never reused.
using RelationId = uint64_t;
// A hybrid logical clock value: nanoseconds since 1970, raised as causality requires.
using Timestamp = uint64_t;
// A value of UniqueIdAllocator in bits 13 to 62, and the home shard in bits 0 to 12.
using TransactionId = uint64_t;

inline constexpr Timestamp kMaxTimestamp = std::numeric_limits<Timestamp>::max();
inline constexpr int kShardIdBitCount = 13;
inline constexpr uint32_t kMaxShardCount = 1U << kShardIdBitCount;
// Unique ids are allocated in blocks of 2^28. Block 0 is never allocated.
inline constexpr int kIdBlockBitCount = 28;
// Built-in relations exist on every shard, with version 0, and cannot be changed by DDL.
inline constexpr RelationId kFirstUserRelationId = 16384;

constexpr TransactionId make_transaction_id(uint64_t unique_id, ShardId home_shard) {
  return (unique_id << kShardIdBitCount) | home_shard;
}
constexpr ShardId get_home_shard(TransactionId id) { return id & (kMaxShardCount - 1); }
constexpr uint64_t get_id_block(TransactionId id) {
  return id >> (kShardIdBitCount + kIdBlockBitCount);
}

// The descriptor version of a relation that a plan was made for.
struct RelationVersion {
  RelationId relation_id = 0;
  uint64_t version = 0;
  bool operator==(const RelationVersion&) const = default;
};

// Set in the version that a shard stores while it also runs the plans for the version before.
inline constexpr uint64_t kAcceptsPreviousVersion = uint64_t{1} << 63;

constexpr bool is_version_accepted(uint64_t stored_version, uint64_t plan_version) {
  return (stored_version & ~kAcceptsPreviousVersion) == plan_version ||
         stored_version == ((plan_version + 1) | kAcceptsPreviousVersion);
}

}  // namespace tessera
