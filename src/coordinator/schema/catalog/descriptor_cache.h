#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>

#include "catalog/relation_descriptor.h"
#include "runtime/event_loop.h"

namespace tessera {

using DescriptorPtr = std::shared_ptr<const RelationDescriptor>;

// Whether both are null or both describe the same version of the same relation. Renaming an index
// and validating a foreign key keep the version on the shards, but count here.
bool is_same_version(const DescriptorPtr& left, const DescriptorPtr& right);

// Selects a catalog entry by its name, or else by its OID. The fields are those of its descriptor.
struct CatalogKey {
  uint32_t database_oid = 0;
  std::string schema{};
  std::string name{};
  std::string name_qualifier{};
  // 0 in a key that has a name.
  uint32_t oid = 0;

  auto operator<=>(const CatalogKey&) const = default;

  [[nodiscard]] bool is_name() const { return oid == 0; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CatalogKey& key) {  // NOLINT(*-identifier-naming)
    return Hash::combine(std::move(hash), key.database_oid, key.schema, key.name,
                         key.name_qualifier, key.oid);
  }
};

inline CatalogKey get_name_key(const RelationDescriptor& entry) {
  return {entry.database_oid, entry.schema, entry.name, entry.name_qualifier};
}

inline CatalogKey get_oid_key(const RelationDescriptor& entry) {
  return {.database_oid = entry.database_oid, .oid = entry.oid};
}

// Returns the key under which the OIDs of the routines with this name are cached. No entry has it.
inline CatalogKey make_overload_key(uint32_t database_oid, QualifiedName name) {
  return {database_oid, std::move(name.schema), std::move(name.name), "*"};
}

inline bool is_overload_key(const CatalogKey& key) { return key.name_qualifier == "*"; }

struct SharedDescriptorCache;

// One event loop's committed descriptors. An entry can be stale: for a table, shards detect that
// when a plan uses it.
class DescriptorCache {
 public:
  struct Entry {
    // Null if the catalog has no such entry.
    DescriptorPtr descriptor;
    // When the catalog read started.
    TimePoint read_time{};
    // When the first read of this version ended.
    TimePoint load_time{};
    // SharedDescriptorCache::reset_count when the entry was stored.
    uint64_t reset_count = 0;
    // For a result of make_overload_key.
    std::vector<uint32_t> overload_oids{};
    // Applies if no shard checks the entry: see definition_lease.h.
    TimePoint expiry_time = TimePoint::min();
  };

  // Changes whenever an entry is removed or replaced. Never 0.
  [[nodiscard]] uint64_t get_generation() const { return generation_ + get_reset_count(); }

  // Returns null if `key` is not cached. The result is valid until the next change.
  [[nodiscard]] const Entry* find_entry(const CatalogKey& key) const;

  // Records the result of a catalog read that started in `generation`. It is not kept if an
  // invalidation has happened since, because the read may have preceded that change. A descriptor
  // is stored under both of its keys.
  void store_entry(const CatalogKey& key, Entry entry, uint64_t generation);
  void invalidate_key(const CatalogKey& key);
  void invalidate_all_keys();
  // Invalidates each key of `descriptor` unless its entry has been replaced already.
  void invalidate_descriptor(const DescriptorPtr& descriptor);

  // Invalidations then apply to `cache` too. The following methods require it.
  void set_shared_cache(SharedDescriptorCache& cache) { shared_ = &cache; }
  [[nodiscard]] uint64_t get_shared_generation() const;
  // Like store_entry, for the shared cache.
  void export_entry(const CatalogKey& key, Entry entry, uint64_t shared_generation);
  // Stores a copy of the shared cache's entry, if there is one.
  void import_entry(const CatalogKey& key);
  // Records the id of the last lost invalidation, from a read that started at `read_time`. A
  // new id invalidates all entries of all loops of the coordinator.
  void record_lost_invalidation(uint64_t id, TimePoint read_time);
  // Returns the last `read_time` of that method.
  [[nodiscard]] TimePoint get_verification_time() const;
  // A statement has started. take_use returns whether one has on any loop since its last call.
  void record_use();
  bool take_use();

 private:
  [[nodiscard]] uint64_t get_reset_count() const;
  void store_under_key(const CatalogKey& key, const Entry& entry, bool is_recent);
  void erase_entry(const CatalogKey& key);

  SharedDescriptorCache* shared_ = nullptr;
  absl::flat_hash_map<CatalogKey, Entry> entries_;
  uint64_t generation_ = 1;
};

// The second level behind the caches of a coordinator's loops, so that a table that one of them has
// loaded is usable on all while the catalog's shard is unavailable.
struct SharedDescriptorCache {
  std::mutex mutex;
  DescriptorCache cache;
  uint64_t lost_invalidation_id = 0;
  // These are read without `mutex`.
  std::atomic<uint64_t> reset_count = 0;
  std::atomic<TimePoint> verification_time = TimePoint::min();
  std::atomic<bool> is_used = false;
};

inline void DescriptorCache::record_use() {
  // An unconditional store would make the loops contend for the cache line.
  if (!shared_->is_used) shared_->is_used = true;
}

inline bool DescriptorCache::take_use() { return shared_->is_used.exchange(false); }

inline uint64_t DescriptorCache::get_reset_count() const {
  return shared_ == nullptr ? 0 : shared_->reset_count.load();
}

inline TimePoint DescriptorCache::get_verification_time() const {
  return shared_->verification_time;
}

}  // namespace tessera
