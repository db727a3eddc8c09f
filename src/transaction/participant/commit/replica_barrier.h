#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "metadata/cluster_client.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Keeps an abandonment from losing a schema change. A shard *passes the barrier* once each replica
// in its placement has synced all applied entries, or the cluster map has a SchemaLag which says
// that the replica lacks them. The controller refuses an abandonment that would rely on such a
// replica.
//
// A schema change passes it three times:
// 1. On each participant, after its PREPARE entries and before the decision.
// 2. On the home shard, after the decision and before anybody learns of it.
// 3. On each participant, in the background, before the home shard may delete the decision.
//
// So every replica without a SchemaLag has the prepared writes of each committed schema change, and
// all rows that precede it. If it lacks the outcome, it gets that from the home shard.
class ReplicaBarrier {
 public:
  // Becomes the ShardEnvironment::replica_barrier of `shards`.
  ReplicaBarrier(ClusterView& cluster_view, ShardSet& shards);

  // Step 1. Throws 40001 if a primary stops, or no controller records a SchemaLag in time.
  Task<> wait_for_votes(std::vector<std::shared_ptr<ShardParticipant>> primaries,
                        std::vector<std::string> object_names);
  // The same on the home shard. `transaction` is still prepared afterwards, or has aborted.
  Task<> wait_for_home_vote(ShardParticipant& home, ShardTransaction& transaction);
  // Step 2. Returns false if `home` has stopped, or after `timeout`.
  Task<bool> wait_for_decision(ShardParticipant& home, const ShardTransaction& transaction,
                               Duration timeout = Duration::max());
  // Step 3, for the schema changes that `primary` has applied. Throws like step 1.
  Task<> wait_for_second_phase(ShardParticipant& primary);

  // Asks the controller to record the late replicas, and to forget those that have caught up.
  void fill_report(LoopReport& report);

 private:
  struct Target {
    std::shared_ptr<ShardParticipant> primary;
    LogIndex log_index = 0;
  };
  struct Wait {
    // The shards that have yet to pass.
    std::vector<Target> targets;
    std::vector<std::string> object_names;
    // By worker, what the controller has to record.
    std::map<NodeId, SchemaLagUpdate> updates;
  };

  // Returns the target for all entries that `primary` has applied.
  static Target make_target(ShardParticipant& primary);
  // Returns false if a primary has stopped, or after `timeout`.
  Task<bool> wait_for_replicas(std::vector<Target> targets, std::vector<std::string> object_names,
                               Duration timeout);
  // The same with a fixed timeout, but it throws 40001 instead of returning false.
  Task<> require_replicas(std::vector<Target> targets, std::vector<std::string> object_names);
  // Returns whether `target` has passed, and otherwise adds its late replicas to `wait.updates`.
  bool try_pass_barrier(Wait& wait, const Target& target, Duration wait_duration) const;

  ClusterView& cluster_view_;
  ShardSet& shards_;
  std::vector<std::weak_ptr<const Wait>> waits_;
};

}  // namespace tessera
