#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/timestamp_floor.h"
#include "metadata/cluster_view.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Makes the announcements that reach this event loop raise `floor`, which must outlive it.
void register_announcement_handler(RpcNode& rpc_node, TimestampFloor& floor);

// Gives commit timestamps the order of real time, which change feeds need. A transaction commits
// above the TimestampFloor of both its coordinator and its workers, so either all coordinators or
// all workers must have an earlier commit. Telling both kinds lets any node restart or be cut off.
// One object serves a coordinator's event loop, and has at most one call to each node in flight.
class CommitAnnouncer {
 public:
  CommitAnnouncer(RpcNode& rpc_node, ClusterView& view, TimestampFloor& floor);

  [[nodiscard]] Timestamp get_floor() const { return floor_.get_timestamp(); }
  // Returns when the transactions that start from then on commit above `timestamp`. Never throws.
  Task<> announce_commit(Timestamp timestamp);

 private:
  struct Recipient {
    uint64_t incarnation = 0;
    Timestamp confirmed_timestamp = 0;
    bool has_open_call = false;
    bool has_failed = false;
  };
  // The timestamps that sets of live nodes have confirmed.
  struct Progress {
    bool operator==(const Progress&) const = default;

    // All nodes whose last call has not failed.
    Timestamp of_reachable_nodes = 0;
    // All workers, or all coordinators.
    Timestamp of_one_role = 0;
  };

  void send_announcement(const NodeInfo& node);
  void update_progress();

  RpcNode& rpc_node_;
  ClusterView& view_;
  TimestampFloor& floor_;
  absl::flat_hash_map<NodeId, Recipient> recipients_;
  Timestamp max_timestamp_ = 0;
  Progress progress_;
  WaitQueue progressed_;
};

}  // namespace tessera
