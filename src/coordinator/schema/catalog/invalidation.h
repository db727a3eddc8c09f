#pragma once

#include <string>
#include <vector>

#include "coordinator/state/loop_context.h"

// After DDL, every coordinator is told to drop the changed descriptors. The rows of a table never
// depend on this, because shards reject stale plans. It keeps current the answers that involve no
// shard: Describe, inferred parameter types and EXPLAIN. See also lost_invalidations.h.
namespace tessera {

namespace proto {
class CountSessionsRequest;
class InvalidateTablesRequest;
}  // namespace proto

// How long a loop trusts a cached entry that no shard checks, such as a view or the absence of a
// name. DDL on such entries is acknowledged this much later if a coordinator does not answer.
inline constexpr Duration kUncheckedEntryLifetime = 1s;

// True if a cached value with `expiry_time` stays valid because the catalog's shard has no
// majority. One that expired long before the outage does not, because the loop can have missed a
// change.
bool is_extended_by_outage(const LoopContext& loop, TimePoint expiry_time);

// True if cached routines do not expire, because the catalog's shard has no majority and
// SessionAccess::load_roles has shown that this loop has missed no change of a routine.
bool are_routines_confirmed(const LoopContext& loop);

void register_catalog_handlers(LoopContext& loop);

// Runs `call` for every loop of every live coordinator, concurrently.
Task<> call_coordinators(RpcNode& rpc_node, const ClusterView& cluster_view,
                         absl::FunctionRef<Task<>(RpcPeer&)> call);

proto::InvalidateTablesRequest encode_invalidation(std::span<const CatalogKey> keys);
void apply_invalidation(const proto::InvalidateTablesRequest& request, DescriptorCache& cache);

// Follows the commit of the change. With `waits_for_expiry`, returns when every loop of every
// coordinator has dropped the entries or they have expired. Returns false if a loop has not
// acknowledged that. Never throws.
Task<bool> broadcast_invalidation(LoopContext& loop, std::vector<CatalogKey> keys,
                                  bool waits_for_expiry = true);

struct DatabaseSessions {
  // On the loops that have answered.
  uint64_t session_count = 0;
  // A loop that can be running has not.
  bool is_incomplete = false;
};
// With `terminates`, the sessions also start to close.
Task<DatabaseSessions> count_database_sessions(RpcNode& rpc_node, const ClusterView& cluster_view,
                                               uint32_t database_oid, bool terminates);
Task<DatabaseSessions> count_sessions(RpcNode& rpc_node, const ClusterView& cluster_view,
                                      proto::CountSessionsRequest request);

}  // namespace tessera
