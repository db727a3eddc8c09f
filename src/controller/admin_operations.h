#pragma once

#include <optional>
#include <vector>

#include "common/sql_error.h"
#include "controller/state_change.h"

namespace tessera {

// An AdminRequest that changes the cluster and has no AdminOperation yet.
struct PendingOperation {
  proto::AdminRequest request;
  // REBALANCE only.
  std::vector<proto::ShardMove> planned_moves;
  // Set by start_operation.
  std::optional<SqlError> refusal;
};

// Does one of three things: records the operation and its first effects; sets `pending.refusal`; or
// nothing, if the operation has to wait for an earlier one or is already recorded.
void start_operation(StateChange& change, PendingOperation& pending);

// Updates the progress of the unfinished operations, and drops the oldest finished ones.
void advance_operations(StateChange& change);

// True if a REBALANCE request has to wait for an earlier one.
bool has_unfinished_rebalance(const ClusterState& state);

}  // namespace tessera
