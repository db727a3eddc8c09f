#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/consensus/lease.h"
#include "replication/consensus/replica_context.h"
#include "replication/log/shard_log.h"

namespace tessera {

// The first phase of an appointed primary: it fences the other replicas and adopts the most
// advanced log among their votes, by last epoch and then last index.
//
// The adopted log has every committed entry if the voters include one of:
// - A quorum of that log's membership, counting only current replicas. One of them has
//   acknowledged the entry and still has it, as in a Raft election.
// - All members. A committed entry was on a majority of disks, one of which is assumed to have
//   survived. This includes the replicas of the placement, since an old disk can name an old
//   membership, and the last committed membership, under which later epochs can have committed.
//   The assumption is known to be false if a quorum of the members have empty or outdated logs.
//
// A forced takeover has the votes of all of those that are not abandoned. It can lose entries.
class ShardTakeover {
 public:
  struct Result {
    Membership membership;
    // Of LogEntry; 0 unless the takeover is forced.
    uint64_t lost_id_block = 0;
    // A bound on the timestamps that only the abandoned members have granted.
    Timestamp lost_timestamp_ceiling = 0;
  };

  ShardTakeover(ReplicaContext& context, ShardReplica& replica);

  // Sends the requests that are due. Returns a result once the local log is the adopted one
  // and is durable.
  std::optional<Result> advance_takeover();
  // `vote` is null if the request failed.
  void handle_vote(PeerLink& link, proto::ShardVote* vote);
  void handle_copy_end(PeerLink& source);
  void handle_tick();

  [[nodiscard]] uint64_t get_id() const { return id_; }
  [[nodiscard]] const EarlierLeases& get_earlier_leases() const { return earlier_leases_; }

 private:
  struct Voter {
    // Null if the cluster map does not list the node, or it is abandoned.
    PeerLink* link = nullptr;
    std::optional<proto::ShardVote> vote;
    bool is_request_pending = false;
    // The next request waits for a tick.
    bool is_delayed = false;
  };

  void request_votes(MemberList nodes);
  void send_fence(Voter& voter, bool is_fetch);
  [[nodiscard]] const NodeInfo* find_node(NodeId node_id) const;
  // Returns nothing unless the votes suffice to adopt a log with `membership`.
  [[nodiscard]] std::optional<Result> count_votes(Membership membership, MemberList all_nodes,
                                                  const proto::ShardVote& local_vote);
  void record_leases(const proto::LeaseReport& report);

  ReplicaContext& context_;
  ShardReplica& replica_;
  const uint64_t id_;
  bool has_logged_data_loss_ = false;
  std::map<NodeId, Voter> voters_;
  EarlierLeases earlier_leases_;
  // The local log equals that of `fetch_source_` up to `fetched_index_`.
  PeerLink* fetch_source_ = nullptr;
  LogIndex fetched_index_ = 0;
};

}  // namespace tessera
