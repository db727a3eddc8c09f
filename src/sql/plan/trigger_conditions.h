#pragma once

#include <algorithm>

#include "sql/plan/trigger_nodes.h"
#include "sql/plan/user_function.h"

namespace tessera {

// Whether a WHEN condition calls a stored function that must see only the statement's earlier rows.
inline bool has_volatile_condition(const TriggerSet& triggers) {
  return std::ranges::any_of(triggers.triggers, [](const BoundTrigger& trigger) {
    return (trigger.descriptor->type & kRowTrigger) != 0 && trigger.condition &&
           trigger.condition->volatility == Volatility::kVolatile &&
           find_user_call(*trigger.condition) != nullptr;
  });
}

}  // namespace tessera
