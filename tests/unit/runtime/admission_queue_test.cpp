#include "runtime/admission_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "common/sql_error.h"
#include "simulation/runtime/simulator.h"

namespace tessera {
namespace {

class AdmissionQueueTest : public testing::Test {
 protected:
  ~AdmissionQueueTest() override { simulator.crash_all_processes(); }

  Task<> run_request(size_t index) {
    try {
      if (!queue.try_admit()) co_await queue.wait_for_admission();
      admitted_indexes.push_back(index);
    } catch (const SqlError& error) {
      errors.push_back(error);
    }
  }
  void start_requests(size_t count) {
    for (size_t index = 0; index < count; ++index) loop.spawn_task(run_request(index));
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.add_process("node");
  EventLoop& loop = process.get_loop(0);
  AdmissionQueue queue{loop, "worker"};
  std::vector<size_t> admitted_indexes;
  std::vector<SqlError> errors;
};

TEST_F(AdmissionQueueTest, AdmitsABurstInOrderOverSeveralIterations) {
  start_requests(1000);
  EXPECT_EQ(admitted_indexes.size(), AdmissionQueue::kMaxCountPerIteration);
  simulator.run_for(100ms);
  std::vector<size_t> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(admitted_indexes, expected);
  EXPECT_TRUE(queue.try_admit());
}

TEST_F(AdmissionQueueTest, RefusesRequestsThatHaveWaitedForTheTimeout) {
  start_requests(1000);
  process.pause_process();
  simulator.run_for(2 * AdmissionQueue::kTimeout);
  process.resume_process();
  simulator.run_for(100ms);
  ASSERT_THAT(errors, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(admitted_indexes.size() + errors.size(), 1000);
  EXPECT_EQ(errors[0].sqlstate, SqlState::kSerializationFailure);
  EXPECT_THAT(errors[0].message, testing::HasSubstr("the worker is overloaded"));
  EXPECT_TRUE(queue.try_admit());
}

}  // namespace
}  // namespace tessera
