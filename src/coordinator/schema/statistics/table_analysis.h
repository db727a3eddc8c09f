#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

struct SessionContext;

// Samples `table` and updates the StatisticsCache. It runs outside any transaction, takes no lock,
// and never throws. Returns false if no worker has answered. With `is_for_analyze`, the sample has
// no timeout, and any result outdates the plans.
Task<bool> update_statistics(LoopContext& loop, DescriptorPtr table, bool is_for_analyze);

// ANALYZE: makes every live coordinator update its statistics.
Task<> analyze_table(SessionContext& session, DescriptorPtr table);

void register_analyze_handler(LoopContext& loop);

}  // namespace tessera
