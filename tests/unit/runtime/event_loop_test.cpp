#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <absl/cleanup/cleanup.h>

#include <array>
#include <csignal>
#include <functional>
#include <stdexcept>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/process_runtime.h"
#include "runtime/task_group.h"
#include "runtime/wait_queue.h"
#include "simulation/runtime/simulator.h"
#include "unit/runtime/listen_on_free_port.h"

namespace tessera {
namespace {

using ::testing::ElementsAre;

Task<> run_and_stop(Task<> task, ProcessRuntime& runtime) {
  co_await task;
  runtime.request_stop();
}

// Checks the same contracts on the real runtime (parameter true) and on the simulated one.
class EventLoopContract : public testing::TestWithParam<bool> {
 protected:
  // Runs the scenario on loop 0 of 2, and then stops the process.
  void run_scenario(const std::function<Task<>(Runtime&)>& scenario) {
    if (GetParam()) {
      const auto runtime = create_process_runtime({.loop_count = 2});
      runtime->get_loop(0).spawn_task(run_and_stop(scenario(*runtime), *runtime));
      runtime->run_loops();
    } else {
      Simulator simulator(1);
      SimulatedProcess& process = simulator.add_process("node", 2);
      simulator.run_task(process.get_loop(0), scenario(process));
    }
  }
};

INSTANTIATE_TEST_SUITE_P(BothRuntimes, EventLoopContract, testing::Bool());

Task<> check_callback_order(Runtime& runtime) {
  EventLoop& loop = runtime.get_loop(0);
  co_await loop.yield_thread();
  std::vector<std::string> events;
  const TimePoint start_time = loop.get_time();
  loop.start_timer(start_time + 2ms, [&] { events.emplace_back("first timer"); });
  loop.start_timer(start_time + 2ms, [&] { events.emplace_back("second timer"); });
  loop.cancel_timer(loop.start_timer(start_time + 1ms, [&] { events.emplace_back("canceled"); }));
  loop.post_callback([&] { events.emplace_back("posted"); });
  loop.defer_callback([&] { loop.defer_callback([&] { events.emplace_back("deferred"); }); });
  co_await loop.sleep_for(5ms);
  EXPECT_GE(loop.get_time() - start_time, 5ms);
  EXPECT_THAT(events, ElementsAre("deferred", "posted", "first timer", "second timer"));
}
TEST_P(EventLoopContract, OrdersCallbacks) { run_scenario(check_callback_order); }

Task<> wait_at_depth(WaitQueue& queue, EventLoop& loop, int depth, std::vector<int>& depths) {
  if (depth == 0) {
    co_await queue.wait_for_notification(loop);
    depths.push_back(0);
  } else {
    co_await wait_at_depth(queue, loop, depth - 1, depths);
    ++depths.back();
  }
}

Task<> check_resumption_order(Runtime& runtime) {
  EventLoop& loop = runtime.get_loop(0);
  WaitQueue queue;
  std::vector<int> expected_depths;
  std::vector<int> depths;
  TaskGroup tasks(loop);
  for (int depth = 0; depth < 21; ++depth) {
    expected_depths.push_back(depth);
    tasks.start_task(wait_at_depth(queue, loop, depth, depths));
  }
  queue.notify_all();
  co_await tasks.wait_for_tasks();
  EXPECT_EQ(depths, expected_depths);
}
TEST_P(EventLoopContract, ResumesNestedTasksInOrder) { run_scenario(check_resumption_order); }

Task<> check_posting(Runtime& runtime) {
  EventLoop& loop = runtime.get_loop(0);
  WaitQueue queue;
  int received_count = 0;
  for (int index = 0; index < 20'000; ++index) {
    runtime.get_loop(1).post_callback([&, index] {
      loop.post_callback([&, index] {
        EXPECT_EQ(received_count++, index);
        queue.notify_all();
      });
    });
    // Both loops sleep between batches, so a lost wakeup would hang.
    while (index % 10 == 9 && received_count <= index) co_await queue.wait_for_notification(loop);
  }
}
TEST_P(EventLoopContract, PostsInOrderBetweenLoops) { run_scenario(check_posting); }

Task<int> run_child(EventLoop& loop, int value, Duration delay) {
  co_await loop.sleep_for(delay);
  co_await loop.run_blocking(BlockingPool::kRead, [value] {
    if (value < 0) throw std::runtime_error(std::to_string(value));
  });
  co_return value;
}

Task<> check_task_group(Runtime& runtime) {
  EventLoop& loop = runtime.get_loop(0);
  std::array<int, 3> results{};
  TaskGroup group(loop);
  group.start_task(run_child(loop, -1, 0ms), results[0]);
  while (!group.has_failed()) co_await loop.yield_thread();
  group.start_task(run_child(loop, -2, 0ms), results[1]);
  group.start_task(run_child(loop, 3, 10ms), results[2]);
  std::string message;
  try {
    co_await group.wait_for_tasks();
  } catch (const std::runtime_error& error) {
    message = error.what();
  }
  EXPECT_EQ(message, "-1");
  group.start_task(run_child(loop, 1, 0ms), results[0]);
  co_await group.wait_for_tasks();
  EXPECT_THAT(results, ElementsAre(1, 0, 3));
}
TEST_P(EventLoopContract, RethrowsFirstErrorAfterAllTasksEnd) { run_scenario(check_task_group); }

Task<> sleep_forever(EventLoop& loop, int id, std::vector<int>& destroyed_ids) {
  const absl::Cleanup record_destruction = [&] { destroyed_ids.push_back(id); };
  co_await loop.sleep_for(Duration::max());
}

Task<> wait_for_sleeping_child(EventLoop& loop, int id, std::vector<int>& destroyed_ids) {
  TaskGroup group(loop);
  group.start_task(sleep_forever(loop, id, destroyed_ids));
  co_await group.wait_for_tasks();
}

TEST_P(EventLoopContract, DestroysSpawnedTasksNewestFirst) {
  std::vector<int> destroyed_ids;
  run_scenario([&](Runtime& runtime) {
    EventLoop& loop = runtime.get_loop(0);
    loop.spawn_task(sleep_forever(loop, 1, destroyed_ids));
    loop.spawn_task(wait_for_sleeping_child(loop, 2, destroyed_ids));
    return loop.sleep_for(1ms);
  });
  EXPECT_THAT(destroyed_ids, ElementsAre(2, 1));
}

struct ReadingObserver : StreamObserver {
  void handle_readable() override {
    std::array<char, 100> buffer;
    for (result = stream->read_bytes(buffer); result.byte_count > 0;
         result = stream->read_bytes(buffer)) {
      received.append(buffer.data(), result.byte_count);
    }
  }
  void handle_writable() override {}

