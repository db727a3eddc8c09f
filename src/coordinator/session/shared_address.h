#pragma once

#include <memory>
#include <span>
#include <string>

#include "pgwire/server.h"

namespace tessera {

struct LoopContext;

// The coordinators of one machine can listen on a common address. A client's CancelRequest is a
// connection of its own, so it can reach another coordinator than the session did.

// Handles forwarded cancel requests, and makes `server` listen on `address` once it has a cluster
// map, so that a starting coordinator refuses no client that another one could serve. Terminates
// the process if `address` cannot be bound.
void serve_shared_address(Runtime& runtime, std::span<const std::unique_ptr<LoopContext>> loops,
                          PgwireServer& server, std::string address);

// Cancels the statement of the session with `key`, on any coordinator.
Task<> forward_cancel_request(LoopContext& loop, CancelKey key);

}  // namespace tessera
