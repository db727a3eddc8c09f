#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "common/timestamp_floor.h"
#include "metadata/cluster_view.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Makes the announcements that reach this event loop raise `floor`, which must outlive it.
// `get_leading_time` returns HybridClock::get_leading_time, or 0.
void register_announcement_handler(RpcNode& rpc_node, TimestampFloor& floor,
                                   std::function<Timestamp()> get_leading_time);

// Gives commit timestamps the order of real time, which change feeds need. A transaction commits
// above the TimestampFloor of both its coordinator and its workers, so either all coordinators or
// all workers must have an earlier commit. Telling both kinds lets any node restart or be cut off.
// If neither kind has it, the commit waits for the wall clocks of the workers that lack it.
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
    // The node's leading or wall clock minus EventLoop::get_time at its last response.
    std::optional<Duration> clock_offset;
    // If it follows the leading clock: `confirmed_timestamp` minus that time / kClockSlewDivisor.
    std::optional<Duration> slewed_offset;
  };
  // The timestamps that sets of nodes have confirmed.
  struct Progress {
    bool operator==(const Progress&) const = default;

    // All live nodes whose last call has not failed.
    Timestamp of_reachable_nodes = 0;
    // All workers, or all coordinators.
    Timestamp of_one_role = 0;
  };

  void send_announcement(const NodeInfo& node);
  void update_progress();
  // Returns when the workers that have not confirmed `timestamp` commit above it regardless.
  [[nodiscard]] TimePoint estimate_catch_up_time(Timestamp timestamp, TimePoint start_time);

  RpcNode& rpc_node_;
  ClusterView& view_;
  TimestampFloor& floor_;
  absl::flat_hash_map<NodeId, Recipient> recipients_;
  // Like Recipient::clock_offset, for the leading clock of the last worker that has reported one.
  std::optional<Duration> leading_offset_;
  Timestamp max_timestamp_ = 0;
  Progress progress_;
  WaitQueue progressed_;
};

}  // namespace tessera
