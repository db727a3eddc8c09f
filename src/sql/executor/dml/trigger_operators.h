#pragma once

#include "sql/executor/operator.h"

namespace tessera {

OperatorPtr create_trigger_operator(const PlanNode& node, OperatorPtr input,
                                    ExecutionContext& context);

// Runs the BEFORE ROW or INSTEAD OF triggers for `event` on the change row `row`. Returns false if
// one of them skips the row. The operator of the kStatement stage for `triggers` has started.
Task<bool> fire_row_triggers(const TriggerSet& triggers, TriggerType event, std::span<Value> row,
                             ExecutionContext& context);

// Whether the BEFORE UPDATE triggers can change the column. That operator has started here too.
bool can_triggers_change_column(const TriggerSet& triggers, uint32_t column_index,
                                ExecutionContext& context);

}  // namespace tessera
