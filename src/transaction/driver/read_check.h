#pragma once

#include "transaction/driver/driver_session.h"

namespace tessera {

// Throws 40001 unless everything that the SERIALIZABLE transaction has read is known to be
// unchanged. It must precede an error that depends on the newest versions, such as a unique
// violation, which could otherwise contradict those reads.
Task<> check_reads(DriverSession& session);

// Throws 40001 unless the confirmed participants still have the session's transaction.
Task<> check_participants(DriverSession& session);

// Throws 40001 unless the primaries that `request` names can still raise their ceilings to its
// `min_timestamp`. It has only those fields.
Task<> check_ceilings(DriverContext& context, RpcPeer& peer, proto::ExecuteRequest request);

}  // namespace tessera
