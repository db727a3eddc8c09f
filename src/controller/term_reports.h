#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/cluster_state.h"

namespace tessera {

// The workers that have shown, during one term of the leader, that they know no map and no epoch
// that the leader lacks. The metadata store can have been restored before any term, so a shard's
// record is trusted only once a quorum of its replicas has done so. As in a takeover, a quorum is:
// - A majority, of processes that have had a confirmed record of the shard and have kept their
//   registration lease. Another process can have lost a later epoch with its disk, or can have been
//   abandoned in writes that the metadata store has lost.
// - All replicas that are not abandoned. If those are no majority, and one has not had a confirmed
//   record, an abandonment must be of this term: a restore can have lost the end of an earlier one.
class TermReports {
 public:
  TermReports(uint64_t term_token, uint64_t start_version)
      : term_token_(term_token), start_version_(start_version) {}

  // `heartbeat` is from a registered process whose map is in the leader's history.
  void record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat);
  // The shard was confirmed in an earlier term, and no published write has been lost since.
  void inherit_confirmation(ShardId shard_id) { inherited_shard_ids_.insert(shard_id); }

  [[nodiscard]] uint64_t get_term_token() const { return term_token_; }
  [[nodiscard]] bool is_confirmed(const ClusterState& state,
                                  const proto::ClusterShardRecord& shard) const;
  [[nodiscard]] bool has_confirmed_shard(const ClusterState& state) const;
  // True if `node` is a worker that cannot have been abandoned before this term: it has brought a
  // registration lease into the term, or all of its shards are confirmed.
  [[nodiscard]] bool can_grant_lease(const ClusterState& state,
                                     const proto::ClusterNodeRecord& node) const;

 private:
  uint64_t term_token_;
  // The last map version before the term.
  uint64_t start_version_;
  // For each worker that has reported, the sorted shards that all its reports list as unverified.
  std::map<NodeId, std::vector<ShardId>> unverified_shards_;
  // The workers that have sent a report with NodeHeartbeatRequest.has_registration_lease.
  std::set<NodeId> lease_holder_ids_;
  std::set<ShardId> inherited_shard_ids_;
};

}  // namespace tessera