  std::unique_ptr<Stream> stream;
  IoResult result;
  std::string received;
};

Task<> check_close_after_data(Runtime& runtime) {
  EventLoop& loop = runtime.get_loop(0);
  ReadingObserver server;
  ReadingObserver client;
  std::unique_ptr<Listener> listener;
  const std::string address = listen_on_free_port([&](const std::string& candidate) {
    listener = loop.get_network().create_listener(candidate, [&](std::unique_ptr<Stream> stream) {
      server.stream = std::move(stream);
      server.stream->attach_to_loop(loop, server);
    });
  });
  loop.get_network().connect_stream(address, 30s, [&](std::unique_ptr<Stream> stream, auto) {
    client.stream = std::move(stream);
    client.stream->attach_to_loop(loop, client);
  });
  while (!server.stream || !client.stream) co_await loop.sleep_for(1ms);
  co_await loop.sleep_for(1ms);
  // The data and the close reach the server in one event.
  client.stream->write_bytes("data");
  client.stream.reset();
  while (!server.result.is_closed) co_await loop.sleep_for(1ms);
  EXPECT_EQ(server.received, "data");
}
TEST_P(EventLoopContract, ReportsCloseThatFollowsData) { run_scenario(check_close_after_data); }

Task<> set_flag(bool& flag) {
  flag = true;
  co_return;
}

TEST(ProcessRuntime, RunsShutdownTaskAfterSignal) {
  const auto runtime = create_process_runtime({});
  bool has_shut_down = false;
  runtime->set_shutdown_handler([&](ShutdownMode) { return set_flag(has_shut_down); });
  runtime->get_loop(0).post_callback([] { std::raise(SIGTERM); });
  runtime->run_loops();
  EXPECT_TRUE(has_shut_down);
}

TEST(ProcessRuntime, RejectsMalformedListenAddress) {
  const auto runtime = create_process_runtime({});
  for (const char* address : {"127.0.0.1", "127.0.0.1:70000", "127.0.0.1:x"}) {
    EXPECT_THAT([&] { runtime->get_loop(0).get_network().create_listener(address, nullptr); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("host:port")));
  }
}

}  // namespace
}  // namespace tessera
