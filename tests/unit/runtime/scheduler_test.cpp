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
  while (!queue.is_empty()) queue.take_next_task()();
  EXPECT_EQ(order, (std::vector{2, 1, 3}));
}

TEST(BackgroundQueueTest, LeavesFourFifthsToForegroundWork) {
  BackgroundQueue queue;
  const TimePoint now;
  queue.record_slice(now, now + 1ms);
  EXPECT_FALSE(queue.is_slice_due(now + 4ms));
  EXPECT_TRUE(queue.is_slice_due(now + 5ms));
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
