#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "common/ids.h"
#include "replication/replication.pb.h"
#include "runtime/event_loop.h"

// A lease is granted by one event loop of a follower to one event loop of a primary, and covers all
// shards for which the follower has accepted an append of the current epoch ("attached" shards).
//
// Invariant: a primary uses a lease for a shard and timestamp only while a majority has granted
// both. A successor fences a majority too, so one of its voters either is the old primary, which
// has then stopped, or reports an expiry and a ceiling that bound the old primary's.
// That is the lease ceiling, or after a restart the ceiling on its disk. A primary respects both.
namespace tessera {

// The grantor's record of the lease of one primary loop.
class LeaseSession {
 public:
  void renew_lease(const proto::ReplicationRequest& request, TimePoint now);
  // Excludes `shard_id` from all later renewals.
  void revoke_shard(ShardId shard_id, Epoch new_epoch);
  // Every response needs this immediately before it is sent: the holder processes the revocations
  // before it uses the renewal.
  void add_revocations(proto::ReplicationResponse& response) const;

  [[nodiscard]] TimePoint get_expiry() const { return expiry_; }
  [[nodiscard]] Timestamp get_ceiling() const { return ceiling_; }

 private:
  TimePoint expiry_ = TimePoint::min();
  Timestamp ceiling_ = 0;
  uint64_t acknowledged_count_ = 0;
  std::deque<proto::LeaseRevocation> unacknowledged_revocations_;
};

// A bound on leases: none lasts beyond `expiry` or covers a timestamp above `ceiling`.
struct LeaseBound {
  void include_bound(const LeaseBound& other);

  TimePoint expiry = TimePoint::min();
  Timestamp ceiling = 0;
};

// What one replica has granted or held for its shard in the epochs before its current one.
class LeaseHistory {
 public:
  // Also used after a restart, for the grants that the previous process can have made.
  void record_grant(Epoch epoch, const LeaseBound& bound);
  void record_release(Epoch epoch, Timestamp served_timestamp);
  void attach_session(LeaseSession& session) { session_ = &session; }
  void detach_session(ShardId shard_id, Epoch old_epoch, Epoch new_epoch);
  // `epoch` is the replica's current epoch.
  [[nodiscard]] proto::LeaseReport create_report(Epoch epoch, TimePoint now) const;

 private:
  LeaseSession* session_ = nullptr;
  Epoch granted_epoch_ = 0;
  LeaseBound granted_bound_;
  Epoch released_epoch_ = 0;
  Timestamp released_timestamp_ = 0;
};

// A new primary's bound on the leases of all earlier primaries, from the reports of its voters.
class EarlierLeases {
 public:
  void add_report(const proto::LeaseReport& report, TimePoint now);
  // Takes only the release from `report`, which can lower the bound but not raise its expiry.
  void add_release(const proto::LeaseReport& report);
  // Raises the ceiling of the bound to at least `ceiling`, whatever is released later.
  void raise_ceiling(Timestamp ceiling);
  [[nodiscard]] LeaseBound get_bound() const;

 private:
  std::map<Epoch, LeaseBound> bounds_by_epoch_;
  // A primary serves only after all earlier leases have expired, so its release voids the bounds
  // of its own and all earlier epochs. Epoch 0 has no primary.
  Epoch released_epoch_ = 0;
  Timestamp released_timestamp_ = 0;
};

}  // namespace tessera
