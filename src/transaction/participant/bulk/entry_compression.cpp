#include "transaction/participant/bulk/entry_compression.h"

#include <lz4.h>

#include "common/check.h"

namespace tessera {
namespace {

constexpr size_t kMinCompressedEntrySize = 512;
// Compressing this much occupies the event loop for about a millisecond.
constexpr size_t kMaxCompressedEntrySize = size_t{512} << 10;
// The limits on a log's size must still bound the time for applying it, as after a restart.
constexpr int kMaxCompressionRatio = 8;

}  // namespace

std::string serialize_bulk_entry(const proto::ShardEntry& entry) {
  std::string payload = entry.SerializeAsString();
  if (payload.size() < kMinCompressedEntrySize || payload.size() > kMaxCompressedEntrySize)
    return payload;
  const auto size = static_cast<int>(payload.size());
  const int capacity = size / 8 * 7;
  proto::ShardEntry compressed_entry;
  std::string& block = *compressed_entry.mutable_compressed_block();
  block.resize(capacity);
  // The result is 0 if it would exceed `capacity`.
  const int block_size = LZ4_compress_default(payload.data(), block.data(), size, capacity);
  if (block_size < size / kMaxCompressionRatio) return payload;
  block.resize(block_size);
  compressed_entry.set_kind(proto::ShardEntry::COMPRESSED);
  compressed_entry.set_uncompressed_size(size);
  return compressed_entry.SerializeAsString();
}

std::string decompress_entry(const proto::ShardEntry& entry) {
  const std::string& block = entry.compressed_block();
  std::string payload(entry.uncompressed_size(), '\0');
  const int size = LZ4_decompress_safe(block.data(), payload.data(), static_cast<int>(block.size()),
                                       static_cast<int>(payload.size()));
  TESSERA_CHECK(size == std::ssize(payload), "a compressed log entry has {} bytes; expected {}",
                size, payload.size());
  return payload;
}

}  // namespace tessera
