#pragma once

#include "rpc/rpc_node.h"
#include "transaction/participant/access/request_context.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Finds the request's primaries and, if it takes locks, makes them participants. It throws before
// it changes anything, so the coordinator can resend the request. The caller must create the
// RequestContext before it suspends.
AdmittedShards admit_request(ShardSet& shards, const proto::ExecuteRequest& request,
                             ConnectionId connection_id);

}  // namespace tessera
