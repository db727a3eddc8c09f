#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <string_view>

#include "common/sql_error.h"
#include "transaction/participant/shard_transaction.h"

namespace tessera {

// Collects, for one transaction on one primary, the keys of the rows of a table that other
// transactions change. It can have further keys.
class ChangeTracker {
 public:
  ChangeTracker(TransactionMemory& memory, TransactionId owner_id, RelationId table_id)
      : memory_(memory), owner_id_(owner_id), table_id_(table_id) {}

  // Call it when `writer` ends, before it releases its locks.
  void record_commit(ShardTransaction& writer, Timestamp commit_timestamp);
  // Returns the next keys from `start_key` on, in the format of ShardOperation::kTakeChangedKeys,
  // and forgets those without a change after `snapshot`. Throws if keys have been lost.
  std::string take_keys(std::string_view start_key, Timestamp snapshot);

 private:
  TransactionMemory& memory_;
  const TransactionId owner_id_;
  const RelationId table_id_;
  // The newest commit timestamp of each key.
  absl::btree_map<std::string, Timestamp> timestamps_;
  size_t byte_count_ = 0;
  MemoryCharge memory_charge_;
  // Why keys have been lost, or null.
  std::unique_ptr<SqlError> failure_;
};

}  // namespace tessera
