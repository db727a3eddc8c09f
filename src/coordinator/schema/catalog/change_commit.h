#pragma once

#include <vector>

#include "coordinator/state/loop_context.h"

namespace tessera {

// The catalog entries that a transaction changes, and that other sessions can have cached.
struct ChangedKeys {
  [[nodiscard]] bool is_empty() const { return keys.empty() && !has_all_keys; }

  std::vector<CatalogKey> keys{};
  bool has_all_keys = false;
};

// Commits `transaction`, and ends it also when it throws. The keys first enter the change log, and
// then the quorum's catalog timestamp reaches their position. So each round that follows the commit
// invalidates the caches that lack the keys, even if this coordinator fails.
Task<> commit_catalog_change(LoopContext& loop, DistributedTransaction& transaction,
                             ChangedKeys changed_keys);

// The same, but `changed_keys` can be empty.
inline Task<> commit_with_changes(LoopContext& loop, DistributedTransaction& transaction,
                                  ChangedKeys changed_keys) {
  return changed_keys.is_empty()
             ? transaction.commit_transaction()
             : commit_catalog_change(loop, transaction, std::move(changed_keys));
}

}  // namespace tessera
