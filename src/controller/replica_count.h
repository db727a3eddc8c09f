#pragma once

#include <string>

#include "controller/state_change.h"

namespace tessera {

// Throws SqlError unless the available workers can hold `replica_count` replicas of each shard.
void validate_replica_count(const StateChange& change, int replica_count);

// Enqueues moves that each add or remove one replica, so that consecutive majorities intersect.
// Returns the number of shards that have not reached `replica_count`.
uint32_t plan_replica_count_moves(StateChange& change, int replica_count);

// Fails the unfinished request with `reason`, and cancels its moves that would remove a replica.
void cancel_replica_count_change(StateChange& change, const std::string& reason);

}  // namespace tessera
