#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>

#include "catalog/relation_descriptor.h"

namespace tessera {

using DescriptorPtr = std::shared_ptr<const RelationDescriptor>;

// Whether both are null or both describe the same version of the same relation.
inline bool is_same_version(const DescriptorPtr& left, const DescriptorPtr& right) {
  return left && right ? left->get_relation_version() == right->get_relation_version()
                       : left == right;
}

// One event loop's committed descriptors, by table name. An entry can be stale: shards detect that
// when a plan uses it. The absence of a table is not cached.
class DescriptorCache {
 public:
  // Changes whenever an entry is removed or replaced. Never 0.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }

  // Returns null if `name` is not cached.
  [[nodiscard]] DescriptorPtr find_descriptor(const std::string& name) const;

  // Records the result, possibly null, of a catalog read that started in `generation`. It is not
  // kept if an invalidation has happened since, because the read may have preceded that change.
  void store_descriptor(const std::string& name, DescriptorPtr descriptor, uint64_t generation);
  void invalidate_name(const std::string& name);
  // Invalidates the name of `descriptor` unless its entry has been replaced already.
  void invalidate_descriptor(const DescriptorPtr& descriptor);

 private:
  absl::flat_hash_map<std::string, DescriptorPtr> entries_;
  uint64_t generation_ = 1;
};

}  // namespace tessera
