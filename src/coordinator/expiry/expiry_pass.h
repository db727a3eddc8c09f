#pragma once

#include "catalog/relation_descriptor.h"
#include "coordinator/state/id_block_client.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

// Deletes the rows of `table` that have expired, in a session of its owner. Returns the time that
// it has spent on the scan and on rows that cannot be deleted, which the next pass repeats.
Task<Duration> delete_expired_rows(LoopContext& loop, const IdBlockClient& id_blocks,
                                   DescriptorPtr table);

}  // namespace tessera
