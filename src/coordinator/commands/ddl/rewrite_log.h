#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/commands/ddl/table_storage.h"

// A rewrite moves all rows of a table to a new relation, so a shard that loses its commit in an
// abandonment would lose rows of any age. Each rewrite therefore keeps its source, and records on
// several shards how to repeat it, until all replicas have the commit. A shard that has the record
// has the commit.
namespace tessera {

struct RewriteRecord {
  // Whether a row can be on different shards in `source` and `target`.
  [[nodiscard]] bool changes_shards() const;

  RelationDescriptor source;
  RelationDescriptor target;
  ColumnValues new_values;
  // The session's settings on which the conversions can depend.
  std::map<std::string, std::string> settings{};
  // False for a rewrite of release 0.5.
  bool has_retired_source = true;
};

// Ends a rewrite in the session's transaction. Stores `record` with the session's settings, drops
// the indexes of its source and gives the source kRetiredRelationVersion. Only drops the source if
// the table is temporary or new, or is redistributed without `has_rows`.
Task<> retire_rewritten_relation(SessionContext& session, RewriteRecord record, bool has_rows);

// Returns the rewrites of `table` that any shard has recorded, in any order.
Task<std::vector<RewriteRecord>> list_table_rewrites(SessionContext& session,
                                                     const RelationDescriptor& table);
// Returns the rewrites of all tables that the catalog's shard has recorded.
Task<std::vector<RewriteRecord>> list_catalog_rewrites(SessionContext& session);
// Returns the sources of the rewrites that the catalog's shard has lost. Stores them in
// `loop.recovery_state`, together with the targets that is_awaiting_replay has yet to probe. Throws
// 40001 if only unavailable shards can have their records.
Task<std::set<RelationId>> list_lost_source_ids(LoopContext& loop, SessionTransaction& transaction);
// Whether the repair can discard or undo writes to `table`: it is such a source, or some shards
// lack it and the replay can write to the others. Throws 40001 if that is unknown.
Task<bool> is_awaiting_replay(LoopContext& loop, SessionTransaction& transaction,
                              const RelationDescriptor& table);

// Does nothing if the catalog's shard has `record`.
Task<> add_rewrite_to_catalog(SessionContext& session, const RewriteRecord& record);
// Waits for another transaction that deletes `record`. Returns whether the catalog's shard has it.
Task<bool> lock_rewrite(SessionContext& session, const RewriteRecord& record);
Task<> delete_rewrite(SessionContext& session, const RewriteRecord& record);

// Returns shard 0 and the first few shards of `table`, on which its DDL commits anyway.
std::set<ShardId> list_record_shards(const LoopContext& loop, const RelationDescriptor& table);

}  // namespace tessera
