#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster_map.h"
#include "metadata/quorum/quorum.pb.h"
#include "metadata/quorum/quorum_values.h"
#include "rpc/rpc_node.h"

namespace tessera {

// Returns the highest timestamp that any shard has served or stored before its primary had the
// planner's `state`, or nullopt unless every shard is served.
using ShardCeilingFetcher = std::function<Task<std::optional<Timestamp>>()>;

// The controller's part of the timestamp quorum: it names and starts the generations. It keeps no
// state between calls, so any controller can continue the work of another.
class GenerationPlanner {
 public:
  GenerationPlanner(RpcNode& rpc_node, ShardCeilingFetcher fetch_shard_ceiling)
      : rpc_node_(rpc_node), fetch_shard_ceiling_(std::move(fetch_shard_ceiling)) {}

  // Returns the record that should follow `state`, or nullopt if there is none yet. `state` must
  // be durable. The caller stores the result on the condition that the record is still `state`,
  // and publishes it only afterwards. Both arguments must stay unchanged until the task ends.
  Task<std::optional<proto::QuorumState>> plan_next_state(const proto::QuorumState& state,
                                                          const ClusterMap& map);

 private:
  // nullopt if the process has not answered.
  using Status = std::optional<proto::QuorumStatusResponse>;
  // What the answers prove about one member of a generation.
  struct MemberProbe {
    // From the member's own process.
    Status status;
    // The process has ended, or an operator has abandoned it.
    bool has_ended = false;
    // From a later process with the member's data directory.
    std::optional<Timestamp> restart_ceiling;
    // From a later process with the member's MemberRestartRecord.
    std::optional<QuorumValues> final_values;
  };

  Task<Status> fetch_status(std::string address, const proto::QuorumStatusRequest& request);
  Task<MemberProbe> probe_member(const proto::QuorumProcess& member, const ClusterMap& map,
                                 const proto::QuorumStatusRequest& request);
  // Also seals the members if `state` has a successor.
  Task<std::vector<MemberProbe>> probe_members(const proto::QuorumState& state,
                                               const ClusterMap& map);
  Task<std::optional<proto::QuorumState>> name_successor(const proto::QuorumState& state,
                                                         const ClusterMap& map,
                                                         const std::vector<MemberProbe>& probes);
  Task<std::optional<proto::QuorumState>> finish_replacement(
      const proto::QuorumState& state, const std::vector<MemberProbe>& probes);
  // Returns the record with the fence, or if that is stored, starts the successor above
  // `disk_ceiling` and the ceilings of all shards.
  Task<std::optional<proto::QuorumState>> start_from_shards(const proto::QuorumState& state,
                                                            Timestamp disk_ceiling);

  RpcNode& rpc_node_;
  const ShardCeilingFetcher fetch_shard_ceiling_;
};

}  // namespace tessera
