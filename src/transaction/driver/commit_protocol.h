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
// The home shard must be a participant. The commit timestamp exceeds the bound of `round`, and is
// revealed to the session. Throws 40001 after aborting the transaction, or 08007.
Task<> run_commit_protocol(DriverSession& session, RoundNumber round);

// Waits until the session may answer its client. After a timeout, throws 08007 for the transaction
// `committed_id`, or 40001 if that is 0. Only in that case can it be canceled.
Task<> wait_until_stable(DriverSession& session, TransactionId committed_id);

// Releases the locks of a transaction whose commit has not been requested, or has been refused.
// The calls are counted in DriverSession::pending_aborts.
void send_abort(DriverSession& session);

// Asks the home shard of `id` until it answers. Returns UNAVAILABLE after kUnavailableTimeout.
// Reveals the answer to the session. `bound` is ResolveRequest.min_timestamp.
Task<proto::TransactionStatus> fetch_transaction_status(DriverSession& session, TransactionId id,
                                                        bool force_abort, Timestamp bound);

// Forces the outcome of a commit request that got no answer, and returns the commit timestamp.
// Throws 40001 after an abort, and 08007 if the home shard stays unavailable.
Task<Timestamp> resolve_commit(DriverSession& session);

}  // namespace tessera
