#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster_client.h"
#include "replication/consensus/lease.h"
#include "replication/consensus/replica_context.h"
#include "replication/log/shard_log.h"
#include "replication/transfer/shard_cutover.h"

namespace tessera {

// The primary of one shard in one epoch, from the adoption of its log until it is deposed. It
// streams entries to the followers, commits them, checks the lease and changes the membership.
//
// Invariants:
// - Only an entry of this epoch is committed by counting replicas; earlier ones commit with it.
// - Quorums are those of the latest membership in the log. A change adds or removes one member, or
//   enters or leaves a joint membership. It starts only after this primary has served and the
//   previous change has committed. The quorums of successive memberships therefore intersect.
class ShardPrimary final : public SharedLease::Member {
 public:
  // append_membership must follow, for the first entry of the epoch.
  ShardPrimary(ReplicaContext& context, ShardReplica& replica, EarlierLeases earlier_leases);

  void append_membership(const Membership& membership, uint64_t lost_id_block = 0);
  // Call it after appending to the log.
  void replicate_entries();
  // Whether a member that is not copying the shard lacks applied entries, and is not taking them.
  [[nodiscard]] bool has_absent_member() const;
  // See Replica for these two.
  void append_entry(std::string payload);
  void defer_entry(std::string payload);
  void append_deferred_entries();
  void handle_map_change();
  void advance_commit_index();
  void start_serving_if_ready();
  void stop_serving();
  void handle_tick(TimePoint now);
  void handle_late_vote(const proto::ShardVote& vote);
  // `node_id` has imported a copy from this replica.
  void handle_copy_end(NodeId node_id);

  // Adds this shard's part to `request` for `link`, and the size of its entries to
  // `entry_byte_count`.
  std::optional<SentAppend> add_append(PeerLink& link, proto::ReplicationRequest& request,
                                       size_t& entry_byte_count);
  void handle_acknowledgement(const SentAppend& append, bool is_backlogged);
  void handle_rejection(const SentAppend& append, const proto::AppendRejection& rejection);
  void handle_failure(const SentAppend& append);

  bool has_lease(Timestamp timestamp);
  [[nodiscard]] Timestamp get_ceiling() const;
  [[nodiscard]] bool has_recent_quorum() const;
  bool limit_to_lease(TimePoint time, Timestamp timestamp, LeaseBound& bound) const override;
  // See Replica::has_disk_space.
  [[nodiscard]] bool has_disk_space(DiskWriteKind kind) const;
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  [[nodiscard]] Epoch get_predecessor_epoch() const { return predecessor_epoch_; }
  [[nodiscard]] bool has_served() const { return has_served_; }
  // Returns a bound on the timestamps served in this and all earlier epochs.
  [[nodiscard]] Timestamp get_served_timestamp() const {
    return std::max(served_timestamp_, context_.shared_lease.get_served_timestamp());
  }
  // True if `node_id` is neither a follower nor in the committed membership.
  [[nodiscard]] bool is_replica_removed(NodeId node_id) const;
  // True if `node_id` is a learner or the transfer target.
  [[nodiscard]] bool is_move_target(NodeId node_id) const;
  // True if the transfer target has synced every entry, and all of them are committed.
  [[nodiscard]] bool has_target_whole_log() const;
  // Returns nothing if the shard has reached its placement. Requires is_serving.
  [[nodiscard]] std::optional<ShardProgress> create_progress_report() const;
  // Returns true if it has added any to `report`.
  bool report_lagging_followers(LoopReport& report) const;
  // See Replica::get_synced_index.
  [[nodiscard]] LogIndex get_synced_index(NodeId node_id) const;
  // Returns the most committed entries that a member lacks.
  [[nodiscard]] uint64_t find_max_follower_lag() const;

 private:
  // Bit 0 stands for the old members of the latest membership, and bit 1 for the new ones if it is
  // joint. A quorum has a majority of each.
  using MemberSets = uint8_t;

  // One process of another replica.
  struct Follower {
    NodeId node_id = 0;
    // Null if the cluster map does not list the node, or it is abandoned.
    PeerLink* link = nullptr;
    // Replaced when `next_index` moves back, which invalidates the appends in flight.
    uint64_t stream_id = 0;
    LogIndex next_index = 0;
    // The follower has synced this log up to here.
    LogIndex match_index = 0;
    // The last index when this process of the follower became known. Its earlier processes cannot
    // have acknowledged a later entry.
    LogIndex catch_up_index = 0;
    LogIndex sent_commit_index = 0;
    LogIndex sent_replicated_index = 0;
    // Since when it has lacked committed entries without acknowledging any.
    std::optional<TimePoint> stall_start_time{};
    // Since when it has rejected every append because it is copying.
    std::optional<TimePoint> copy_start_time{};
    // Since when it has been a move's target without contact.
    std::optional<TimePoint> silence_start_time{};
    bool is_member = false;
    MemberSets member_sets = 0;
    // It is a member, and ShardPlacement::counts_toward_majority is true.
    bool is_voter = false;
    // The follower has answered an append of this epoch, so the lease of `link` covers this shard.
    bool is_attached = false;
    bool is_queued = false;
    // It has many committed entries to apply, which a takeover would have to wait for.
    bool is_backlogged = false;
    enum class Mode : uint8_t {
      kStreaming,
      // The next append has no entries, and tests whether the entry before `next_index` matches.
      kProbeDue,
      kProbeInFlight,
      // The next probe is due at the next tick.
      kAwaitingCopy,
      // The probe has matched, and the link's CatchUpPacer delays the missed entries.
      kAwaitingPacer,
    } mode = Mode::kStreaming;

