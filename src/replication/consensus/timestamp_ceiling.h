#pragma once

#include "replication/hybrid_clock.h"
#include "replication/log/log_writer.h"
#include "replication/protocol_constants.h"

namespace tessera {

// The ceiling that one event loop asks its disk and its followers to store. It stays ahead of the
// timestamps that the loop's primaries serve.
class TimestampCeiling {
 public:
  // `request_flush` must lead to PeerLink::send_requests.
  TimestampCeiling(LogWriter& log_writer, HybridClock& clock, Callback request_flush)
      : log_writer_(log_writer), clock_(clock), request_flush_(std::move(request_flush)) {}

  void request_ceiling(Timestamp ceiling);
  // Passes the `ceiling` of a shard's earlier primaries on to the replicas that catch up from here.
  void inherit_ceiling(Timestamp ceiling);
  // Records that `timestamp` is about to be served.
  void use_ceiling(Timestamp timestamp, TimePoint now);
  void handle_tick(TimePoint now);

  [[nodiscard]] Timestamp get_requested_ceiling() const { return requested_ceiling_; }
  // Returns the timestamp that the loop expects to reach in `lease_duration`. A successor starts
  // there and not at the requested ceiling, which would move timestamps seconds ahead.
  [[nodiscard]] Timestamp compute_lease_ceiling(TimePoint now, Duration lease_duration) const;
  // True if the loop has served no timestamp for kCeilingIdleTimeout.
  [[nodiscard]] bool is_idle(TimePoint now) const {
    return now - kCeilingIdleTimeout >= last_ceiling_use_time_;
  }

 private:
  // The clock stands still between requests, whose timestamps follow the wall time.
  [[nodiscard]] Timestamp estimate_next_timestamp(TimePoint now) const;

  LogWriter& log_writer_;
  HybridClock& clock_;
  Callback request_flush_;
  Timestamp requested_ceiling_ = 0;
  Timestamp highest_used_timestamp_ = 0;
  // When `highest_used_timestamp_` last rose.
  TimePoint highest_use_time_;
  Timestamp inherited_ceiling_ = 0;
  TimePoint last_ceiling_use_time_ = TimePoint::min();
};

}  // namespace tessera
