#include "storage/write_buffer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "common/prefetch.h"
#include "storage/key_format.h"
#include "storage/version_filter.h"

namespace tessera {
namespace {

// A Write, and the share of a partly filled tree node.
constexpr size_t kEntryOverhead = 80;
constexpr size_t kBlockSize = size_t{256} << 10;
// Bounds the delay of a cursor that updates an index, to about a millisecond.
constexpr size_t kMaxUnindexedCount = 4096;
constexpr size_t kMaxPrefetchedSize = 256;
// fill_batch reports its progress after this many bytes.
constexpr size_t kProgressInterval = size_t{32} << 10;

size_t get_partition_index(std::string_view key) {
  const std::optional<ShardId> shard_id = find_shard_id(key);
  return shard_id ? *shard_id + 1 : 0;
}

// In `prefixes`, no element is a prefix of another.
bool contains_prefix(const absl::btree_set<std::string>& prefixes, std::string_view key) {
  if (prefixes.empty()) return false;
  const auto position = prefixes.upper_bound(absl::string_view(key.data(), key.size()));
  return position != prefixes.begin() && key.starts_with(*std::prev(position));
}

void add_prefix(absl::btree_set<std::string>& prefixes, const std::string& prefix) {
  if (contains_prefix(prefixes, prefix)) return;
  prefixes.erase(prefixes.lower_bound(prefix), prefixes.lower_bound(get_prefix_end(prefix)));
  prefixes.insert(prefix);
}

}  // namespace

std::strong_ordering WriteBuffer::Entry::operator<=>(const Entry& other) const {
  const std::strong_ordering order = head.compare_to(other.head);
  return std::is_eq(order) ? get_key() <=> other.get_key() : order;
}

void WriteBuffer::Partition::update_index() const {
  if (unindexed_count == 0) return;
  if (!index) index = std::make_unique<EntrySet>();
  absl::InlinedVector<const Write*, 16> writes;
  for (const Write* write = last_write; unindexed_count > 0; --unindexed_count) {
    writes.push_back(std::exchange(write, write->previous));
  }
  for (; !writes.empty(); writes.pop_back()) {
    const Entry entry(writes.back()->get_key(), writes.back()->value_size);
    if (entry.value_size == kPrefixDeletion) {
      const std::string end_key = get_prefix_end(entry.get_key());
      index->erase(index->lower_bound(entry), index->lower_bound(Entry(end_key)));
      continue;
    }
    const auto position = index->insert(entry).first;
    position->data = entry.data;
    position->value_size = entry.value_size;
  }
}

void WriteBuffer::Cursor::seek_key(std::string_view key) {
  entries_ = nullptr;
  const size_t partition_index = get_partition_index(key);
  if (partition_index >= buffer_.partitions_.size()) return;
  const Partition& partition = buffer_.partitions_[partition_index];
  partition.update_index();
  entries_ = partition.index.get();
  if (entries_ != nullptr) position_ = entries_->lower_bound(Entry(key));
}

void WriteBuffer::Cursor::seek_backward(std::string_view key) {
  seek_key(key);
  if (entries_ == nullptr || (is_valid() && get_key() == key)) return;
  position_ = position_ == entries_->begin() ? entries_->end() : std::prev(position_);
}

char* WriteBuffer::allocate_bytes(size_t size) {
  const auto add_block = [this](size_t block_size) {
    return blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(block_size)).get();
  };
  if (size > kBlockSize / 16) return add_block(size);
  size = (size + alignof(Write) - 1) / alignof(Write) * alignof(Write);
  if (size > free_space_.size()) free_space_ = {add_block(kBlockSize), kBlockSize};
  return std::exchange(free_space_, free_space_.subspan(size)).data();
}

char* WriteBuffer::append_write(std::string_view key, uint32_t value_size) {
  const size_t partition_index = get_partition_index(key);
  if (partition_index >= partitions_.size()) partitions_.resize(partition_index + 1);
  Partition& partition = partitions_[partition_index];
  if (partition.unindexed_count >= kMaxUnindexedCount) partition.update_index();
  const size_t size = key.size() + (value_size == kPrefixDeletion ? 0 : value_size);
  auto* write = new (allocate_bytes(sizeof(Write) + size))
      Write{partition.last_write, static_cast<uint32_t>(key.size()), value_size};
  partition.last_write = write;
  ++partition.unindexed_count;
  partition.byte_count += size + kEntryOverhead;
  byte_count_ += size + kEntryOverhead;
  return std::copy_n(key.data(), key.size(), reinterpret_cast<char*>(write + 1));
}

void WriteBuffer::write_entry(std::string_view key, std::optional<std::string_view> payload,
                              const VersionHeader& header) {
  const std::string prefix = encode_version_header(header, /*is_tombstone=*/!payload);
  char* value = append_write(key, prefix.size() + (payload ? payload->size() : 0));
  prefix.copy(value, prefix.size());
  if (payload) payload->copy(value + prefix.size(), payload->size());
}

