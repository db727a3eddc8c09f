#include "storage/write_buffer.h"

#include <algorithm>
#include <cstring>

#include "storage/key_format.h"
#include "storage/version_filter.h"

namespace tessera {
namespace {

// The share of a partly filled tree node.
constexpr size_t kEntryOverhead = 64;

}  // namespace

WriteBuffer::Entry::Entry(std::string_view key)
    : key_words{}, data(key.data()), key_size(key.size()), value_size(0) {
  std::memcpy(key_words.data(), key.data(), std::min(key.size(), sizeof(key_words)));
  for (uint64_t& word : key_words) boost::endian::big_to_native_inplace(word);
}

bool WriteBuffer::Entry::operator<(const Entry& other) const {
  for (size_t index = 0; index < key_words.size(); ++index) {
    if (key_words[index] != other.key_words[index]) {
      return key_words[index] < other.key_words[index];
    }
  }
  return get_key() < other.get_key();
}

void WriteBuffer::Cursor::seek_key(std::string_view key) {
  position_ = entries_.lower_bound(Entry(key));
}

void WriteBuffer::write_entry(std::string_view key, std::optional<std::string_view> payload) {
  Entry entry(key);
  entry.value_size = payload ? 1 + payload->size() : 0;
  auto* data = static_cast<char*>(arena_.allocate(key.size() + entry.value_size, 1));
  entry.data = data;
  data = std::ranges::copy(key, data).out;
  if (payload) {
    *data = kValueTag;
    std::ranges::copy(*payload, data + 1);
  }
  const auto position = entries_.insert(entry).first;
  position->data = entry.data;
  position->value_size = entry.value_size;
  const size_t size = key.size() + entry.value_size + kEntryOverhead;
  byte_count_ += size;
  if (const std::optional<ShardId> shard_id = find_shard_id(key)) {
    if (*shard_id >= shard_byte_counts_.size()) shard_byte_counts_.resize(*shard_id + 1);
    shard_byte_counts_[*shard_id] += size;
  }
}

void WriteBuffer::delete_prefix(const std::string& prefix) {
  const std::string end_key = get_prefix_end(prefix);
  entries_.erase(entries_.lower_bound(Entry(prefix)), entries_.lower_bound(Entry(end_key)));
  const std::optional<ShardId> shard_id = find_shard_id(prefix);
  if (shard_id && *shard_id < shard_byte_counts_.size() && prefix == make_shard_prefix(*shard_id)) {
    shard_byte_counts_[*shard_id] = 0;
  }
  if (has_deleted_prefix(prefix)) return;
  deleted_prefixes_.erase(deleted_prefixes_.lower_bound(prefix),
                          deleted_prefixes_.lower_bound(end_key));
  deleted_prefixes_.insert(prefix);
  byte_count_ += kEntryOverhead;
}

bool WriteBuffer::has_deleted_prefix(std::string_view key) const {
  if (deleted_prefixes_.empty()) return false;
  const auto position = deleted_prefixes_.upper_bound(absl::string_view(key.data(), key.size()));
  return position != deleted_prefixes_.begin() && key.starts_with(*std::prev(position));
}

void WriteBuffer::fill_batch(KeyValueBatch& batch, Timestamp horizon) const {
  for (const std::string& prefix : deleted_prefixes_) {
    batch.delete_range(prefix, get_prefix_end(prefix));
  }
  VersionFilter filter(horizon, nullptr);
  for (const Entry& entry : entries_) {
    const std::string_view key = entry.get_key();
    const std::string_view value(entry.data + entry.key_size, entry.value_size);
    if (value.empty() && !is_version_key(key)) {
      batch.write_entry(key, std::nullopt);
    } else if (!filter.is_garbage(key, value)) {
      batch.write_entry(key, value);
    }
  }
}

}  // namespace tessera
