#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "runtime/wait_queue.h"
#include "transaction/participant/locks/row_entry.h"
#include "transaction/participant/spill/spilled_row.h"

namespace tessera {

// The primary's record of the spill of one open transaction.
struct TransactionSpill {
  using Grants = google::protobuf::RepeatedPtrField<proto::SpilledRow::Grant>;

  SpillId id = 0;
  UndoneLevels undone_levels;
  // Counts the additions to `undone_levels`.
  uint32_t rollback_count = 0;
  // The highest savepoint level that its rows can have.
  uint32_t max_level = 0;
  // The rows that are also in the lock table, each with the grants that it was loaded with.
  absl::flat_hash_map<const RowEntry*, Grants> resident_rows;
  // The hashes of the RowIds whose spilled RowLockerState lacks `has_other_locker`.
  // A version after the timestamp shows that the other transaction was a writer instead.
  absl::flat_hash_map<size_t, Timestamp> shared_row_hashes;
  // The part of the transaction's memory that is no reason to spill again: what could not be
  // spilled, and the values that have been loaded.
  size_t kept_memory_size = 0;
  // The values among those that have been loaded since the last eviction.
  size_t loaded_memory_size = 0;
  // The part of those that is in the later writes of rows with many writes.
  size_t hot_memory_size = 0;
};

// Keeps a transaction's other requests from using its rows while one request spills them.
struct SpillGate {
  // The requests that are between two points at which they allow a spill.
  uint32_t user_count = 0;
  bool is_closed = false;
  // Notified when it opens, and when a user leaves while it is closed.
  WaitQueue changed;
};

}  // namespace tessera
