#pragma once

#include <absl/container/flat_hash_map.h>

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

// One event loop's committed descriptors. ChangeTracker keeps them valid.
class DescriptorCache {
 public:
  struct Entry {
    // Null if the catalog has no such entry.
    DescriptorPtr descriptor;
    // When the catalog read started.
    TimePoint read_time{};
    // For a result of make_overload_key.
    std::vector<uint32_t> overload_oids{};
  };

  // Changes whenever an entry is removed or replaced. Never 0.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }

  // Returns null if `key` is not cached. The result is valid until the next change.
  [[nodiscard]] const Entry* find_entry(const CatalogKey& key) const;

  // Records the result of a catalog read that started in `generation`. It is not kept if an
  // invalidation has happened since, because the read may have preceded that change. A descriptor
  // is stored under both of its keys.
  void store_entry(const CatalogKey& key, const Entry& entry, uint64_t generation);
  void invalidate_key(const CatalogKey& key);
  void invalidate_all_keys();
  // Invalidates each key of `descriptor` unless its entry has been replaced already.
  void invalidate_descriptor(const DescriptorPtr& descriptor);

  // Invalidations then apply to `cache` too. The following methods require it.
  void set_shared_cache(SharedDescriptorCache& cache) { shared_ = &cache; }
  [[nodiscard]] uint64_t get_shared_generation() const;
  // Like store_entry, for the shared cache.
  void export_entry(const CatalogKey& key, const Entry& entry, uint64_t shared_generation);
  // Stores a copy of the shared cache's entry, if there is one.
  void import_entry(const CatalogKey& key);

 private:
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
};

}  // namespace tessera