void WriteBuffer::copy_entry(std::string_view key, std::string_view stored_value) {
  stored_value.copy(append_write(key, stored_value.size()), stored_value.size());
}

void WriteBuffer::delete_prefix(const std::string& prefix) {
  append_write(prefix, kPrefixDeletion);
  const std::optional<ShardId> shard_id = find_shard_id(prefix);
  if (shard_id && prefix == make_shard_prefix(*shard_id)) {
    partitions_[get_partition_index(prefix)].byte_count = 0;
  }
  add_prefix(deleted_prefixes_, prefix);
}

void WriteBuffer::copy_writes(WriteList list) {
  std::vector<const Write*> writes;
  for (const Write* write = list; write != nullptr; write = write->previous)
    writes.push_back(write);
  for (; !writes.empty(); writes.pop_back()) {
    const Entry entry(writes.back()->get_key(), writes.back()->value_size);
    if (entry.value_size == kPrefixDeletion) {
      delete_prefix(std::string(entry.get_key()));
    } else {
      copy_entry(entry.get_key(), entry.get_value());
    }
  }
}

bool WriteBuffer::has_deleted_prefix(std::string_view key) const {
  return contains_prefix(deleted_prefixes_, key);
}

std::vector<std::pair<WriteBuffer::Entry, size_t>> WriteBuffer::sort_writes(
    const Partition& partition) {
  std::vector<std::pair<Entry, size_t>> writes;
  // The deletions that followed the current write.
  absl::btree_set<std::string> deleted_prefixes;
  for (const Write* write = partition.last_write; write != nullptr; write = write->previous) {
    const std::string_view key = write->get_key();
    if (write->value_size == kPrefixDeletion) {
      add_prefix(deleted_prefixes, std::string(key));
    } else if (!contains_prefix(deleted_prefixes, key)) {
      writes.emplace_back(Entry(key, write->value_size), writes.size());
    }
  }
  std::ranges::sort(writes, [](const auto& left, const auto& right) {
    const std::strong_ordering order = left.first <=> right.first;
    return std::is_eq(order) ? left.second < right.second : std::is_lt(order);
  });
  return writes;
}

const WriteBuffer::Write* WriteBuffer::prefetch_previous_write(const Write* write) {
  if (write == nullptr) return nullptr;
  prefetch_bytes(write->previous, kMaxPrefetchedSize);
  return write->previous;
}

size_t WriteBuffer::announce_run(std::span<const std::pair<Entry, size_t>> writes,
                                 KeyValueBatch& batch) {
  const std::string_view first_key = writes.front().first.get_key();
  size_t count = 0;
  size_t byte_count = 0;
  for (; count < writes.size(); ++count) {
    const Entry& entry = writes[count].first;
    if (get_run_prefix(entry.get_key()) != get_run_prefix(first_key)) break;
    byte_count += entry.key_size + entry.value_size;
  }
  if (is_version_key(first_key))
    batch.announce_run(first_key, writes[count - 1].first.get_key(), byte_count);
  return count;
}

void WriteBuffer::fill_batch(KeyValueBatch& batch, Timestamp horizon,
                             absl::FunctionRef<void(double)> report_progress) const {
  for (const std::string& prefix : deleted_prefixes_) {
    batch.delete_range(prefix, get_prefix_end(prefix));
  }
  VersionFilter filter(horizon, nullptr);
  std::optional<std::string_view> previous_key;
  size_t processed_size = 0;
  size_t reported_size = 0;
  const auto find_partition = [&](auto start) {
    return std::ranges::find_if(start, partitions_.end(), &Partition::last_write);
  };
  for (auto partition = find_partition(partitions_.begin()); partition != partitions_.end();) {
    const auto writes = sort_writes(*partition);
    const bool is_large = partition->byte_count >= kMinRunSize;
    partition = find_partition(partition + 1);
    // Each step through a list misses the CPU cache, unless it overlaps with other work.
    const Write* prefetched_write =
        partition == partitions_.end() ? nullptr : partition->last_write;
    size_t run_end = 0;
    for (size_t index = 0; index < writes.size(); ++index) {
      if (is_large && index == run_end)
        run_end += announce_run(std::span(writes).subspan(index), batch);
      const Entry& entry = writes[index].first;
      prefetched_write = prefetch_previous_write(prefetched_write);
      const std::string_view key = entry.get_key();
      const std::string_view value = entry.get_value();
      processed_size += key.size() + value.size() + kEntryOverhead;
      if (processed_size - reported_size >= kProgressInterval) {
        reported_size = processed_size;
        report_progress(static_cast<double>(processed_size) / static_cast<double>(byte_count_));
      }
      // The newest write of a key is the first one.
      if (std::exchange(previous_key, key) == key) continue;
      if (value.empty() && !is_version_key(key)) {
        batch.write_entry(key, std::nullopt);
      } else if (!filter.is_garbage(key, value)) {
        batch.write_entry(key, value);
      }
    }
  }
}

}  // namespace tessera
