#include <gtest/gtest.h>

#include <random>

#include "metadata/time/clock_estimator.h"
#include "metadata/time/snapshot_clock.h"
#include "metadata/time/time_term.h"
#include "simulation/environment.h"
#include "simulation/runtime/simulator.h"

namespace tessera {
namespace {

TEST(ClockEstimator, IntervalContainsAClockWhoseRateIsWrongAndVaries) {
  for (const uint64_t seed : list_seeds(50)) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const double base_rate = std::uniform_real_distribution(0.901, 1.1)(random);
    TimePoint now(1h);
    Timestamp remote_time = 1;
    const auto advance_time = [&](Duration duration) {
      now += duration;
      remote_time += TimeInterval::scale_duration(
          duration, base_rate + std::uniform_real_distribution(0.0, 0.00099)(random));
    };
    ClockEstimator estimator;
    for (int count = 0; count < 300; ++count) {
      const TimePoint send_time = now;
      advance_time(Duration(random() % 200'000));
      const Timestamp value = remote_time;
      advance_time(Duration(random() % (count % 10 == 0 ? 15'000'000 : 200'000)));
      ASSERT_TRUE(estimator.add_sample({send_time, now, value}));
      advance_time(estimator.get_sampling_interval());
      ASSERT_LE(estimator.get_interval().get_earliest(now), remote_time);
      ASSERT_GE(estimator.get_interval().get_latest(now), remote_time);
    }
    EXPECT_LT(estimator.get_interval().get_width(now), 1ms);
    EXPECT_EQ(estimator.get_sampling_interval(), 100ms);
  }
}

TEST(ClockEstimator, OnlyConsistentSamplesEndAViolation) {
  ClockEstimator estimator;
  const auto add_sample = [&](Duration local_time, Duration remote_time) {
    return estimator.add_sample({TimePoint(local_time), TimePoint(local_time + 100us),
                                 static_cast<Timestamp>(remote_time.count())});
  };
  ASSERT_TRUE(add_sample(1s, 1s));
  EXPECT_TRUE(estimator.is_rate_stable());
  ASSERT_FALSE(add_sample(2s, 3s));
  estimator.discard_samples();
  for (Duration time = 60s; time <= 68s; time += 1s) {
    EXPECT_FALSE(estimator.is_rate_stable());
    ASSERT_TRUE(add_sample(time, time));
  }
  EXPECT_TRUE(estimator.is_rate_stable());
}

TEST(SnapshotClock, SuspensionEndsTheWindow) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("coordinator");
  const EventLoop& loop = process.get_loop(0);
  SnapshotClock clock(loop, [] {});
  clock.set_window({.interval = {.raw_time = loop.get_raw_time(), .earliest = 100, .latest = 200},
                    .max_snapshot = 1000,
                    .expiry = loop.get_time() + 1s});
  EXPECT_TRUE(clock.try_take_snapshot(1000));
  EXPECT_FALSE(clock.try_take_snapshot(1001));
  process.set_raw_clock_rate(0);
  simulator.run_for(2s);
  EXPECT_FALSE(clock.try_take_snapshot(1));
}

// Workers 1 and 2 are the members, and there is one shard.
class TimeTermTest : public testing::Test {
 protected:
  void report_lease(NodeId node_id, Timestamp clock, Timestamp lease_end, bool has_shard) {
    proto::TimeLeaseReport report;
    report.set_node_id(node_id);
    report.set_clock(clock);
    report.set_lease_end(lease_end);
    if (has_shard) {
      report.add_shard_ids(0);
      report.add_shard_lease_ends(lease_end);
    }
    term_.record_report(report, TimePoint());
  }

  [[nodiscard]] Timestamp get_max_snapshot() const {
    return term_.compute_status(TimePoint()).max_snapshot;
  }

  TimeTerm term_{1,
                 {.shards = {ShardPlacement()},
                  .nodes = {{1, {.id = 1, .is_alive = true}}, {2, {.id = 2, .is_alive = true}}}}};
};

TEST_F(TimeTermTest, MemberWithoutShardsLimitsTheSnapshots) {
  report_lease(1, 100, 700, /*has_shard=*/true);
  EXPECT_EQ(get_max_snapshot(), 0);
  report_lease(2, 110, 650, /*has_shard=*/false);
  EXPECT_EQ(get_max_snapshot(), 650);
}

TEST_F(TimeTermTest, ShardOfANonmemberLimitsTheSnapshots) {
  report_lease(1, 100, 700, /*has_shard=*/true);
  for (const NodeId node_id : {1, 2}) report_lease(node_id, 600, 1200, /*has_shard=*/false);
  EXPECT_EQ(get_max_snapshot(), 700);
  report_lease(2, 900, 1500, /*has_shard=*/true);
  EXPECT_EQ(term_.get_min_snapshot(), 900);
  EXPECT_EQ(get_max_snapshot(), 1200);
}

TEST_F(TimeTermTest, SnapshotsStartAboveTheCommitsAfterAnExpiredLease) {
  report_lease(1, 100, 700, /*has_shard=*/true);
  report_lease(1, 200, 800, /*has_shard=*/true);
  EXPECT_EQ(term_.get_min_snapshot(), 100);
  report_lease(1, 850, 900, /*has_shard=*/true);
  EXPECT_EQ(term_.get_min_snapshot(), 850);
}

}  // namespace
}  // namespace tessera
