#pragma once

#include "transaction/driver/driver_session.h"
#include "transaction/messages.pb.h"

namespace tessera {

// The longest time that a session waits for the release of its locks.
inline constexpr Duration kReleaseTimeout = 200ms;

// Presumed-abort two-phase commit, from the coordinator's side, in one of two forms:
// - Parallel, for a few shards. All of them log their votes at once, and the home shard's vote
//   lists the others. The commit point is when the last vote is durable.
// - Sequential. The participants other than the home shard prepare. Then the home shard logs its
//   own writes and the decision in one entry, which is the commit point.
// The second phase is a message without a response. The coordinator stores nothing, so participants
// never depend on its return.
//
// The home shard must be a participant. Throws 40001 after aborting the transaction, or 08007.
Task<> run_commit_protocol(DriverSession& session);

// Releases the locks of a transaction whose commit has not been requested, or has been refused.
// The calls are counted in DriverSession::pending_aborts.
void send_abort(DriverSession& session);

// Asks the home shard of `id` until it answers. Returns UNAVAILABLE after kUnavailableTimeout.
Task<proto::TransactionStatus> fetch_transaction_status(DriverContext& context, TransactionId id,
                                                        bool force_abort);

// Forces the outcome of a commit request that got no answer, and returns the commit timestamp.
// Throws 40001 after an abort, and 08007 if the home shard stays unavailable.
Task<Timestamp> resolve_commit(DriverSession& session);

}  // namespace tessera
