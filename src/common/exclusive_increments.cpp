#include "common/exclusive_increments.h"

#include <vector>

#include "common/metrics.h"

namespace tessera {

prometheus::Counter& get_exclusive_increment_counter(ExclusiveReason reason) {
  static const std::vector<prometheus::Counter*> counters = [] {
    std::vector<prometheus::Counter*> result;
    for (const char* label :
         {"interactive", "isolation_level", "savepoint", "order_dependence", "statement_form",
          "value", "memory", "definition_change", "changed_row"}) {
      result.push_back(&get_counter("exclusive_increments_total",
                                    "Increments that took the exclusive row lock.",
                                    {{"reason", label}}));
    }
    return result;
  }();
  return *counters[static_cast<size_t>(reason)];
}

}  // namespace tessera
