#pragma once

#include <map>
#include <vector>

#include "controller/cluster_state.h"

namespace tessera {

// The workers that have shown, during one term of the leader, that they know no map and no epoch
// that the leader lacks. The metadata store can have been restored before any term, so a shard's
// record is trusted only once a quorum of its replicas has done so. As in a takeover, a quorum is:
// - A majority, of processes that have had a confirmed record of the shard. Another process can
//   have lost a later epoch with its disk.
// - All replicas that are not abandoned. If those are no majority, an abandonment must be of this
//   term: an earlier one can have ended in writes that a restore has lost.
class TermReports {
 public:
  TermReports(uint64_t term_token, uint64_t start_version)
      : term_token_(term_token), start_version_(start_version) {}

  // `heartbeat` is from a registered process whose map is in the leader's history.
  void record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat);

  [[nodiscard]] uint64_t get_term_token() const { return term_token_; }
  [[nodiscard]] bool is_confirmed(const ClusterState& state,
                                  const proto::ClusterShardRecord& shard) const;

 private:
  uint64_t term_token_;
  // The last map version before the term.
  uint64_t start_version_;
  // For each worker that has reported, the sorted shards that all its reports list as unverified.
  std::map<NodeId, std::vector<ShardId>> unverified_shards_;
};

}  // namespace tessera
