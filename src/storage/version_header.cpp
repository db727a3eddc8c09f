#include "storage/version_header.h"

#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "types/byte_order.h"

namespace tessera {
namespace {

constexpr unsigned kKindShift = 1;
constexpr unsigned kKindMask = 0b11;
constexpr unsigned kUpdateLockBit = 1U << 3;
constexpr unsigned kSuccessorBit = 1U << 4;
constexpr unsigned kPredecessorBit = 1U << 5;
constexpr unsigned kPriorVersionLockBit = 1U << 6;
constexpr size_t kPendingTagSize = 16;

// Removes a key and its size from the start of `input`.
std::string_view take_key(std::string_view& input) {
  TESSERA_CHECK(input.size() >= sizeof(uint32_t), "a version header lacks a key size");
  const size_t size =
      boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(input.data()));
  const std::string_view key = input.substr(sizeof(uint32_t), size);
  TESSERA_CHECK(key.size() == size, "a key in a version header has {} bytes; expected {}",
                key.size(), size);
  input.remove_prefix(sizeof(uint32_t) + size);
  return key;
}

}  // namespace

std::string encode_version_header(const VersionHeader& header, bool is_tombstone) {
  const unsigned tag = (is_tombstone ? 0U : unsigned{kValueTag}) |
                       (static_cast<unsigned>(header.kind) << kKindShift) |
                       (header.has_update_lock ? kUpdateLockBit : 0) |
                       (header.locks_prior_version ? kPriorVersionLockBit : 0) |
                       (header.successor_key ? kSuccessorBit : 0) |
                       (header.predecessor_key ? kPredecessorBit : 0) |
                       (header.pending_tag.writer_id != 0 ? kPendingTagBit : 0);
  std::string bytes;
  if (tag != 0) bytes.push_back(static_cast<char>(tag));
  for (const auto& key : {header.successor_key, header.predecessor_key}) {
    if (!key) continue;
    append_big_endian(key->size(), sizeof(uint32_t), bytes);
    bytes.append(*key);
  }
  if (const PendingTag& pending = header.pending_tag; pending.writer_id != 0) {
    append_big_endian(pending.writer_id, 8, bytes);
    append_big_endian(uint64_t{pending.command_id} << 32 | pending.level, 8, bytes);
  }
  return bytes;
}

DecodedVersion decode_version(std::string_view stored_value) {
  DecodedVersion version;
  if (stored_value.empty()) return version;
  const unsigned tag = static_cast<unsigned char>(stored_value[0]);
  std::string_view remainder = stored_value.substr(1);
  version.header.kind = static_cast<VersionKind>((tag >> kKindShift) & kKindMask);
  version.header.has_update_lock = (tag & kUpdateLockBit) != 0;
  version.header.locks_prior_version = (tag & kPriorVersionLockBit) != 0;
  if ((tag & kSuccessorBit) != 0) version.header.successor_key = take_key(remainder);
  if ((tag & kPredecessorBit) != 0) version.header.predecessor_key = take_key(remainder);
  if ((tag & kPendingTagBit) != 0) {
    TESSERA_CHECK(remainder.size() >= kPendingTagSize, "a version header lacks its pending tag");
    const auto* bytes = reinterpret_cast<const unsigned char*>(remainder.data());
    version.header.pending_tag = {boost::endian::load_big_u64(bytes),
                                  boost::endian::load_big_u32(bytes + 8),
                                  boost::endian::load_big_u32(bytes + 12)};
    remainder.remove_prefix(kPendingTagSize);
  }
  if (!is_tombstone(stored_value)) version.payload = remainder;
  return version;
}

}  // namespace tessera
