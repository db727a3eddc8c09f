#pragma once

#include <boost/endian/conversion.hpp>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "storage/mvcc_store.h"
#include "types/byte_order.h"

// The stored format. Integers are big-endian.
//
//   engine record    0, loop index (4)
//   replica record   1, shard id (4), 0, record key
//   shard record     2, shard id (4), 0, record key
//   row version      2, shard id (4), 1, relation id (8), row key, ~commit timestamp (8)
//
// A shard's copy is one key range. The versions of a row are adjacent, because row keys are
// prefix-free, and sorted newest first. version_header.h describes the values.
namespace tessera {

inline constexpr uint32_t kStorageFormatVersion = 4;
// Releases up to 0.3 have format 1, in which every version has the default header. Release 0.4
// has format 2, and would misread the LSNs of replication slots. Releases 0.5 to 0.8 have format 3,
// and would read pending versions as committed.
constexpr bool is_readable_storage_format(uint32_t version) {
  return version >= 1 && version <= kStorageFormatVersion;
}

inline constexpr size_t kTimestampSize = sizeof(Timestamp);
// Above every key.
inline constexpr std::string_view kKeySpaceEnd = "\xff";

namespace key_format_internal {

inline constexpr char kEngineSpace = 0;
inline constexpr char kReplicaSpace = 1;
inline constexpr char kShardSpace = 2;
inline constexpr size_t kKindOffset = 5;
inline constexpr char kRecordKind = 0;
inline constexpr char kVersionKind = 1;
inline constexpr size_t kTablePrefixSize = 14;

inline std::string make_prefix(char space, uint32_t id) {
  std::string prefix(1, space);
  append_big_endian(id, sizeof(id), prefix);
  return prefix;
}

}  // namespace key_format_internal

inline std::string make_engine_record_key(uint32_t loop_index) {
  return key_format_internal::make_prefix(key_format_internal::kEngineSpace, loop_index);
}

inline bool is_engine_record_key(std::string_view key) {
  return key.starts_with(key_format_internal::kEngineSpace);
}

// Returns the prefix of the shard's row versions and kShardState records.
inline std::string make_shard_prefix(ShardId shard_id) {
  return key_format_internal::make_prefix(key_format_internal::kShardSpace, shard_id);
}

// Returns the shard whose prefix `key` has, if any.
inline std::optional<ShardId> find_shard_id(std::string_view key) {
  using namespace key_format_internal;  // NOLINT(google-build-using-namespace)
  if (key.size() < kKindOffset || key[0] != kShardSpace) return std::nullopt;
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(key.data() + 1));
}

inline std::string make_record_prefix(RecordSpace space, ShardId shard_id) {
  using namespace key_format_internal;  // NOLINT(google-build-using-namespace)
  return make_prefix(space == RecordSpace::kShardState ? kShardSpace : kReplicaSpace, shard_id) +
         kRecordKind;
}

inline std::string make_table_prefix(TableShard table) {
  std::string prefix = make_shard_prefix(table.shard_id) + key_format_internal::kVersionKind;
  append_big_endian(table.relation_id, sizeof(RelationId), prefix);
  return prefix;
}

inline void append_timestamp(std::string& key, Timestamp timestamp) {
  append_big_endian(~timestamp, kTimestampSize, key);
}

// Replaces `version_key`, reusing its capacity.
inline void assign_version_key(std::string& version_key, TableShard table, std::string_view row_key,
                               Timestamp timestamp) {
  using namespace key_format_internal;  // NOLINT(google-build-using-namespace)
  version_key.resize(kTablePrefixSize + row_key.size() + kTimestampSize);
  auto* bytes = reinterpret_cast<unsigned char*>(version_key.data());
  bytes[0] = kShardSpace;
  boost::endian::store_big_u32(bytes + 1, table.shard_id);
  bytes[kKindOffset] = kVersionKind;
  boost::endian::store_big_u64(bytes + kKindOffset + 1, table.relation_id);
  row_key.copy(version_key.data() + kTablePrefixSize, row_key.size());
  boost::endian::store_big_u64(bytes + kTablePrefixSize + row_key.size(), ~timestamp);
}

inline bool is_version_key(std::string_view key) {
  using namespace key_format_internal;  // NOLINT(google-build-using-namespace)
  return key.size() >= kTablePrefixSize + kTimestampSize && key[kKindOffset] == kVersionKind;
}

// A run is the entries of one relation on one shard. The records of a shard count as one relation.
inline std::string_view get_run_prefix(std::string_view key) {
  return key.substr(0, is_version_key(key) ? key_format_internal::kTablePrefixSize
                                           : key_format_internal::kKindOffset);
}

// No smaller run gets a table file of its own.
inline constexpr uint64_t kMinRunSize = uint64_t{1} << 20;

inline RelationId get_relation_id(std::string_view version_key) {
  return read_big_endian(
      version_key.substr(key_format_internal::kKindOffset + 1, sizeof(RelationId)));
}

// Returns the part of `version_key` that all versions of its row share.
inline std::string_view remove_timestamp(std::string_view version_key) {
  return version_key.substr(0, version_key.size() - kTimestampSize);
}

inline Timestamp get_timestamp(std::string_view version_key) {
  return ~boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(
      version_key.data() + version_key.size() - kTimestampSize));
}

// Returns the first key after all keys that start with `prefix`, which has a byte below 0xff.
inline std::string get_prefix_end(std::string_view prefix) {
  std::string end_key(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end_key.back() = static_cast<char>(static_cast<unsigned char>(end_key.back()) + 1);
  return end_key;
}

}  // namespace tessera
