#include <gtest/gtest.h>

#include "metadata/quorum/quorum_member.h"
#include "simulation/quorum/quorum_test_cluster.h"

namespace tessera {
namespace {

using Client = QuorumTestCluster::Client;

// Returns how far `timestamp` is ahead of the wall clock.
Duration get_lead(QuorumTestCluster& cluster, Timestamp timestamp) {
  return Duration(static_cast<int64_t>(timestamp - cluster.get_wall_time()));
}

// Takes hints as snapshots, and makes them stable.
Task<> stabilize_hints(Client& client, uint64_t& completed_count) {
  while (true) {
    std::ignore = co_await client.quorum->wait_until_stable({client.quorum->compute_hint() + 1},
                                                            TimePoint::max());
    ++completed_count;
  }
}

// Requests a round every `interval`, without waiting for it.
Task<> request_rounds(Client& client, Duration interval, RoundPriority priority) {
  while (true) {
    client.quorum->request_round(priority);
    co_await client.get_loop().sleep_for(interval);
  }
}

void set_latency(QuorumTestCluster& cluster, Duration latency) {
  cluster.simulator.get_options().min_network_latency = latency;
  cluster.simulator.get_options().max_network_latency = latency;
}

TEST(QuorumRound, BoundIncludesBothStableValuesOfAnotherClient) {
  for (const size_t worker_count : {1, 3, 5}) {
    QuorumTestCluster cluster(1, worker_count);
    const QuorumValues values{cluster.get_wall_time(1h), cluster.get_wall_time(2h)};
    ASSERT_TRUE(cluster.make_stable(0, values));
    EXPECT_EQ(cluster.fetch_bound(1), values);
  }
}

TEST(QuorumRound, ValueOfOneMemberIsNotStable) {
  QuorumTestCluster cluster(1, 3);
  Simulator& simulator = cluster.simulator;
  const QuorumValues values{cluster.get_wall_time(1h)};
  simulator.partition_processes(*cluster.clients[0].process, *cluster.workers[1]);
  simulator.partition_processes(*cluster.clients[0].process, *cluster.workers[2]);
  ASSERT_FALSE(cluster.make_stable(0, values, 100ms));
  simulator.partition_processes(*cluster.clients[1].process, *cluster.workers[2]);
  ASSERT_EQ(cluster.fetch_bound(1).value().timestamp, values.timestamp);
  const QuorumValues stable_values = cluster.clients[1].quorum->get_stable_values();
  simulator.partition_processes(*cluster.clients[2].process, *cluster.workers[0]);
  EXPECT_TRUE(cluster.fetch_bound(2).value().is_at_least(stable_values));
}

TEST(QuorumRound, RoundInFlightIsNotFresh) {
  QuorumTestCluster cluster(1, 3);
  const Client& reader = cluster.clients[0];
  ASSERT_TRUE(cluster.fetch_bound(0));
  cluster.simulator.run_for(10ms);
  for (SimulatedProcess* worker : cluster.workers)
    cluster.simulator.block_link(*worker, *reader.process);
  const RoundNumber earlier_round = reader.quorum->request_round();
  cluster.simulator.run_for(10ms);
  const QuorumValues values{cluster.get_wall_time(1h)};
  ASSERT_TRUE(cluster.make_stable(1, values));
  const RoundNumber fresh_round = reader.quorum->request_round();
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(1s);
  EXPECT_TRUE(reader.quorum->find_bound(fresh_round).value().is_at_least(values));
  // The later round does not raise the earlier one's bound, which would repeat its reads.
  EXPECT_LT(reader.quorum->find_bound(earlier_round).value().timestamp, values.timestamp);
}

TEST(QuorumRound, MemberAnswersOnlyUpToItsDiskCeiling) {
  QuorumTestCluster cluster(1, 1);
  const Timestamp start = cluster.get_wall_time(1h);
  ASSERT_TRUE(cluster.make_stable(0, {start}));
  cluster.workers[0]->get_disk().set_sync_failure_probability(1);
  const Timestamp ceiling = start + kQuorumCeilingLead.count();
  EXPECT_TRUE(cluster.make_stable(0, {ceiling}));
  EXPECT_FALSE(cluster.make_stable(0, {ceiling + 1}));
  EXPECT_EQ(cluster.fetch_bound(1).value().timestamp, ceiling);
  cluster.workers[0]->get_disk().set_sync_failure_probability(0);
  EXPECT_TRUE(cluster.make_stable(0, {ceiling + 1}));
}

TEST(QuorumRound, RoundsDoNotWaitForSyncs) {
  QuorumTestCluster cluster(1, 3);
  ASSERT_TRUE(cluster.fetch_bound(0));
  ASSERT_TRUE(cluster.fetch_bound(0));
  for (SimulatedProcess* worker : cluster.workers) worker->set_delays({.log = 1s});
  const uint64_t sync_count = cluster.workers[0]->get_disk().get_sync_count();
  for (int index = 0; index < 200; ++index) {
    cluster.simulator.run_for(100ms);
    ASSERT_TRUE(cluster.fetch_bound(0, 2ms));
  }
  EXPECT_LE(cluster.workers[0]->get_disk().get_sync_count() - sync_count, 11);
}

TEST(QuorumRound, RoundsStartEveryHalfRoundTripAndOnlyOnDemand) {
  QuorumTestCluster cluster(1, 5);
  set_latency(cluster, 2ms);
  Client& client = cluster.clients[0];
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(cluster.fetch_bound(0));
  uint64_t round_count = client.quorum->get_sent_round_count();
  ASSERT_TRUE(cluster.fetch_bound(0));
  cluster.simulator.run_for(10s);
  EXPECT_EQ(client.quorum->get_sent_round_count(), ++round_count);

  client.get_loop().spawn_task(request_rounds(client, 100us, RoundPriority::kNormal));
  cluster.simulator.run_for(200ms);
  EXPECT_NEAR(client.quorum->get_sent_round_count() - round_count, 100, 10);
  round_count = client.quorum->get_sent_round_count();
  client.get_loop().spawn_task(request_rounds(client, 500us, RoundPriority::kUrgent));
  cluster.simulator.run_for(200ms);
  EXPECT_NEAR(client.quorum->get_sent_round_count() - round_count, 400, 10);
}

TEST(QuorumRound, LoadedMemberLengthensTheInterval) {
  QuorumTestCluster cluster(1, 1);
  set_latency(cluster, 5us);
  // Without the member's limit of 100,000 per second, these clients send 150,000.
  for (Client& client : cluster.clients)
    client.get_loop().spawn_task(request_rounds(client, 20us, RoundPriority::kNormal));
  cluster.simulator.run_for(600ms);
  const uint64_t round_count = cluster.clients[0].quorum->get_sent_round_count();
  cluster.simulator.run_for(100ms);
  EXPECT_NEAR(cluster.clients[0].quorum->get_sent_round_count() - round_count, 3333, 500);
}

TEST(QuorumRound, FrequentRoundsOutlastThePauseOfAnyMember) {
  QuorumTestCluster cluster(1, 5);
  set_latency(cluster, 50us);
  ASSERT_TRUE(cluster.make_stable(0, {cluster.get_wall_time()}));
  cluster.crash_controllers();
  cluster.simulator.run_for(100ms);
  for (SimulatedProcess* worker : cluster.workers) {
    worker->pause_process();
    const TimePoint start_time = cluster.clients[0].get_loop().get_time();
    for (int index = 0; index < 200; ++index) ASSERT_TRUE(cluster.fetch_bound(0, 3ms));
    // Repeating each round would take 400 ms.
    EXPECT_LT(cluster.clients[0].get_loop().get_time() - start_time, 100ms);
    worker->resume_process();
  }
}

TEST(QuorumClock, FirstBoundOfAClientIsAtTheWallClock) {
  QuorumTestCluster cluster(1, 3);
  cluster.simulator.run_for(10s);
  EXPECT_LT(std::chrono::abs(get_lead(cluster, cluster.fetch_bound(0).value().timestamp)), 100ms);
}

TEST(QuorumClock, HintFollowsTheMedianMember) {
  QuorumTestCluster cluster(1, 5);
  cluster.workers[0]->shift_wall_clock(1h);
  cluster.workers[1]->shift_wall_clock(2h);
  cluster.workers[2]->shift_wall_clock(-1h);
  cluster.clients[0].process->shift_wall_clock(3h);
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(cluster.fetch_bound(0));
  cluster.simulator.run_for(1s);
  const Timestamp hint = cluster.clients[0].quorum->compute_hint();
  EXPECT_LT(std::chrono::abs(get_lead(cluster, hint)), 1ms);
  EXPECT_LE(cluster.fetch_bound(0).value().timestamp, hint);
}

TEST(QuorumClock, HintCoversTheBoundOfAQueuedRound) {
  QuorumTestCluster cluster(1, 5);
  Client& other_client = cluster.clients[1];
  other_client.get_loop().spawn_task(request_rounds(other_client, 200us, RoundPriority::kNormal));
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(cluster.fetch_bound(0));
  cluster.clients[0].process->set_delays({.network = 3ms});
  int low_hint_count = 0;
  for (int index = 0; index < 100; ++index) {
    const Timestamp hint = cluster.clients[0].quorum->compute_hint();
    low_hint_count += hint < cluster.fetch_bound(0).value().timestamp ? 1 : 0;
  }
  EXPECT_LT(low_hint_count, 30);
}

TEST(QuorumClock, TimestampsThatAreAheadReturnToTheWallClockUnderLoad) {
  QuorumTestCluster cluster(1, 5);
  set_latency(cluster, 500us);
  uint64_t completed_count = 0;
  for (Client& client : cluster.clients)
    client.get_loop().spawn_task(stabilize_hints(client, completed_count));
  ASSERT_TRUE(cluster.make_stable(0, {cluster.get_wall_time(300ms)}));
  cluster.simulator.run_for(2s);
  EXPECT_GT(completed_count, 3000);
  EXPECT_LT(get_lead(cluster, cluster.fetch_bound(0).value().timestamp), 2ms);
}

TEST(QuorumClock, HintsThatAwaitStabilityDoNotAccumulateMargins) {
  QuorumTestCluster cluster(1, 3);
  ASSERT_TRUE(cluster.fetch_bound(0));
  QuorumClient& quorum = *cluster.clients[0].quorum;
  const Timestamp hint = quorum.compute_hint();
  for (int index = 0; index < 100; ++index) quorum.request_stability({quorum.compute_hint()});
  EXPECT_EQ(quorum.compute_hint(), hint);
}

TEST(QuorumClock, NothingWaitsAfterWallClocksStepBack) {
  QuorumTestCluster cluster(1, 5);
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(cluster.fetch_bound(0));
  for (SimulatedProcess* worker : cluster.workers) worker->shift_wall_clock(-1h);
  cluster.simulator.run_for(10ms);
  const Timestamp bound = cluster.fetch_bound(0, 2ms).value().timestamp;
  cluster.simulator.run_for(1s);
  EXPECT_TRUE(cluster.make_stable(0, {bound + 1}, 2ms));
  // The estimate has followed the step, so it adds nothing.
  EXPECT_EQ(cluster.fetch_bound(0, 2ms).value().timestamp, bound + 1);
}

}  // namespace
}  // namespace tessera
