#pragma once

#include <vector>

#include "transaction/participant/access/request_context.h"

namespace tessera {

// Another open transaction's lock of a row that is in its spill.
struct SpilledLock {
  // False if the owner has ended or rolled back since the lookup.
  [[nodiscard]] bool is_held() const {
    return !owner->commit.has_ended() && owner->spill->rollback_count == rollback_count;
  }

  ShardTransactionPointer owner;
  LockModes modes = 0;
  bool has_write = false;
  uint32_t rollback_count = 0;
  bool is_speculative_lock = false;
  bool is_explicit_lock = false;
};

// Call it before using a row's entry in the lock table, unless the shard has no spills. It loads
// the transaction's own spilled lock and writes into that entry, and merges a committed write into
// the store. Until the next suspension, no spill has a lock of the row that is neither in the
// result nor in the entry.
Task<std::vector<SpilledLock>> load_spilled_row(RequestContext& context,
                                                const RequestTarget& target, RowIdView row_id);

}  // namespace tessera
