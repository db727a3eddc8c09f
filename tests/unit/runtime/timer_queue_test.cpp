#include "runtime/timer_queue.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <utility>
#include <vector>

namespace tessera {
namespace {

TEST(TimerQueue, MatchesOrderedSetModel) {
  std::mt19937_64 random(1);
  TimerQueue queue;
  std::set<std::pair<TimePoint, size_t>> model;
  std::vector<std::pair<TimePoint, TimerId>> timers;
  size_t fired_index = 0;
  for (int step = 0; step < 50'000; ++step) {
    const uint64_t choice = random() % 10;
    if (choice < 5 || model.empty()) {
      const TimePoint deadline(Duration(random() % 100));
      const size_t index = timers.size();
      timers.emplace_back(deadline, queue.add_timer(deadline, [&, index] { fired_index = index; }));
      model.emplace(deadline, index);
    } else if (choice < 8) {
      // The timer may have ended already, and its slot may have been reused.
      const size_t index = random() % timers.size();
      queue.cancel_timer(timers[index].second);
      model.erase({timers[index].first, index});
    } else {
      ASSERT_EQ(queue.get_next_deadline(), model.begin()->first);
      queue.take_next_callback()();
      ASSERT_EQ(fired_index, model.extract(model.begin()).value().second);
    }
  }
}

}  // namespace
}  // namespace tessera
