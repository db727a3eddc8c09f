#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "metadata/quorum/ceiling_file.h"
#include "metadata/quorum/member_restart_record.h"
#include "metadata/quorum/quorum.pb.h"
#include "metadata/quorum/quorum_values.h"
#include "rpc/rpc_node.h"
#include "runtime/wait_queue.h"

namespace tessera {

// A member raises its disk ceiling to this far above its values, when half of that remains.
inline constexpr Duration kQuorumCeilingLead = 4s;

// One process's part of the timestamp quorum. Every process that can be chosen has one. It needs no
// cluster map: a request names the generation and the process, and the maxima serve all
// generations. Every loop of the process answers, so that a round's messages share the connections
// and batches of other requests. It must live until the loops stop.
class QuorumMember {
 public:
  // Without `file_system`, a restart is like one with an empty disk.
  QuorumMember(Runtime& runtime, RpcServer& rpc_server, FileSystem* file_system,
               MemberRestartRecord* restart_record = nullptr);

  [[nodiscard]] uint64_t get_process_id() const { return process_id_; }
  // Fills `reply`, except for the fields that depend on the load. Returns false if the request must
  // wait for a sync. Thread-safe; `loop` is the caller's.
  bool try_answer_round(EventLoop& loop, const proto::QuorumRoundRequest& request,
                        proto::QuorumRoundReply& reply);

 private:
  // The part of one loop.
  struct Endpoint {
    // Updates `min_interval` from the request rate.
    void record_request();

    RpcNode& rpc_node;
    TimePoint load_window_start;
    uint64_t load_window_request_count = 0;
    Duration min_interval{};
    // The requests whose proposals are above the ceiling.
    std::vector<std::pair<proto::QuorumRoundRequest, ConnectionId>> deferred_requests{};
  };

  void add_endpoint(RpcNode& rpc_node);
  void handle_round(Endpoint& endpoint, const proto::QuorumRoundRequest& request,
                    ConnectionId connection_id);
  void handle_status(RpcNode& rpc_node, const proto::QuorumStatusRequest& request,
                     RpcCaller caller);
  // Starts a sync if `timestamp` is near the ceiling or above it. Requires `mutex_`.
  void extend_ceiling(Timestamp timestamp);
  // Returns the record that should be on the disk, if that differs from `durable_`.
  std::optional<CeilingRecord> find_pending_record();
  Task<> run_ceiling_writer();
  Task<> write_ceiling(CeilingRecord record);

  // It runs the ceiling writer.
  EventLoop& loop_;
  FileSystem* const file_system_;
  MemberRestartRecord* const restart_record_;
  proto::QuorumPredecessor predecessor_;
  const uint64_t process_id_;
  std::deque<Endpoint> endpoints_;
  WaitQueue target_changes_;

  // Guards the members below it.
  std::mutex mutex_;
  // Never above `durable_.ceiling`.
  QuorumValues values_;
  // No round of this generation or an earlier one is answered.
  proto::QuorumState seal_;
  // Its `disk_id` is 0 until this process has synced the file.
  CeilingRecord durable_;
  Timestamp target_ceiling_ = 0;
};

}  // namespace tessera
