#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "runtime/task.h"

namespace tessera {

// etcd's default --max-txn-ops, and its default --max-request-bytes less room for the encoding.
inline constexpr size_t kMaxMetadataWriteCount = 128;
inline constexpr size_t kMaxMetadataWriteSize = (size_t{1536} - 16) << 10;

struct MetadataRecord {
  std::string value;
  // The store's revision at the last write of this key. Positive.
  int64_t revision = 0;
};

using MetadataRecords = std::map<std::string, MetadataRecord>;

// An atomic, conditional write.
struct MetadataTransaction {
  std::string condition_key;
  // The revision that `condition_key` must have; 0 requires that the key does not exist.
  int64_t expected_revision = 0;
  // At most kMaxMetadataWriteCount values, with kMaxMetadataWriteSize bytes of keys and values.
  std::map<std::string, std::string> values;
};

// A linearizable key-value store. Use it from one event loop, one operation at a time. Operations
// end after a bounded time and do not throw.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Returns the records whose keys start with `prefix`, as of one revision, or nullopt if the
  // store is unavailable.
  virtual Task<std::optional<MetadataRecords>> read_records(std::string prefix) = 0;
  // Returns the revision of the written records once they are durable. nullopt means that the
  // condition failed or that the outcome is unknown: the transaction may have been applied, and
  // may still be applied for as long as its condition holds.
  virtual Task<std::optional<int64_t>> write_records(MetadataTransaction transaction) = 0;
};

}  // namespace tessera
