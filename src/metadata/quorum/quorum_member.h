#pragma once

#include <utility>
#include <vector>

#include "metadata/quorum/ceiling_file.h"
#include "metadata/quorum/quorum.pb.h"
#include "metadata/quorum/quorum_values.h"
#include "rpc/rpc_node.h"
#include "runtime/wait_queue.h"

namespace tessera {

// A member raises its disk ceiling to this far above its values, when half of that remains.
inline constexpr Duration kQuorumCeilingLead = 4s;

// One process's part of the timestamp quorum. Every process that can be chosen has one. It needs no
// cluster map: a request names the generation and the process, and the maxima serve all
// generations. It runs on the loop of `rpc_node`, and must live until that loop stops.
class QuorumMember {
 public:
  // Without `file_system`, a restart is like one with an empty disk.
  QuorumMember(RpcNode& rpc_node, FileSystem* file_system);

 private:
  void handle_round(const proto::QuorumRoundRequest& request, ConnectionId connection_id);
  void handle_status(const proto::QuorumStatusRequest& request, RpcCaller caller);
  // Updates `min_interval_` from the request rate.
  void record_request();
  // Starts a sync if `timestamp` is near the ceiling or above it.
  void extend_ceiling(Timestamp timestamp);
  Task<> run_ceiling_writer();
  Task<> write_ceiling();

  RpcNode& rpc_node_;
  EventLoop& loop_;
  FileSystem* const file_system_;
  const uint64_t process_id_;
  // Never above `durable_.ceiling`.
  QuorumValues values_;
  // No round of this generation or an earlier one is answered.
  proto::QuorumState seal_;
  // Its `disk_id` is 0 until this process has synced the file.
  CeilingRecord durable_;
  Timestamp target_ceiling_ = 0;
  WaitQueue target_changes_;
  // The requests whose proposals are above the ceiling.
  std::vector<std::pair<proto::QuorumRoundRequest, ConnectionId>> deferred_requests_;
  TimePoint load_window_start_;
  uint64_t load_window_request_count_ = 0;
  Duration min_interval_{};
};

}  // namespace tessera
