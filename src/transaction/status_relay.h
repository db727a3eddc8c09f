#pragma once

#include "metadata/cluster_view.h"
#include "transaction/status_relay.pb.h"

// Every worker and coordinator forwards requests for a transaction's status, so that a broken link
// between two workers leaves no transaction in doubt.
namespace tessera {

void register_status_relay(RpcNode& rpc_node, ClusterView& cluster_view);

proto::StatusRelayRequest make_relay_request(ShardId shard_id,
                                             const proto::ResolveRequest& request);
proto::StatusRelayRequest make_relay_request(ShardId shard_id,
                                             const proto::CommitVoteRequest& request);

// Returns a live third node, or null if there is none or the primary of `shard_id` is not alive.
// Successive values of `relay_index` cycle through those nodes.
RpcPeer* find_relay_peer(RpcNode& rpc_node, const ClusterView& cluster_view, ShardId shard_id,
                         size_t relay_index);

}  // namespace tessera
