#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster_map.h"
#include "metadata/quorum/quorum.pb.h"
#include "rpc/rpc_node.h"

namespace tessera {

struct GenerationPlannerOptions {
  // The loop on which each node runs its QuorumMember.
  uint32_t member_loop_index = kMonitorLoopIndex;
  // Asks the primaries of all shards, and returns their highest timestamp ceiling, or nullopt
  // unless every shard is served.
  std::function<Task<std::optional<Timestamp>>()> fetch_shard_ceiling;
};

// The controller's part of the timestamp quorum: it names and starts the generations. It keeps no
// state between calls, so any controller can continue the work of another.
class GenerationPlanner {
 public:
  GenerationPlanner(RpcNode& rpc_node, GenerationPlannerOptions options)
      : rpc_node_(rpc_node), options_(std::move(options)) {}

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
  // Starts the successor above `disk_ceiling` and the ceilings of all shards.
  Task<std::optional<proto::QuorumState>> start_from_shards(const proto::QuorumState& state,
                                                            Timestamp disk_ceiling);

  RpcNode& rpc_node_;
  const GenerationPlannerOptions options_;
};

}  // namespace tessera
