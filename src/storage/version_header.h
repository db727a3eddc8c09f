#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The stored value of a row version:
//
//   tag (1) [, successor key] [, predecessor key] [, PendingTag (16)] [, payload]
//
// Each key follows its size as 4 big-endian bytes. A deletion with a default header is stored as
// the empty string, and any other version with a default header has the tag kValueTag. Those two
// are the only forms of storage format 1, and of records.
namespace tessera {

// The bit of the tag that is clear in a tombstone.
inline constexpr char kValueTag = 1;
// The successor key of a row that has moved to another shard, where it is stored as an insertion.
// No row has this key.
inline constexpr std::string_view kRelocatedKey;

// How a version relates to the prior row: the row that had its key before its transaction. The
// numbers are stored.
enum class VersionKind : uint8_t {
  // The version updates the prior row. A tombstone deletes it, or moves it to the successor key.
  kChange,
  // There was no prior row. In a tombstone, the transaction has removed its own row again.
  kInsertion,
  // The transaction has deleted or moved the prior row, and the payload is that of another row.
  kReplacement,
};

// Marks a pending version (pending_versions.h), or the tombstone that purges one.
struct PendingTag {
  bool operator==(const PendingTag&) const = default;

  // 0 in all other versions.
  uint64_t writer_id = 0;
  // The writer's statement and savepoint level.
  uint32_t command_id = 0;
  uint32_t level = 0;
};

// The net effect of one transaction on the identity of the rows with one key. Index entries, the
// rows of a load and the versions of storage format 1 have the default header.
struct VersionHeader {
  // Whether the prior row has lost its key.
  [[nodiscard]] bool ends_prior_row(bool is_tombstone) const {
    return kind == (is_tombstone ? VersionKind::kChange : VersionKind::kReplacement);
  }
  bool operator==(const VersionHeader&) const = default;

  VersionKind kind = VersionKind::kChange;
  // The payload updates the prior row, and one of the updates had the mode kUpdateLock. It
  // conflicts with KEY SHARE at any earlier snapshot.
  bool has_update_lock = false;
  // The payload updates the prior row, whose writer held kUpdateLock before its first update. It
  // conflicts with KEY SHARE at the snapshots that see the preceding version.
  bool locks_prior_version = false;
  // The key that an UPDATE has given the prior row. That key has a version with the same timestamp.
  std::optional<std::string_view> successor_key{};
  // The inverse: the key that the payload's row had before an UPDATE moved it within the shard.
  std::optional<std::string_view> predecessor_key{};
  PendingTag pending_tag{};
  // An encoded proto::WriteHistory, or empty. It is stored only in the change index.
  std::string_view write_history{};
};

// The views point into the stored value.
struct DecodedVersion {
  VersionHeader header;
  // Empty for a tombstone.
  std::optional<std::string_view> payload;
};

// Returns the bytes that precede the payload in the stored value.
std::string encode_version_header(const VersionHeader& header, bool is_tombstone);
DecodedVersion decode_version(std::string_view stored_value);

inline bool is_tombstone(std::string_view stored_value) {
  return stored_value.empty() || (stored_value[0] & kValueTag) == 0;
}

inline constexpr unsigned kPendingTagBit = 1U << 7;

inline bool has_pending_tag(std::string_view stored_value) {
  return !stored_value.empty() &&
         (static_cast<unsigned char>(stored_value[0]) & kPendingTagBit) != 0;
}

// Returns nothing for a tombstone.
inline std::optional<std::string_view> get_payload(std::string_view stored_value) {
  // The bits of the tag that announce further fields are above these.
  constexpr unsigned kMaxTagWithoutFields = 0b1111;
  if (is_tombstone(stored_value)) return std::nullopt;
  if (static_cast<unsigned char>(stored_value[0]) > kMaxTagWithoutFields)
    return decode_version(stored_value).payload;
  return stored_value.substr(1);
}

}  // namespace tessera
