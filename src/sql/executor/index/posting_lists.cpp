#include "sql/executor/index/posting_lists.h"

#include <xxhash.h>

#include "types/byte_order.h"

namespace tessera {
namespace {

constexpr char kPackedEntryTag = 0;
constexpr char kSingleEntryTag = 1;
// A posting starts with a size below this, or with this byte and a size of four bytes.
constexpr uint8_t kLongPostingMarker = 255;

}  // namespace

// The hash keeps a repeated request of a backfill from replacing a list with a different one.
std::string make_packed_entry_key(std::string_view token, std::string_view postings) {
  const uint64_t hash = XXH3_64bits(postings.data(), postings.size());
  std::string key(token);
  key.append(1, kPackedEntryTag).append(consume_posting(postings));
  append_big_endian(hash, sizeof(hash), key);
  return key;
}

std::string make_single_entry_key(std::string_view token, std::string_view row_key) {
  return std::string(token).append(1, kSingleEntryTag).append(row_key);
}

std::string_view get_entry_token(std::string_view key, std::string_view postings) {
  const uint64_t hash = XXH3_64bits(postings.data(), postings.size());
  if (key.size() > sizeof(hash) && read_big_endian(key.substr(key.size() - sizeof(hash))) == hash)
    key.remove_suffix(sizeof(hash));
  return key.substr(0, key.size() - consume_posting(postings).size() - 1);
}

void append_posting(std::string_view row_key, std::string& postings) {
  postings += static_cast<char>(std::min<size_t>(row_key.size(), kLongPostingMarker));
  if (row_key.size() >= kLongPostingMarker) append_big_endian(row_key.size(), 4, postings);
  postings += row_key;
}

std::string_view consume_posting(std::string_view& postings) {
  size_t size = postings.empty() ? 0 : static_cast<uint8_t>(postings[0]);
  const size_t start = size == kLongPostingMarker ? 5 : 1;
  if (size == kLongPostingMarker) size = read_big_endian(postings.substr(1, 4));
  if (start + size > postings.size()) {
    throw SqlError(SqlState::kIndexCorrupted, "posting of {} bytes exceeds its list of {} bytes",
                   start + size, postings.size());
  }
  const std::string_view row_key = postings.substr(start, size);
  postings.remove_prefix(start + size);
  return row_key;
}

}  // namespace tessera
