#include <gtest/gtest.h>

#include <atomic>
#include <vector>

#include "common/sql_error.h"
#include "runtime/background_queue.h"
#include "runtime/computation.h"
#include "runtime/process_runtime.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

TEST(BackgroundQueueTest, OrdersTasksByUsedTimeWithoutStarvation) {
  BackgroundQueue queue;
  std::vector<int> order;
  const TimePoint now;
  queue.add_task(now, 1h, [&] { order.push_back(1); });
  queue.add_task(now + 1ms, 3ms, [&] { order.push_back(2); });
  queue.add_task(now + 1s, 3ms, [&] { order.push_back(3); });
  while (!queue.is_empty()) queue.take_long_task(now)();
  EXPECT_EQ(order, (std::vector{2, 1, 3}));
}

TEST(BackgroundQueueTest, PausesOnlyLongTasksAfterABurst) {
  BackgroundQueue queue;
  TimePoint now;
  queue.add_task(now, 1s, [] {});
  const auto run_slice = [&](bool has_indirect_work) {
    now = std::max(now, queue.get_next_deadline()) + 1ms;
    queue.record_long_slice(now - 1ms, now, /*share=*/0.25, has_indirect_work);
    return std::max(queue.get_next_deadline() - now, 0ns);
  };
  for (int index = 0; index < 5; ++index) EXPECT_EQ(run_slice(false), 0ms);
  EXPECT_EQ(run_slice(/*has_indirect_work=*/true), 12ms);
  EXPECT_EQ(run_slice(/*has_indirect_work=*/false), 3ms);

  queue.add_task(now, kShortTaskDuration, [] {});
  EXPECT_LE(queue.get_next_deadline(), now);
  EXPECT_NE(queue.take_short_task(), nullptr);
  EXPECT_EQ(queue.take_long_task(now + 2ms), nullptr);
  EXPECT_NE(queue.take_long_task(now + 3ms), nullptr);
}

class BackgroundShareTest : public testing::Test {
 protected:
  // Simulates a loop that is always busy, and returns the final share.
  double run_iterations(Duration duration, Duration iteration_length, int requests_per_second) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += iteration_length;
      request_count_ += requests_per_second * (iteration_length / 1.0s);
      share_.record_busy_time(iteration_length);
      share_.advance_window(now_, static_cast<uint64_t>(request_count_));
    }
    return share_.get_share();
  }

  BackgroundShare share_;
  TimePoint now_;
  double request_count_ = 0;
};

TEST_F(BackgroundShareTest, FollowsTheLagWhileRequestsAreFrequent) {
  EXPECT_EQ(run_iterations(1s, 50us, 10'000), 1);
  EXPECT_EQ(run_iterations(100ms, 2ms, 10'000), BackgroundShare::kMinShare);
  EXPECT_EQ(run_iterations(5s, 50us, 10'000), 1);
}

TEST_F(BackgroundShareTest, IgnoresTheLagWhileRequestsAreRare) {
  EXPECT_EQ(run_iterations(1s, 2ms, 10), 1);
  EXPECT_EQ(run_iterations(1s, 2ms, 10'000), BackgroundShare::kMinShare);
  // The clients are delayed, and not gone.
  EXPECT_EQ(run_iterations(2s, 2ms, 300), BackgroundShare::kMinShare);
  EXPECT_EQ(run_iterations(1s, 2ms, 0), 1);
}

TEST(PublishedShareTest, IsTheLowestRecentShare) {
  const TimePoint now = TimePoint() + 1s;
  publish_follower_share(now, 0.25);
  publish_follower_share(now + 1ms, 0.5);
  EXPECT_EQ(get_follower_share(now + 2ms), 0.25);
  publish_follower_share(now + 40ms, 1);
  EXPECT_EQ(get_follower_share(now + 40ms), 0.25);
  publish_follower_share(now + 41ms, 0.5);
  EXPECT_EQ(get_follower_share(now + 42ms), 0.5);
  EXPECT_EQ(get_follower_share(now + 1s), 1);
}

class ComputationTest : public testing::Test {
 protected:
  void SetUp() override {
    if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer)) {
      GTEST_SKIP() << "sanitizer builds do not detach computations";
    }
  }

  void run_on_loop(Task<> (*test)(EventLoop&)) {
    EventLoop& loop = runtime_->get_loop(0);
    loop.post_callback([&] { loop.spawn_task(run_and_stop(test(loop))); });
    runtime_->run_loops();
  }

  Task<> run_and_stop(Task<> task) {
    co_await task;
    runtime_->request_stop();
  }

  std::unique_ptr<ProcessRuntime> runtime_ =
      create_process_runtime({.should_handle_signals = false});
};

// The computation can only end if the loop runs concurrently with it.
Task<> interrupt_endless_computation(EventLoop& loop) {
  const auto work = [] {
    while (true) Computation::throw_if_interrupted();
  };
  Computation computation(work);
  EXPECT_FALSE(loop.start_computation(computation));
  EXPECT_FALSE(co_await computation.wait_for_end(loop, loop.get_time() + 1ms));
  computation.request_interrupt();
  EXPECT_TRUE(co_await computation.wait_for_end(loop));
  EXPECT_THROW(computation.rethrow_error(), SqlError);
}

TEST_F(ComputationTest, LoopRunsConcurrentlyWithLongComputations) {
  run_on_loop([](EventLoop& loop) -> Task<> {
    TaskGroup tasks(loop);
    for (int index = 0; index < 10; ++index) tasks.start_task(interrupt_endless_computation(loop));
    co_await tasks.wait_for_tasks();
  });
}

TEST_F(ComputationTest, DetachedComputationGetsNoLoopAccess) {
  run_on_loop([](EventLoop& loop) -> Task<> {
    std::atomic<bool> has_loop_run = false;
    loop.post_callback([&] { has_loop_run = true; });
    co_await run_computation(loop, [&] {
      while (!has_loop_run) {
      }
      EXPECT_FALSE(LoopAccess().is_granted());
    });
    EXPECT_TRUE(LoopAccess().is_granted());
  });
}

}  // namespace
}  // namespace tessera
