#pragma once

#include <boost/intrusive/list.hpp>

#include "replication/consensus/lease.h"

namespace tessera {

// The intersection of the leases of one event loop's serving primaries. It lets a read of many
// shards check one lease.
class SharedLease {
 public:
  class Member : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~Member() = default;
    // Returns whether the member has a lease at `time` for `timestamp`. If so, lowers `bound` to an
    // expiry and a ceiling that this lease reaches.
    virtual bool limit_to_lease(TimePoint time, Timestamp timestamp, LeaseBound& bound) const = 0;
  };

  // It is a member until it is unlinked or destroyed.
  void add_member(Member& member) {
    members_.push_back(member);
    invalidate_bound();
  }
  // Call it when the majorities of a member change.
  void invalidate_bound() { bound_ = kNoLease; }

  bool has_lease(TimePoint now, Timestamp timestamp) {
    if (now >= bound_.expiry || timestamp > bound_.ceiling) {
      LeaseBound bound{.expiry = TimePoint::max(), .ceiling = kMaxTimestamp};
      for (const Member& member : members_) {
        if (!member.limit_to_lease(now, timestamp, bound)) return false;
      }
      bound_ = bound;
    }
    served_timestamp_ = std::max(served_timestamp_, timestamp);
    return true;
  }
  // Returns the highest timestamp for which has_lease has been true.
  [[nodiscard]] Timestamp get_served_timestamp() const { return served_timestamp_; }

 private:
  static constexpr LeaseBound kNoLease{.expiry = TimePoint::min(), .ceiling = 0};

  boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>> members_;
  LeaseBound bound_ = kNoLease;
  Timestamp served_timestamp_ = 0;
};

}  // namespace tessera
