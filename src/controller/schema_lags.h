#pragma once

#include <map>

#include "controller/state_change.h"

// The controller's side of ReplicaBarrier: it records which replicas can lack a schema change.
namespace tessera {

// The SchemaLag of every worker in a StateChange, decoded for editing.
class SchemaLagEditor {
 public:
  explicit SchemaLagEditor(StateChange& change);

  // Returns an empty one for a worker that has none.
  SchemaLag& open_lag(NodeId node_id) { return lags_[node_id]; }
  void remove_shard(NodeId node_id, ShardId shard_id);
  // Writes the edits to the node records.
  void store_lags();

 private:
  StateChange& change_;
  std::map<NodeId, SchemaLag> lags_;
};

// Applies the primaries' reports, and forgets the replicas that have caught up or have been
// removed.
void update_schema_lags(StateChange& change);

// For a recovery of the metadata: gives each replica without a log index kUnknownSchemaLagIndex.
// update_schema_lags removes that entry once the replica has caught up with a serving primary.
void add_unknown_schema_lags(StateChange& change);

// True if kUnknownSchemaLagIndex is all that the SchemaLag of `node` has for the shard.
bool has_unknown_schema_lag(const proto::ClusterNodeRecord& node, ShardId shard_id);

// Adds the SchemaLag of `node`, from a map that the metadata store has lost, to `recorded`.
void adopt_schema_lag(const proto::ClusterNodeRecord& node, proto::ClusterNodeRecord& recorded);

}  // namespace tessera
