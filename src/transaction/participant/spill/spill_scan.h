#pragma once

#include <vector>

#include "transaction/participant/commit/shard_participant.h"

namespace tessera {

// A row with a longer key stays in memory. Keys are repeated in log entries, and bound the ranges
// in the shard's saved state.
inline constexpr size_t kMaxSpilledKeySize = size_t{16} << 10;

struct SpillScan {
  // In key order, with their undone changes.
  std::vector<proto::SpilledRow> rows;
  // The end of the part of the range that has been read.
  std::string end_key;
};

// Reads the start of `range`, which is bounded or a single key. The result is meaningless if the
// spill has been dropped by then.
Task<SpillScan> scan_spill(ShardParticipant& primary, SpillId id, RelationId relation_id,
                           const KeyRange& range, size_t max_row_count);
// The same for the pending versions of a spill that has not committed.
Task<SpillScan> scan_pending_rows(ShardParticipant& primary, SpillId id, RelationId relation_id,
                                  const KeyRange& range, size_t max_row_count);

}  // namespace tessera
