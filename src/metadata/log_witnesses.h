#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "metadata/cluster_map.h"
#include "metadata/heartbeat.pb.h"
#include "rpc/rpc_node.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Nothing in a data directory shows that it is an older image of itself. So each worker tells a few
// other processes, its witnesses, how many frames it has synced. Their heartbeats repeat that
// count, and the controller marks a directory with fewer frames as outdated.
//
// One object has both roles. It belongs to loop 0.
class LogWitnesses {
 public:
  LogWitnesses(RpcNode& rpc_node, NodeId local_node_id);

  // Chooses this worker's witnesses among the live nodes of `map`.
  void choose_witnesses(const ClusterMap& map);
  // Notifies the witnesses at once, or within 50 ms if frames are frequent. Thread-safe.
  void record_synced_frame(uint64_t first_segment_id, uint64_t frame_count);
  // Adds the positions of the workers that this process is a witness of.
  void add_witnessed_positions(proto::NodeHeartbeatRequest& heartbeat) const;

 private:
  struct Witness {
    std::string rpc_address;
    uint64_t incarnation = 0;
    uint64_t acknowledged_frame_count = 0;
    bool is_notice_in_flight = false;
  };

  Task<> send_notices();
  [[nodiscard]] bool needs_notice(const Witness& witness) const;
  Task<> send_notice(std::shared_ptr<Witness> witness);

  RpcNode& rpc_node_;
  EventLoop& loop_;
  const NodeId local_node_id_;
  std::map<NodeId, std::shared_ptr<Witness>> witnesses_;
  std::atomic<uint64_t> first_segment_id_ = 0;
  std::atomic<uint64_t> frame_count_ = 0;
  // While it is false, send_notices reads `frame_count_` again without a notification.
  std::atomic<bool> is_sender_idle_ = false;
  WaitQueue notice_needed_;
  std::map<NodeId, proto::LogPosition> witnessed_positions_;
};

}  // namespace tessera
