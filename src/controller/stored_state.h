#pragma once

#include <set>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"

namespace tessera {

// Changes a set of records atomically, even if the change exceeds one MetadataTransaction.
//
// Each record has a primary and an alternate key, and a selector record lists those whose alternate
// key is current. A large change writes the keys that are not current, and then the selector.
class StoredState {
 public:
  explicit StoredState(const std::string& key_prefix) : selector_key_(key_prefix + "selector") {}

  // `stored_records` are all records below the prefix. Returns the current ones by primary key.
  const MetadataRecords& load_records(const MetadataRecords& stored_records);
  // Returns the writes, in order, that make `records` current. Only the last one has a visible
  // effect. If one fails, call load_records before the next call.
  std::vector<MetadataRecords> plan_writes(MetadataRecords records);

 private:
  [[nodiscard]] std::string get_current_key(const std::string& primary_key) const;

  std::string selector_key_;
  // By primary key.
  MetadataRecords records_;
  std::set<std::string> alternated_keys_;
};

}  // namespace tessera
