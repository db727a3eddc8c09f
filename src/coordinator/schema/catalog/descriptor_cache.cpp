#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {
namespace {

// A full cache is emptied, which bounds the entries for names that do not exist.
constexpr size_t kMaxEntryCount = size_t{1} << 18;

// Privileges, options and the validity of constraints change without a table's version.
bool is_same_definition(const DescriptorPtr& left, const DescriptorPtr& right) {
  return left == right || (left && right && *left == *right);
}

}  // namespace

bool is_same_version(const DescriptorPtr& left, const DescriptorPtr& right) {
  if (left == right) return true;
  return left && right && left->get_relation_version() == right->get_relation_version() &&
         left->oid == right->oid &&
         // The privileges of a function decide whether it is inlined.
         (left->kind != RelationKind::kRoutine || left->acl == right->acl) &&
         left->primary_key_name == right->primary_key_name &&
         std::ranges::equal(left->foreign_keys, right->foreign_keys, {}, &ForeignKey::is_validated,
                            &ForeignKey::is_validated) &&
         std::ranges::equal(left->indexes, right->indexes, {}, &IndexDescriptor::name,
                            &IndexDescriptor::name);
}

const DescriptorCache::Entry* DescriptorCache::find_entry(const CatalogKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void DescriptorCache::store_entry(const CatalogKey& key, const Entry& entry, uint64_t generation) {
  const bool is_recent = generation == generation_;
  store_under_key(key, entry, is_recent);
  if (const DescriptorPtr& descriptor = entry.descriptor)
    store_under_key(key.is_name() ? get_oid_key(*descriptor) : get_name_key(*descriptor), entry,
                    is_recent);
}

void DescriptorCache::store_under_key(const CatalogKey& key, const Entry& entry, bool is_recent) {
  if (const auto cached = entries_.find(key); cached != entries_.end()) {
    if (cached->second.overload_oids == entry.overload_oids &&
        is_same_definition(cached->second.descriptor, entry.descriptor)) {
      cached->second.read_time = std::max(cached->second.read_time, entry.read_time);
      return;
    }
    erase_entry(key);
  }
  if (entries_.size() == kMaxEntryCount) {
    entries_.clear();
    ++generation_;
  }
  if (is_recent) entries_[key] = entry;
}

void DescriptorCache::erase_entry(const CatalogKey& key) {
  entries_.erase(key);
  ++generation_;
}

void DescriptorCache::invalidate_key(const CatalogKey& key) {
  erase_entry(key);
  if (shared_ == nullptr) return;
  const std::scoped_lock lock(shared_->mutex);
  shared_->cache.invalidate_key(key);
}

void DescriptorCache::invalidate_all_keys() {
  entries_.clear();
  ++generation_;
  if (shared_ == nullptr) return;
  const std::scoped_lock lock(shared_->mutex);
  shared_->cache.invalidate_all_keys();
}

void DescriptorCache::invalidate_descriptor(const DescriptorPtr& descriptor) {
  for (const CatalogKey& key : {get_name_key(*descriptor), get_oid_key(*descriptor)}) {
    const Entry* entry = find_entry(key);
    if (entry != nullptr && is_same_version(entry->descriptor, descriptor)) erase_entry(key);
  }
  if (shared_ == nullptr) return;
  const std::scoped_lock lock(shared_->mutex);
  shared_->cache.invalidate_descriptor(descriptor);
}

uint64_t DescriptorCache::get_shared_generation() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->cache.get_generation();
}

void DescriptorCache::export_entry(const CatalogKey& key, const Entry& entry,
                                   uint64_t shared_generation) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->cache.store_entry(key, entry, shared_generation);
}

void DescriptorCache::import_entry(const CatalogKey& key) {
  const std::scoped_lock lock(shared_->mutex);
  const Entry* shared_entry = shared_->cache.find_entry(key);
  if (shared_entry == nullptr) return;
  Entry entry = *shared_entry;
  // Loops must not contend for a reference count.
  if (entry.descriptor) entry.descriptor = std::make_shared<RelationDescriptor>(*entry.descriptor);
  store_entry(key, entry, get_generation());
}

}  // namespace tessera
