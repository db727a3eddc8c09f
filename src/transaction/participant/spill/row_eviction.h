#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "transaction/participant/commit/shard_participant.h"

namespace tessera {

// One pass that moves a transaction's rows on one shard from the lock table to its spill. The
// transaction's SpillGate is closed throughout, and it is active whenever a method is called.
class RowEviction {
 public:
  RowEviction(ShardParticipant& primary, ShardTransaction& transaction);

  // Appends the next SPILL entry, and returns its size. Returns 0 if no row is left.
  size_t append_batch();
  // Returns 0 if no entry has been appended.
  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  // Call it once the entries have been applied. Returns false if it must be called again.
  bool release_rows();

 private:
  // The modes that the transaction had before it upgraded a lock at `level`.
  struct Upgrade {
    uint32_t level = 0;
    LockModes old_modes = 0;
  };

  [[nodiscard]] bool can_evict(const RowTable::value_type& row) const;
  // In these two, `row_index` is the row's index in the transaction's LockSet.
  // Returns false unless the row is a plain insertion, which a pending version can represent.
  bool try_encode_pending_row(size_t row_index, proto::SpillBatch& batch) const;
  void encode_row(size_t row_index, proto::SpilledRow& spilled_row) const;
  // Moves the rows to release to the end of the LockSet, and removes them from the UndoLog.
  void detach_rows();

  ShardParticipant& primary_;
  ShardTransaction& transaction_;
  absl::flat_hash_map<const Lock*, std::vector<Upgrade>> upgrades_;
  absl::flat_hash_set<const Lock*> speculative_locks_;
  size_t row_index_ = 0;
  LogIndex last_index_ = 0;
  // The locks of the rows in the appended entries.
  absl::flat_hash_set<const Lock*> logged_locks_;
  // Set by detach_rows.
  std::optional<size_t> kept_row_count_;
};

}  // namespace tessera
