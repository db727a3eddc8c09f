#pragma once

#include <cstddef>
#include <cstdint>

#include "common/ids.h"
#include "runtime/event_loop.h"

namespace tessera {

// The period of each loop's timer, which drives retries, heartbeats and commit notices.
inline constexpr Duration kReplicationTickInterval = 100ms;
// For a loop that has served nothing for kCeilingIdleTimeout. Its leases expire in between.
inline constexpr Duration kIdleHeartbeatInterval = 600ms;

// Each request asks for a lease of a duration within these bounds. A restarted grantor assumes the
// maximum, so it must never fall below what an earlier release granted: 1 s in release 0.1.
inline constexpr Duration kMinLeaseDuration = 150ms;
inline constexpr Duration kMaxLeaseDuration = 1s;
// Appends ask for this shorter lease while they renew it often and quickly: the last tick has had
// kMinFastResponseCount responses within kFastResponseTime each. A failover waits for the lease.
inline constexpr Duration kBusyLinkLeaseDuration = 60ms;
inline constexpr Duration kFastResponseTime = 10ms;
inline constexpr int kMinFastResponseCount = 10;
// The grantor counts the duration from the arrival of the request, and the holder from sending it.
// These margins tolerate monotonic clocks whose rates differ by up to 10%.
constexpr Duration subtract_drift_margin(Duration duration) { return duration - duration / 10; }
constexpr Duration add_drift_margin(Duration duration) { return duration + duration / 9; }
// A primary stops serving once no majority has responded to a request of this age or less.
inline constexpr Duration kMajorityLossTimeout = 2s;

// A loop in use raises its timestamp ceiling to at most kCeilingStep above its clock when less than
// kCeilingHeadroom remains. It stops doing so kCeilingIdleTimeout after the last has_lease call.
inline constexpr Timestamp kCeilingStep = Duration(2s).count();
inline constexpr Timestamp kCeilingHeadroom = Duration(1s).count();
inline constexpr Duration kCeilingIdleTimeout = 10s;

// Entry bytes in one message, and in the unanswered messages of one link. A larger entry is sent
// when the limit has not been reached yet.
inline constexpr size_t kMaxMessageEntryBytes = size_t{1} << 20;
inline constexpr size_t kMaxInFlightBytes = size_t{8} << 20;
// Unanswered requests of one link that carry appends but are not full. The follower syncs one frame
// at a time, so more of them cost system calls and wake-ups without committing much sooner.
inline constexpr size_t kMaxInFlightPartialRequests = 2;

}  // namespace tessera
