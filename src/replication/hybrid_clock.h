#pragma once

#include <algorithm>

#include "common/ids.h"

namespace tessera {

// The logical clock of one worker event loop. Only the timestamps that it observes keep it near the
// wall time of the timestamp quorum.
class HybridClock {
 public:
  // Returns a timestamp above every earlier result and every observed timestamp.
  Timestamp generate_timestamp() { return ++latest_; }
  void observe_timestamp(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }
  // Returns the highest of those.
  [[nodiscard]] Timestamp get_timestamp() const { return latest_; }

 private:
  Timestamp latest_ = 0;
};

}  // namespace tessera
