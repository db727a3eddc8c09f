#include "coordinator/catalog/descriptor_cache.h"

namespace tessera {
namespace {

// A full cache is emptied, which bounds the entries for names that do not exist.
constexpr size_t kMaxEntryCount = size_t{1} << 17;

}  // namespace

const DescriptorCache::Entry* DescriptorCache::find_entry(const CatalogKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void DescriptorCache::store_entry(const CatalogKey& key, Entry entry, uint64_t generation) {
  const bool is_recent = generation == generation_;
  if (const auto cached = entries_.find(key); cached != entries_.end()) {
    if (is_same_version(cached->second.descriptor, entry.descriptor)) {
      cached->second.read_time = std::max(cached->second.read_time, entry.read_time);
      return;
    }
    invalidate_key(key);
  }
  if (entries_.size() == kMaxEntryCount) {
    entries_.clear();
    ++generation_;
  }
  if (is_recent) entries_[key] = std::move(entry);
}

void DescriptorCache::invalidate_key(const CatalogKey& key) {
  entries_.erase(key);
  ++generation_;
}

void DescriptorCache::invalidate_descriptor(const DescriptorPtr& descriptor) {
  const CatalogKey key = get_catalog_key(*descriptor);
  const Entry* entry = find_entry(key);
  if (entry != nullptr && is_same_version(entry->descriptor, descriptor)) invalidate_key(key);
}

}  // namespace tessera
