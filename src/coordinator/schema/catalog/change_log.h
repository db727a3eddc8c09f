#pragma once

#include <optional>
#include <vector>

#include "coordinator/schema/catalog/invalidation.pb.h"
#include "coordinator/state/session_transaction.h"

// The rows on shard 0 that list the keys which transactions change in the catalog.
//
// One row has the newest bytes of the concatenated lists, and the position of their end. Positions
// are the values of the quorum's catalog timestamp. A further row repeats each list until its
// transaction is known to have ended. No row belongs to that transaction, so a reader never waits
// for its outcome. Each function runs a separate transaction.
namespace tessera {

struct ChangeLog {
  // Returns the keys of the changes after `position`, or all keys if the log has lost some of them.
  [[nodiscard]] proto::CatalogKeys list_keys_after(Timestamp position) const;

  Timestamp end_position = 0;
  std::string bytes;
  // These have no positions.
  std::vector<proto::CatalogChange> pending_changes;
};

// Sets the positions of `change`. If the log ends below `min_position`, it starts again there.
Task<> append_to_change_log(const CatalogPlans& plans, SessionTransaction& transaction,
                            proto::CatalogChange& change, Timestamp min_position);
Task<ChangeLog> read_change_log(const CatalogPlans& plans, SessionTransaction& transaction);
// Deletes the further row in the background. Every later read must see the outcome of `id`.
void start_pending_change_deletion(LoopContext& loop, TransactionId id);

}  // namespace tessera
