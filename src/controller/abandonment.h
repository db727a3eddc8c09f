#pragma once

#include "controller/state_change.h"

// The operator's declaration that a worker's data is lost. Takeovers then no longer wait for that
// worker (ShardTakeover), and no process may bring the data back.
namespace tessera {

// True if worker `node_id` is abandoned, or has started without its data of `shard`.
bool is_lost_replica(const StateChange& change, const proto::ClusterShardRecord& shard,
                     NodeId node_id);

// Returns false if the request has to wait. Throws SqlError before it changes anything, also if all
// remaining replicas of a shard can lack a schema change and `accepts_table_loss` is false.
bool abandon_worker(StateChange& change, proto::ClusterNodeRecord& worker, bool accepts_table_loss);

// True if the sender of `heartbeat` has data from before the abandonment of `node`.
bool has_abandoned_data(const proto::ClusterNodeRecord& node,
                        const proto::NodeHeartbeatRequest& heartbeat);

// True if the process that `node` describes is older than the node's abandonment.
inline bool is_abandoned_process(const proto::ClusterNodeRecord& node) {
  return node.incarnation() < node.abandonment().map_version();
}

// True if the primary of `shard` lacks a majority that a takeover would no longer need.
bool needs_forced_takeover(const StateChange& change, const proto::ClusterShardRecord& shard);

// Ends the abandonment of the workers that have restarted without data, once their shards serve.
// Until then a takeover would count their empty logs as votes, and not record the loss.
void readmit_abandoned_workers(StateChange& change);

}  // namespace tessera
