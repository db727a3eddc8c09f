#include "replication/transfer/catch_up_tracker.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr NodeId kReceiver = 2;
constexpr double kOfferedRate = 8000;

struct CatchUpResult {
  Duration duration{};
  // Entries per second.
  double write_rate = 0;
};

// Models a receiver that takes `receiver_rate` entries per second and starts 20,000 entries behind.
// It takes none for `stall_duration` of every 10 s.
CatchUpResult run_catch_up(double receiver_rate, bool is_move_target,
                           Duration stall_duration = 0s) {
  LogMemoryUsage usage;
  ShardLog log(usage);
  CatchUpTracker tracker(log);
  const auto append_entry = [&] {
    log.append_entry({.content = std::string(400, 'x')});
    log.mark_next_entry_applied();
  };
  constexpr LogIndex kInitialLag = 20000;
  for (LogIndex count = 0; count < kInitialLag; ++count) append_entry();
  const TimePoint start_time(1h);
  tracker.record_copy(kReceiver, 0, 0, 1, start_time);

  Duration elapsed{};
  double match_index = 0;
  while (elapsed < 120s && !tracker.is_lag_small(kReceiver, static_cast<LogIndex>(match_index))) {
    elapsed += 1ms;
    const TimePoint now = start_time + elapsed;
    for (int count = 0; count < kOfferedRate / 1000; ++count) {
      if (tracker.is_limiting() && tracker.get_write_delay(now) > 0ns) break;
      append_entry();
      if (tracker.is_limiting()) tracker.charge_entry(now);
    }
    if (elapsed % 10s >= stall_duration) match_index += receiver_rate / 1000;
    if (elapsed % 100ms != 0ns) continue;
    tracker.record_match(kReceiver, static_cast<LogIndex>(match_index), is_move_target,
                         /*is_backlogged=*/false, now);
    tracker.handle_tick(now, size_t{512} << 20, [&](NodeId) { return is_move_target; });
    log.trim_entries(tracker.find_needed_index().value_or(0));
  }
  return {elapsed, static_cast<double>(log.get_last_index() - kInitialLag) /
                       std::chrono::duration<double>(elapsed).count()};
}

TEST(CatchUpTracker, LimitsWritersToJustBelowTheSpeedOfASlowTarget) {
  for (const double receiver_rate : {1000.0, 4000.0, 8000.0}) {
    const CatchUpResult result = run_catch_up(receiver_rate, /*is_move_target=*/true);
    EXPECT_LT(result.duration, 120s) << receiver_rate;
    EXPECT_GT(result.write_rate, 0.7 * receiver_rate);
  }
}

TEST(CatchUpTracker, ConvergesForATargetThatStallsForCompactions) {
  const CatchUpResult result = run_catch_up(4000, /*is_move_target=*/true, /*stall_duration=*/4s);
  EXPECT_LT(result.duration, 120s);
  EXPECT_GT(result.write_rate, 0.5 * 2400);
}

TEST(CatchUpTracker, SpacesOutTheWritersThatWait) {
  LogMemoryUsage usage;
  const ShardLog log(usage);
  CatchUpTracker tracker(log);
  const TimePoint now(1h);
  tracker.record_copy(kReceiver, 0, 0, 1, now);
  // 5,000 entries of one byte in the remaining 5 s.
  tracker.handle_tick(now, 5000, [](NodeId) { return true; });
  for (int index = 0; index < 100; ++index) EXPECT_EQ(tracker.reserve_write_slot(now), index * 1ms);
}

TEST(CatchUpTracker, DoesNotLimitWritersByMemoryForACaughtUpTarget) {
  LogMemoryUsage usage;
  const ShardLog log(usage);
  CatchUpTracker tracker(log);
  const TimePoint now(1h);
  tracker.record_match(kReceiver, 0, /*is_move_target=*/true, /*is_backlogged=*/false, now);
  tracker.handle_tick(now, /*free_byte_count=*/5000, [](NodeId) { return true; });
  EXPECT_FALSE(tracker.is_limiting());
}

TEST(CatchUpTracker, DoesNotLimitWritersForAFastTargetOrAnOrdinaryMember) {
  EXPECT_NEAR(run_catch_up(12000, /*is_move_target=*/true).write_rate, kOfferedRate, 1);
  EXPECT_NEAR(run_catch_up(7000, /*is_move_target=*/false).write_rate, kOfferedRate, 1);
}

}  // namespace
}  // namespace tessera
