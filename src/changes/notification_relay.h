#pragma once

#include "metadata/cluster_view.h"
#include "rpc/rpc_node.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Serves a NotificationQueue while the worker loop is the primary of kNotificationShardId.
void register_notification_relay(RpcNode& rpc_node, ClusterView& view, ShardSet& shards);

}  // namespace tessera
