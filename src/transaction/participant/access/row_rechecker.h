#pragma once

#include "transaction/participant/access/locker.h"
#include "transaction/participant/access/request_context.h"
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
                           LockPolicy policy);

 private:
  // For a locked row that has changed since the snapshot: locks each key that the row has had
  // since. Returns kUpdated with the last key if it differs from `key`, and without a value.
  Task<LockedRow> follow_key_changes(const RequestTarget& target, RelationId relation_id,
                                     std::string_view key, const RowEntry* row, LockPolicy policy);

  RequestContext& context_;
  Locker& locker_;
  SnapshotReader& reader_;
  ProvisionalReader& provisional_;
};

}  // namespace tessera
