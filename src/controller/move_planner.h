#pragma once

#include <string>

#include "controller/state_change.h"

// Takes the recorded moves through their phases. Every step depends only on the durable state and
// on current reports, so any leader continues where another stopped.
namespace tessera {

// Starts queued moves within the workers' capacity, and advances or rolls back the others.
void advance_moves(StateChange& change);

// Makes an unfinished `move` end without effect, unless it has already removed a replica.
void cancel_move(StateChange& change, proto::ShardMove& move, const std::string& reason);

// Transfers the unfinished move of `shard_id` to the history, as failed if it has an error.
void finish_move(StateChange& change, ShardId shard_id);

// Returns the replicas that the shard has when `move` ends.
inline const auto& get_final_replicas(const proto::ShardMove& move) {
  return move.error().empty() ? move.new_replicas() : move.old_replicas();
}

// Returns the replica that the started `move` needs as the primary of `shard`, which can be the
// current one.
NodeId choose_move_primary(const StateChange& change, const proto::ShardMove& move,
                           const proto::ClusterShardRecord& shard);

// Copies the primaries' reports into the moves, without causing a write. An appointment outdates
// the reports, so this has to come first.
void record_move_progress(StateChange& change);

}  // namespace tessera
