#pragma once

#include "coordinator/state/session_context.h"

// An abandonment that loses a schema change can leave the shards with other revocation counts
// (transaction/lock_revocation.h) than the catalog has. They would then refuse every lock token.
namespace tessera {

// Gives all shards `catalog_count` for `oid` in the session's transaction. Returns the highest
// count that any of them had, up to which it makes the session's lock valid.
Task<uint32_t> reset_revocation_count(SessionContext& session, uint32_t oid,
                                      uint32_t catalog_count);
// Follows that. Revokes the locks of all other transactions, with counts up to `max_count`.
Task<DescriptorPtr> revoke_all_locks(SessionContext& session, uint32_t oid, DescriptorPtr entry,
                                     uint32_t max_count);

// Calls both in a new session if the shards disagree with the entry of `key`. Returns false if it
// must be called again.
Task<bool> try_reconcile_revocation_count(LoopContext& loop, CatalogKey key, uint32_t oid);

}  // namespace tessera
