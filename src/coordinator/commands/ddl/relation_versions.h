#pragma once

#include <span>
#include <vector>

#include "coordinator/state/session_context.h"

// The versions of a relation differ between its shards only after an abandonment, which can lose a
// commit on some of them. Lists of shards are ascending.
namespace tessera {

struct StoredRelation {
  RelationVersion version;
  std::vector<ShardId> shard_ids;
};

// Returns what the shards have if they agree with `table`: its relation and those of its indexes.
std::vector<StoredRelation> list_stored_relations(const LoopContext& loop,
                                                  const RelationDescriptor& table);

// Whether all of `shard_ids` have `relation`. Version 0 means that it does not exist. Uses a
// transaction of its own, and throws 55P03 if a shard has locked the relation for a second.
Task<bool> has_relation_version(LoopContext& loop, RelationVersion relation,
                                std::span<const ShardId> shard_ids);

// Returns once no abandonment can lose a commit that `relation.shard_ids` have now. Throws 55P03 if
// a replica stays behind for a second, and kStalePlan if a shard lacks `relation.version`.
Task<> wait_for_replicas(LoopContext& loop, const StoredRelation& relation);

// Gives the relation that version on all of `shard_ids` in the session's transaction, whatever
// they have. The caller excludes other changes of the relation, and has not locked it on the
// shards.
Task<> force_relation_version(SessionContext& session, RelationVersion relation,
                              std::span<const ShardId> shard_ids);

}  // namespace tessera
