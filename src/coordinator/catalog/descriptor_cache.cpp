#include "coordinator/catalog/descriptor_cache.h"

namespace tessera {

DescriptorPtr DescriptorCache::find_descriptor(const std::string& name) const {
  const auto entry = entries_.find(name);
  return entry == entries_.end() ? nullptr : entry->second;
}

void DescriptorCache::store_descriptor(const std::string& name, DescriptorPtr descriptor,
                                       uint64_t generation) {
  const bool is_recent = generation == generation_;
  if (const DescriptorPtr cached = find_descriptor(name)) {
    if (is_same_version(cached, descriptor)) return;
    invalidate_name(name);
  }
  if (descriptor && is_recent) entries_[name] = std::move(descriptor);
}

void DescriptorCache::invalidate_name(const std::string& name) {
  entries_.erase(name);
  ++generation_;
}

void DescriptorCache::invalidate_descriptor(const DescriptorPtr& descriptor) {
  if (is_same_version(find_descriptor(descriptor->name), descriptor)) {
    invalidate_name(descriptor->name);
  }
}

}  // namespace tessera
