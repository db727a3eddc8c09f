#pragma once

#include "transaction/driver/driver_context.h"

namespace tessera {

enum class IdAssignment : uint8_t {
  // A coordinator of this cluster has assigned the id, or has reserved it and will never assign it.
  kAssigned,
  // The id belongs to another cluster, or a coordinator has yet to assign it. A status lookup would
  // give a wrong verdict, or fence the id and so abort the unrelated transaction that gets it.
  kUnassigned,
  // The id's reservation can have been lost in an abandonment.
  kUnknown,
};

// Ignores a coordinator that does not respond. Throws SqlError 40001 if no id shard has a
// reservation of `id` and one of them is unavailable.
Task<IdAssignment> find_id_assignment(DriverContext& context, TransactionId id);
// Responds to the requests of that function.
void register_id_assignment_handler(RpcNode& rpc_node, const UniqueIdAllocator& id_allocator);

}  // namespace tessera
