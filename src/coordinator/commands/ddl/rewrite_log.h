#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/commands/ddl/table_storage.h"

// A rewrite moves all rows of a table to a new relation, so a shard that loses its commit in an
// abandonment would lose rows of any age. Each rewrite therefore keeps its source, and records on
// several shards how to repeat it, until all replicas have the commit. A shard that has the record
// has the commit. The record then moves to an archive, because a shard can still return to an older
// copy of its disk, which has the source.
namespace tessera {

struct RewriteRecord {
  // Whether `source` and `target` belong to different tables: see transferred_rows.h.
  [[nodiscard]] bool is_transfer() const { return source.oid != target.oid; }
  // Whether a row can be on different shards in `source` and `target`.
  [[nodiscard]] bool changes_shards() const;
  // Whether neither relation has a primary key, so that rows keep their generated keys. Releases up
  // to 0.6 gave them new ones, but wrote no manifests.
  [[nodiscard]] bool keeps_row_keys() const {
    return source.primary_key.empty() && target.primary_key.empty();
  }
  // Whether the source can be from release 0.1, which generated equal keys on different shards.
  [[nodiscard]] bool has_ambiguous_keys() const {
    return source.primary_key.empty() && source.is_hash_distributed() && !source.origin.is_rewrite;
  }

  RelationDescriptor source;
  RelationDescriptor target;
  ColumnValues new_values;
  // The session's settings on which the conversions can depend.
  std::map<std::string, std::string> settings{};
  // False for a rewrite of release 0.5.
  bool has_retired_source = true;
  // 0 if it has none: see rewrite_manifest.h.
  RelationId manifest_id = 0;
  // The types and routines that the conversions have used, which can change afterwards.
  SessionCatalog::EntryMap entries{};
  // now(). Releases up to 0.6 recorded neither this nor `entries`.
  std::optional<int64_t> transaction_timestamp{};
};

// False if `source` is temporary or new, so that no earlier commit has written its rows.
bool needs_rewrite_record(const SessionContext& session, const RelationDescriptor& source);

// Ends a rewrite in the session's transaction. Stores `record` with the session's settings, drops
// the indexes of its source and gives the source kRetiredRelationVersion. Only drops the source and
// the manifest if the table needs no record, or is redistributed without `has_rows`.
Task<> retire_rewritten_relation(SessionContext& session, RewriteRecord record, bool has_rows);
// Only stores `record`, which is a transfer.
Task<> add_transfer_record(SessionContext& session, const RewriteRecord& record);

// Returns the rewrites of `table` that any shard has recorded, in any order.
Task<std::vector<RewriteRecord>> list_table_rewrites(SessionContext& session,
                                                     const RelationDescriptor& table);
// Returns the rewrites of all tables that the catalog's shard has recorded and not archived.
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
Task<> archive_rewrite(SessionContext& session, const RewriteRecord& record);
// Also deletes it from the archive.
Task<> delete_rewrite(SessionContext& session, const RewriteRecord& record);
// Returns the OIDs of the tables that have rewrites in the archive of the catalog's shard.
Task<std::set<uint32_t>> list_archived_table_oids(SessionContext& session);
// Deletes the rewrites of a dropped table that the catalog's shard has archived.
Task<> delete_archived_rewrites(SessionContext& session, uint32_t table_oid);

// Returns shard 0 and the first few shards of `table`, on which its DDL commits anyway.
std::set<ShardId> list_record_shards(const LoopContext& loop, const RelationDescriptor& table);

}  // namespace tessera
