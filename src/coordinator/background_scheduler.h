#pragma once

#include "coordinator/state/id_block_client.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

// Never returns. Starts this coordinator's share of row expiry and of the subscriptions.
Task<> schedule_background_work(LoopContext& loop, const IdBlockClient& id_blocks);

}  // namespace tessera
