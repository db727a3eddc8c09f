#include "simulation/runtime/simulator.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace tessera {
namespace {

using ::testing::ElementsAre;

Task<> record_ticks(EventLoop& loop, std::vector<std::string>& events) {
  const absl::Cleanup record_destruction = [&] { events.emplace_back("task destroyed"); };
  while (true) {
    co_await loop.sleep_for(1s);
    events.emplace_back("tick");
  }
}

struct TickingRole {
  TickingRole(Runtime& runtime, std::vector<std::string>& events) : events(events) {
    runtime.get_loop(0).spawn_task(record_ticks(runtime.get_loop(0), events));
  }
  ~TickingRole() { events.emplace_back("role destroyed"); }

  std::vector<std::string>& events;
};

TEST(Simulator, PausesCrashesAndRestartsRole) {
  std::vector<std::string> events;
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("node");
  process.add_crash_handler([&](const CrashOptions& options) {
    events.emplace_back(options.is_power_loss ? "power loss" : "crash");
  });
  process.start_role(
      [&](Runtime& runtime) { return std::make_unique<TickingRole>(runtime, events); });
  process.pause_process();
  simulator.run_for(10s);
  EXPECT_THAT(events, ElementsAre());
  process.resume_process();
  simulator.run_for(1ms);
  process.crash_process({.is_power_loss = true});
  simulator.run_for(10s);
  process.restart_process();
  simulator.run_for(1500ms);
  EXPECT_THAT(events,
              ElementsAre("tick", "task destroyed", "role destroyed", "power loss", "tick"));
}

TEST(Simulator, SuppressesOutputAfterTermination) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("node");
  EventLoop& loop = process.get_loop(0);
  const auto file = process.get_file_system().open_file("file");
  loop.post_callback([&] {
    loop.defer_callback([] { ADD_FAILURE() << "a deferred callback ran after termination"; });
    process.terminate_process("sync failed");
    file->write_at(0, "data");
  });
  simulator.run_for(1s);
  EXPECT_FALSE(process.is_running());
  EXPECT_EQ(process.get_termination_reason(), "sync failed");
  EXPECT_EQ(file->get_size(), 0);
}

TEST(Simulator, ShiftsOnlyTheWallClock) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("node");
  const EventLoop& loop = process.get_loop(0);
  const TimePoint time = loop.get_time();
  const uint64_t wall_time = loop.get_wall_time();
  process.shift_wall_clock(-3s);
  simulator.run_for(1s);
  EXPECT_EQ(loop.get_time() - time, 1s);
  EXPECT_EQ(wall_time - loop.get_wall_time(), 2'000'000'000);
  EXPECT_NE(simulator.add_process("other").get_loop(0).get_time(), loop.get_time());
}

}  // namespace
}  // namespace tessera
