#pragma once

#include <map>
#include <vector>

#include "metadata/cluster_map.h"
#include "metadata/time/time_messages.pb.h"
#include "runtime/event_loop.h"

namespace tessera {

// The time server's record of one term: a cluster time that never steps, and a fixed set of worker
// processes, its members. It derives the snapshots that their time leases cover.
class TimeTerm {
 public:
  struct Status {
    // Each member and each shard has been reported recently, and no member's rate is unstable.
    bool is_available = false;
    // The earliest end of their time leases, or 0 while a member's rate is unstable.
    Timestamp max_snapshot = 0;
  };

  // The members are the live workers of `map`.
  TimeTerm(uint64_t id, const ClusterMap& map);

  [[nodiscard]] uint64_t get_id() const { return id_; }
  [[nodiscard]] bool has_member(NodeId node_id, uint64_t incarnation) const;
  // Whether the members are exactly the live workers of `map`.
  [[nodiscard]] bool matches_map(const ClusterMap& map) const;
  // `report` is from a member, and for this term.
  void record_report(const proto::TimeLeaseReport& report, TimePoint now);
  // Returns a timestamp at or above each commit that a client could learn of without a commit wait.
  [[nodiscard]] Timestamp get_min_snapshot() const { return min_snapshot_; }
  [[nodiscard]] Status compute_status(TimePoint now) const;
  [[nodiscard]] std::vector<NodeId> list_silent_members(TimePoint now) const;

 private:
  struct Lease {
    [[nodiscard]] bool is_reported(TimePoint now) const;

    Timestamp end = 0;
    TimePoint report_time = TimePoint::min();
  };
  struct Member {
    uint64_t incarnation = 0;
    Lease lease;
    bool has_unstable_rate = false;
  };

  uint64_t id_;
  std::map<NodeId, Member> members_;
  // Indexed by ShardId.
  std::vector<Lease> shard_leases_;
  Timestamp min_snapshot_ = 0;
};

}  // namespace tessera
