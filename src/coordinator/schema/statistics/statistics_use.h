#pragma once

#include <atomic>
#include <memory>

#include "catalog/relation_descriptor.h"
#include "runtime/event_loop.h"

namespace tessera {

// What the plans that use a table's statistics check before each execution.
struct StatisticsState {
  // Changes when they should be made again.
  std::atomic<uint64_t> version = 0;
  // From then on, the next one that runs starts another sample.
  std::atomic<TimePoint> expiry_time = TimePoint::min();
};

struct StatisticsUse {
  std::shared_ptr<const RelationDescriptor> table;
  std::shared_ptr<const StatisticsState> state;
  uint64_t version = 0;

  [[nodiscard]] bool is_outdated() const { return state->version != version; }
  [[nodiscard]] bool is_current(TimePoint now) const {
    return !is_outdated() && now < state->expiry_time.load();
  }
};

}  // namespace tessera
