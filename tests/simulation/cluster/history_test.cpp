#include "simulation/cluster/history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tessera {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(History, FindsOppositeOrdersOfTwoWrites) {
  const History history{.appends = {{.keys = {0, 1}}, {.keys = {0, 1}}}};
  EXPECT_THAT(check_history(history, {{0, {0, 1}}, {1, {0, 1}}}, {}), IsEmpty());
  EXPECT_THAT(check_history(history, {{0, {0, 1}}, {1, {1, 0}}}, {}),
              Contains(HasSubstr("write-write cycle")));
}

// Element 1 follows element 0 in list 1, which the read does not include.
TEST(History, FindsAReadThatMissesAnIndirectDependency) {
  History history{.appends = {{.keys = {0, 1}}, {.keys = {1, 2}}}};
  const Lists final_lists = {{0, {0}}, {1, {0, 1}}, {2, {1}}};
  history.reads = {{.lists = {{0, {0}}, {2, {}}}}};
  EXPECT_THAT(check_history(history, final_lists, {}), IsEmpty());
  history.reads = {{.lists = {{0, {}}, {2, {1}}}}};
  EXPECT_THAT(check_history(history, final_lists, {}), Contains(HasSubstr("on which it depends")));
}

TEST(History, FindsAVerdictThatExpiresBeforeTheRetentionPeriod) {
  History history{.decision_retention = 200ms, .appends = {{.keys = {0}, .start_time = 1000ms}}};
  const Lists final_lists = {{0, {0}}};
  history.verdicts = {{.end_time = 1200ms}, {.end_time = 1100ms, .max_clock_error = 50ms}};
  EXPECT_THAT(check_history(history, final_lists, {}), IsEmpty());
  history.verdicts = {{.end_time = 1199ms}};
  EXPECT_THAT(check_history(history, final_lists, {}), Contains(HasSubstr("expired within")));
}

TEST(History, FindsAFinalVerdictThatIsWithdrawn) {
  History history{.appends = {{.keys = {0}}}};
  const Lists final_lists = {{0, {}}};
  history.verdicts = {{.start_time = 1ms, .end_time = 3ms, .status = "aborted"},
                      {.start_time = 2ms, .end_time = 5ms, .status = "in progress"}};
  EXPECT_THAT(check_history(history, final_lists, {}), IsEmpty());
  history.verdicts[1].start_time = 4ms;
  EXPECT_THAT(check_history(history, final_lists, {}),
              Contains(HasSubstr("after a final verdict")));
}

}  // namespace
}  // namespace tessera
