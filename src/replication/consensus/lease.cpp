#include "replication/consensus/lease.h"

#include <algorithm>

#include "replication/protocol_constants.h"

namespace tessera {

void LeaseSession::renew_lease(const proto::ReplicationRequest& request, TimePoint now) {
  // The holder can still rely on an earlier, longer grant.
  expiry_ = std::max(expiry_, now + Duration(request.lease_milliseconds() * 1ms));
  ceiling_ = std::max(ceiling_, request.lease_ceiling());
  while (acknowledged_count_ < request.revocation_count() && !unacknowledged_revocations_.empty()) {
    unacknowledged_revocations_.pop_front();
    ++acknowledged_count_;
  }
}

void LeaseSession::revoke_shard(ShardId shard_id, Epoch new_epoch) {
  proto::LeaseRevocation& revocation = unacknowledged_revocations_.emplace_back();
  revocation.set_shard_id(shard_id);
  revocation.set_epoch(new_epoch);
}

void LeaseSession::add_revocations(proto::ReplicationResponse& response) const {
  response.mutable_revocations()->Add(unacknowledged_revocations_.begin(),
                                      unacknowledged_revocations_.end());
  response.set_revocation_count(acknowledged_count_ + unacknowledged_revocations_.size());
}

void LeaseBound::include_bound(const LeaseBound& other) {
  expiry = std::max(expiry, other.expiry);
  ceiling = std::max(ceiling, other.ceiling);
}

void LeaseHistory::record_grant(Epoch epoch, const LeaseBound& bound) {
  granted_epoch_ = std::max(granted_epoch_, epoch);
  granted_bound_.include_bound(bound);
}

void LeaseHistory::record_release(Epoch epoch, Timestamp served_timestamp) {
  released_epoch_ = epoch;
  released_timestamp_ = served_timestamp;
}

void LeaseHistory::detach_session(ShardId shard_id, Epoch old_epoch, Epoch new_epoch) {
  if (session_ == nullptr) return;
  record_grant(old_epoch, {session_->get_expiry(), session_->get_ceiling()});
  std::exchange(session_, nullptr)->revoke_shard(shard_id, new_epoch);
}

proto::LeaseReport LeaseHistory::create_report(Epoch epoch, TimePoint now) const {
  proto::LeaseReport report;
  report.set_epoch(std::min(granted_epoch_, epoch - 1));
  report.set_remaining_nanoseconds((std::max(granted_bound_.expiry, now) - now).count());
  report.set_timestamp_ceiling(granted_bound_.ceiling);
  report.set_released_epoch(released_epoch_);
  report.set_released_timestamp(released_timestamp_);
  return report;
}

void EarlierLeases::add_report(const proto::LeaseReport& report, TimePoint now) {
  bounds_by_epoch_[report.epoch()].include_bound(
      {now + add_drift_margin(Duration(report.remaining_nanoseconds())),
       report.timestamp_ceiling()});
  add_release(report);
}

void EarlierLeases::add_release(const proto::LeaseReport& report) {
  released_epoch_ = std::max(released_epoch_, report.released_epoch());
  raise_ceiling(report.released_timestamp());
}

void EarlierLeases::raise_ceiling(Timestamp ceiling) {
  released_timestamp_ = std::max(released_timestamp_, ceiling);
}

LeaseBound EarlierLeases::get_bound() const {
  LeaseBound bound{.ceiling = released_timestamp_};
  for (const auto& [epoch, epoch_bound] : bounds_by_epoch_) {
    if (epoch > released_epoch_) bound.include_bound(epoch_bound);
  }
  return bound;
}

}  // namespace tessera
