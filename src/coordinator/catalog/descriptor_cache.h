#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>

#include "catalog/relation_descriptor.h"
#include "runtime/event_loop.h"

namespace tessera {

using DescriptorPtr = std::shared_ptr<const RelationDescriptor>;

// Whether both are null or both describe the same version of the same relation.
inline bool is_same_version(const DescriptorPtr& left, const DescriptorPtr& right) {
  return left && right ? left->get_relation_version() == right->get_relation_version()
                       : left == right;
}

// The primary key of a catalog entry: the fields of the same names in its descriptor.
struct CatalogKey {
  uint32_t database_oid = 0;
  std::string schema;
  std::string name;

  auto operator<=>(const CatalogKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CatalogKey& key) {  // NOLINT(*-identifier-naming)
    return Hash::combine(std::move(hash), key.database_oid, key.schema, key.name);
  }
};

inline CatalogKey get_catalog_key(const RelationDescriptor& entry) {
  return {entry.database_oid, entry.schema, entry.name};
}

// One event loop's committed descriptors. An entry can be stale: for a table, shards detect that
// when a plan uses it.
class DescriptorCache {
 public:
  struct Entry {
    // Null if the catalog has no such entry.
    DescriptorPtr descriptor;
    // When the catalog read started.
    TimePoint read_time{};
  };

  // Changes whenever an entry is removed or replaced. Never 0.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }

  // Returns null if `key` is not cached. The result is valid until the next change.
  [[nodiscard]] const Entry* find_entry(const CatalogKey& key) const;

  // Records the result of a catalog read that started in `generation`. It is not kept if an
  // invalidation has happened since, because the read may have preceded that change.
  void store_entry(const CatalogKey& key, Entry entry, uint64_t generation);
  void invalidate_key(const CatalogKey& key);
  void invalidate_all_keys() {
    entries_.clear();
    ++generation_;
  }
  // Invalidates the key of `descriptor` unless its entry has been replaced already.
  void invalidate_descriptor(const DescriptorPtr& descriptor);

 private:
  absl::flat_hash_map<CatalogKey, Entry> entries_;
  uint64_t generation_ = 1;
};

}  // namespace tessera
