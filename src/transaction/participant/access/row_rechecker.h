#pragma once

#include "transaction/participant/access/locker.h"
#include "transaction/participant/access/request_context.h"
#include "transaction/participant/access/row_history.h"
#include "transaction/participant/access/snapshot_reader.h"
#include "transaction/participant/early_release/provisional_reader.h"

namespace tessera {

// Locks a row that a cursor has returned, and finds what has become of it since the snapshot.
class RowRechecker {
 public:
  RowRechecker(RequestContext& context, Locker& locker, SnapshotReader& reader,
               ProvisionalReader& provisional)
      : context_(context), locker_(locker), reader_(reader), provisional_(provisional) {}

  Task<LockedRow> lock_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                           RowLockPolicy policy);
  // See ShardAccess.
  void make_row_locks_tentative() { are_locks_tentative_ = true; }

 private:
  // If the statement holds the row tentatively, gives up the part of that lock that `mode` does not
  // need, or all of it if `mode` has to wait. Returns true in the second case.
  bool revise_tentative_lock(const RequestTarget& target, RowIdView row_id, RowLockMode mode);
  // For a row that has lost its key according to `history`: locks it at its current key, if it has
  // one. Throws a recheck error if its newest version is above `release_timestamp`.
  Task<LockedRow> lock_moved_row(const RequestTarget& target, RelationId relation_id,
                                 RowLockPolicy policy, RowHistory history,
                                 Timestamp release_timestamp);
  // Returns the result for the locked `row`, whose version `newest` is above the snapshot.
  [[nodiscard]] LockedRow build_updated_row(const RequestTarget& target, const RowEntry& row,
                                            RowVersion newest, Timestamp release_timestamp) const;

  RequestContext& context_;
  Locker& locker_;
  SnapshotReader& reader_;
  ProvisionalReader& provisional_;
  bool are_locks_tentative_ = false;
};

}  // namespace tessera
