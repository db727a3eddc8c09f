#pragma once

#include <string>
#include <vector>

#include "coordinator/schema/catalog/invalidation.pb.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

void register_catalog_handlers(LoopContext& loop);

// Runs `call` for every loop of every live coordinator, concurrently.
Task<> call_coordinators(RpcNode& rpc_node, const ClusterView& cluster_view,
                         absl::FunctionRef<Task<>(RpcPeer&)> call);

proto::CatalogKeys encode_invalidation(std::span<const CatalogKey> keys);
CatalogKey decode_catalog_key(const proto::CatalogKeys::Key& key);
void apply_invalidation(const proto::CatalogKeys& keys, DescriptorCache& cache);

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
