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

// Returns what the shards have if they agree with `table`. The table itself is first, and the last
// one is on all shards.
std::vector<StoredRelation> list_stored_relations(const LoopContext& loop,
                                                  const RelationDescriptor& table);

// Returns a descriptor for reading the rows that `relation` has on one shard, at any version.
RelationDescriptor select_relation_shard(RelationDescriptor relation, ShardId shard_id);

// Returns a descriptor for writing the rows of `table` without its secondary indexes, checks,
// foreign keys and triggers. It is an ordinary table even if `table` is a materialized view.
RelationDescriptor strip_table(RelationDescriptor table);

// Whether all of `shard_ids` have `relation`. Version 0 means that it does not exist. Uses a
// transaction of its own, and throws 55P03 if a shard has locked the relation for a second.
Task<bool> has_relation_version(LoopContext& loop, RelationVersion relation,
                                std::span<const ShardId> shard_ids);

// Returns the highest revocation count that any shard has for `oid`, and at least `catalog_count`.
// Throws like that function.
Task<uint32_t> find_max_revocation_count(LoopContext& loop, uint32_t oid, uint32_t catalog_count);

// Returns once no abandonment can lose a commit that `relation.shard_ids` have now. Throws 55P03 if
// a replica stays behind for a second, and kStalePlan if a shard lacks `relation.version`.
Task<> wait_for_replicas(LoopContext& loop, const StoredRelation& relation);

// Returns those of `shard_ids` on which the relation does not exist. Throws like that function.
Task<std::vector<ShardId>> list_shards_without_relation(LoopContext& loop, RelationId relation_id,
                                                        std::span<const ShardId> shard_ids);

// Gives the relation that version on all of `shard_ids` in the session's transaction, whatever
// they have. Returns the number of shards on which it creates the relation, without rows. The
// caller excludes other changes of the relation, and has not locked it on the shards.
Task<size_t> force_relation_version(SessionContext& session, RelationVersion relation,
                                    std::span<const ShardId> shard_ids);

}  // namespace tessera
