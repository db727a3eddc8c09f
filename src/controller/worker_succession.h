#pragma once

#include "controller/state_change.h"

// Whether a worker's new process continues the previous one. The replicas of a process that does
// not count toward no majority (ShardPlacement::counts_toward_majority):
// - With another log than its predecessor's, each replica is outdated until it has caught up, or
//   the missing log returns. It has committed nothing meanwhile, so that log is still complete.
// - At another address, it does not prove the exit of its predecessor, which restored metadata
//   would accept again. Each replica is unannounced while a majority is unaware of it.
namespace tessera {

// Call it before the sender of `heartbeat` replaces `predecessor` in the state.
void record_succession(StateChange& change, const proto::ClusterNodeRecord& predecessor,
                       const proto::NodeHeartbeatRequest& heartbeat);

// True if the sender of `heartbeat` has every frame that `predecessor` has acknowledged.
bool has_complete_log(const NodeMonitor& monitor, const proto::ClusterNodeRecord& predecessor,
                      const proto::NodeHeartbeatRequest& heartbeat);

// True if every other live node has reported since the sender of `heartbeat` started, so that the
// leader has the last frame count that a witness of its predecessor knows.
bool has_current_witnesses(const StateChange& change, const proto::NodeHeartbeatRequest& heartbeat);

// Marks the replicas of the sender of `heartbeat` as outdated if it lacks the log of `predecessor`.
void record_missing_logs(StateChange& change, const proto::ClusterNodeRecord& predecessor,
                         const proto::NodeHeartbeatRequest& heartbeat);

// Deletes the marks of outdated and unannounced replicas that no longer apply.
void readmit_replicas(StateChange& change);

// Stores the reported frame counts of the workers whose records change, and every 2 s those of the
// replica peers of failed workers.
void record_log_positions(StateChange& change);

}  // namespace tessera
