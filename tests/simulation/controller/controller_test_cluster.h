#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "metadata/admin.pb.h"
#include "metadata/cluster_client.h"
#include "metadata/heartbeat.h"
#include "simulation/metadata/simulated_metadata_store.h"
#include "simulation/runtime/simulator.h"

namespace tessera {

// A process that runs only a ClusterClient. A worker serves whatever the map appoints it to.
struct TestNode {
  std::string name;
  NodeRole role = NodeRole::kWorker;
  SimulatedProcess* process = nullptr;
  // Valid while the process is running.
  ClusterClient* client = nullptr;
  RpcServer* server = nullptr;
  // The values that it reports. They survive restarts.
  std::string zone{};
  bool is_lagging = false;
  bool can_drain = true;
  // If false, the members of its shards stay those from before a move.
  bool can_add_members = true;
  uint64_t shard_size_bytes = 0;
  // If it is not 0, the worker reports that it has requests.
  Duration sync_delay{};
  Timestamp oldest_snapshot = kMaxTimestamp;

  [[nodiscard]] NodeId get_id() const { return derive_node_id(name); }
};

// Two controllers, one coordinator and the workers of `bootstrap`. Every map that a node installs
// is checked: versions and epochs never decrease, and an epoch has one primary process.
class ControllerTestCluster {
 public:
  struct RequestOutcome {
    // Unset while the request runs, and empty after success.
    std::optional<std::string> error;
    proto::AdminResponse response;
  };

  explicit ControllerTestCluster(uint64_t seed, BootstrapOptions bootstrap = {.shard_count = 48});

  // The node listens on `host`, which defaults to `name`.
  TestNode& add_node(const std::string& name, NodeRole role, std::string host = "");
  // Runs a member of the timestamp quorum in the current process of each node.
  void start_quorum_members();
  // Returns the leader's answer, or an empty status if there is no leader.
  proto::ClusterStatusResponse fetch_status();
  // Sends `heartbeat` to the leader from a process that is not a node.
  void inject_heartbeat(const proto::NodeHeartbeatRequest& heartbeat);
  // Waits until all shards are serving and all running nodes have the current map.
  [[nodiscard]] bool wait_until_ready(Duration timeout = 10s);
  // Returns the index of the controller that answers as the leader.
  size_t find_leader();
  // Returns the newest map that any node has installed.
  [[nodiscard]] const ClusterMap& get_map() const { return newest_map_; }
  [[nodiscard]] size_t count_primaries(const TestNode& worker) const;
  std::shared_ptr<RequestOutcome> start_request(proto::AdminRequest::Kind kind,
                                                const std::string& node_name = "",
                                                ShardId shard_id = 0);
  std::shared_ptr<RequestOutcome> start_request(const proto::AdminRequest& request);
  // Returns the error, which is empty after success.
  std::string wait_for_outcome(const std::shared_ptr<RequestOutcome>& outcome);
  // Lets the next maps contradict the earlier ones, as they may if all who knew those are down.
  void forget_maps();

  // If false, no shard's replicas may change.
  bool allows_moves = false;
  // Of the processes that start from now on.
  VersionRange supported_versions;
  SimulatedMetadataService metadata;
  std::deque<TestNode> nodes;
  Simulator simulator;
  std::vector<SimulatedProcess*> controllers;
  // Indexed like `controllers`. Valid while the process is running.
  std::vector<SimulatedMetadataStore*> stores;
  std::vector<TestNode*> workers;
  TestNode* coordinator = nullptr;

 private:
  void start_node(TestNode& node, const std::string& host);
  void check_map(const ClusterMap& map);
  proto::ClusterStatusResponse fetch_controller_status(size_t controller_index);

  std::vector<std::string> controller_addresses_;
  RpcServer* observer_ = nullptr;
  ClusterMap newest_map_;
  std::map<std::pair<ShardId, Epoch>, std::pair<NodeId, uint64_t>> appointments_;
};

}  // namespace tessera
