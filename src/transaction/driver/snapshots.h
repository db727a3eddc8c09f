#pragma once

#include "transaction/driver/driver_session.h"

// The snapshots that a coordinator chooses. Each is at least the bound of a round that starts with
// its acquisition, so it has every commit that had been acknowledged or read by then.
namespace tessera {

// A snapshot at which requests are sent before the bound of `round` is known.
struct HintedSnapshot {
  // confirm_snapshot raises it to the bound.
  Timestamp timestamp = 0;
  // 0 after confirm_snapshot.
  RoundNumber round = 0;
  // confirm_snapshot makes it the transaction's snapshot, unless that has one by then.
  bool is_for_transaction = false;
};

// See ShardDispatcher::acquire_snapshot. Above READ COMMITTED, only the first call of a transaction
// takes a snapshot. If that is kHinted, stabilize_snapshot must precede the statement's success.
Task<> acquire_snapshot(DriverSession& session, SnapshotKind kind);
// Returns the transaction's snapshot, which is stable, and takes it on the first call.
Task<Timestamp> acquire_transaction_snapshot(DriverSession& session);
// Precedes the use of any result or error of a request at `snapshot`. A request with another
// timestamp than the returned one must be repeated.
Task<Timestamp> confirm_snapshot(DriverSession& session, HintedSnapshot& snapshot);
// See StatementDriver::stabilize_snapshot.
Task<> stabilize_snapshot(DriverSession& session);
// Follows each response at `snapshot`, which the transaction retains. Throws 40001 if the timestamp
// quorum has restarted below it since.
void check_snapshot_generation(const DriverSession& session);
// Increments `repeated_reads_total`.
void count_repeated_read();

}  // namespace tessera
