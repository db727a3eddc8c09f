#pragma once

#include "coordinator/loop_context.h"

namespace tessera {

struct SessionContext;

// Samples `table` and updates the StatisticsCache. It runs outside any transaction, takes no lock,
// and never throws. Returns false if no worker has answered. `replans` is as in finish_sample.
Task<bool> update_statistics(LoopContext& loop, DescriptorPtr table, bool replans);

// ANALYZE: makes every live coordinator update its statistics.
Task<> analyze_table(SessionContext& session, DescriptorPtr table);

void register_analyze_handler(LoopContext& loop);

}  // namespace tessera