    [[nodiscard]] bool is_waiting() const {
      return mode == Mode::kAwaitingCopy || mode == Mode::kAwaitingPacer;
    }
    [[nodiscard]] bool is_streaming() const { return mode == Mode::kStreaming && match_index > 0; }
  };

  // Makes the followers equal to the members and the replicas of the placement.
  void update_followers();
  // True if the followers that satisfy `predicate`, and with `includes_local` this replica, are a
  // quorum.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(bool includes_local, const Predicate& predicate) const;
  // Returns the highest value that a quorum of voters has reached, or 0.
  template <typename Function>
  [[nodiscard]] uint64_t compute_quorum_value(uint64_t local_value,
                                              const Function& get_value) const;
  Follower* find_follower(const SentAppend& append);
  void enqueue_follower(Follower& follower);
  void rewind_follower(Follower& follower, LogIndex next_index, Follower::Mode mode);
  // For a follower whose probe has matched.
  void try_start_streaming(Follower& follower);
  // True if the members that are streaming and have just responded are a majority.
  [[nodiscard]] bool has_streaming_majority() const;
  [[nodiscard]] bool is_lease_granted(TimePoint time, Timestamp timestamp) const;
  // Returns is_lease_granted, and if that is false, renews the expired leases.
  bool check_or_renew_lease(TimePoint now, Timestamp timestamp);
  // True if a majority has responded within kMajorityLossTimeout, is not known to be down, and
  // has not been copying for that long.
  [[nodiscard]] bool has_majority(TimePoint now) const;
  // False while a member is being added and no majority of the old members has synced that entry.
  [[nodiscard]] bool is_addition_known(LogIndex local_index) const;
  void await_lease_expiry(TimePoint expiry);
  void change_membership();
  // True if the learner `node_id` has caught up and may vote.
  [[nodiscard]] bool can_promote_learner(NodeId node_id) const;
  // If the members are the old replicas of a move that replaces some, returns true, and makes the
  // membership joint once all added replicas have caught up.
  bool try_enter_joint_membership();
  // Keeps only the old or the new members once the move has ended or is rolled back.
  void leave_joint_membership();
  // Undoes an uncommitted addition of a member that has left the placement. Returns true if so.
  bool try_revert_addition();
  [[nodiscard]] const Follower* find_transfer_target() const;
  // Makes `transfer_target_` that of the placement, and ends a cutover to another target.
  void update_transfer_target();
  void record_catch_up_progress(TimePoint now);
  void start_cutover_if_ready(TimePoint now);
  // Takes the step toward the placement that is due, if any.
  void advance_move();
  // Calls advance_move in the next loop iteration.
  void schedule_move_step();

  ReplicaContext& context_;
  ShardReplica& replica_;
  ShardLog& log_;
  // The index of the first entry of this epoch.
  const LogIndex start_index_;
  const Epoch predecessor_epoch_ = log_.get_last_epoch();
  absl::InlinedVector<Follower, 2> followers_;
  // Empty unless serving. A move waits for the whole log, so its first step empties it too.
  absl::InlinedVector<LogEntry, 2> deferred_entries_;
  // By bit of MemberSets. The second one is 0 unless the membership is joint.
  std::array<uint8_t, 2> majority_sizes_{};
  MemberSets local_member_sets_ = 0;
  // See Follower::is_voter.
  bool is_local_voter_ = false;
  // The last membership entry removes a member. Once it has committed it is repeated, which logs
  // the commit index on every replica: a takeover after a restart then ignores the removed member.
  bool must_repeat_membership_ = false;
  // The index up to which all members have synced the log.
  LogIndex replicated_index_ = 0;
  // A change of the membership whose commit the controller has to learn of, or 0.
  LogIndex unreported_membership_index_ = 0;
  NodeId transfer_target_ = 0;
  // The shard may not have reached its placement, so each acknowledgement can make a step due.
  bool is_moving_ = false;
  bool is_move_step_scheduled_ = false;
  bool is_serving_ = false;
  bool has_served_ = false;
  TimePoint awaited_lease_expiry_ = TimePoint::min();
  Timestamp served_timestamp_ = 0;
  // Commits use none of the members below, so those above share fewer cache lines.
  EarlierLeases earlier_leases_;
  // Exists only while serving with a transfer target.
  std::optional<ShardCutover> cutover_;
};

}  // namespace tessera
