#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/task.h"

namespace tessera {

// etcd's default --max-txn-ops, and its default --max-request-bytes less room for the encoding.
inline constexpr size_t kMaxMetadataWriteCount = 128;
inline constexpr size_t kMaxMetadataWriteSize = (size_t{1536} - 16) << 10;

// Values by key.
using MetadataRecords = std::map<std::string, std::string>;

// An atomic, conditional write.
struct MetadataTransaction {
  std::string condition_key;
  // The value that `condition_key` must have; if empty, the key must not exist. A revision would
  // not do: a store that has been emptied or restored issues the same revisions again.
  std::string expected_value;
  // At most kMaxMetadataWriteCount values, with kMaxMetadataWriteSize bytes of keys and values.
  MetadataRecords values;
};

// One server of a replicated store.
struct MetadataStoreMember {
  // Empty if it is unknown.
  std::string name;
  std::string address;
  bool is_alive = false;
};

// A linearizable key-value store. Use it from one event loop, one operation at a time. Operations
// end after a bounded time and do not throw.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Returns the records whose keys start with `prefix`, as of one revision, or nullopt if the
  // store is unavailable.
  virtual Task<std::optional<MetadataRecords>> read_records(std::string prefix) = 0;
  // Returns true once the written records are durable. false means that the
  // condition failed or that the outcome is unknown: the transaction may have been applied, and
  // may still be applied for as long as its condition holds. The value that it writes to its
  // `condition_key` must be unique, because that identifies it after a lost response.
  virtual Task<bool> write_records(MetadataTransaction transaction) = 0;
  // Contacts each server, and ends within about a second. One call can run beside another
  // operation.
  virtual Task<std::vector<MetadataStoreMember>> probe_members() { co_return {}; }
};

}  // namespace tessera
