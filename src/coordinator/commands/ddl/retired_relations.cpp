#include "coordinator/commands/ddl/retired_relations.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <set>
#include <vector>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/rewrite_log.h"
#include "coordinator/commands/ddl/rewrite_manifest.h"

namespace tessera {
namespace {

constexpr Duration kRemovalRetryInterval = 2s;

Task<> drop_unused_relation(SessionContext& session, const RelationDescriptor& relation,
                            const DescriptorPtr& table) {
  if (table && table->id == relation.id) co_return;
  const std::vector<ShardId> shard_ids =
      list_relation_shards(relation, session.loop.cluster_view.get_shard_count());
  co_await force_relation_version(session, {relation.id, 0}, shard_ids);
  // They exist on the shards that have lost the rewrite.
  for (const RelationVersion& index : list_index_storage(relation))
    co_await force_relation_version(session, {index.relation_id, 0}, shard_ids);
}

// The table's definition is read after `record`, so it is the target or a successor of that, unless
// a repair has returned to the source. Sets `is_waiting` if a replica is behind, and does not wait
// for replicas if it is set.
Task<> remove_rewrite(SessionContext& session, const RewriteRecord& record, bool& is_waiting) {
  constexpr auto kSource = SessionCatalog::Source::kCatalog;
  DescriptorPtr table = co_await session.catalog.find_object(record.source.oid, kSource);
  // The partition can be detached, and its root dropped, between the two reads.
  while (table && table->is_partition()) {
    table = co_await session.catalog.find_object(table->get_root_oid(), kSource);
    if (!table) table = co_await session.catalog.find_object(record.source.oid, kSource);
  }
  // A dropped table needs no rows, even if an abandonment loses its DROP TABLE.
  if (table) {
    if (is_waiting) co_return;
    try {
      // Any shard can be the home shard of the rewrite, and these include all of them.
      for (const StoredRelation& relation : list_stored_relations(session.loop, *table))
        co_await wait_for_replicas(session.loop, relation);
    } catch (const SqlError& error) {
      is_waiting = error.sqlstate == SqlState::kLockNotAvailable;
      throw;
    }
  }
  if (!co_await lock_rewrite(session, record)) co_return;
  co_await drop_unused_relation(session, record.source, table);
  if (record.manifest_id != 0) {
    const RelationDescriptor manifest = describe_manifest(record);
    co_await drop_unused_relation(session, manifest, table);
  }
  if (table && table->id != record.source.id && record.has_retired_source) {
    co_await archive_rewrite(session, record);
  } else {
    co_await delete_rewrite(session, record);
  }
}

// The archive is read first, so a table that the catalog then lacks has been dropped.
Task<> prune_archive(SessionContext& session) {
  std::set<uint32_t> oids = co_await list_archived_table_oids(session);
  std::vector<DescriptorPtr> entries;
  if (oids.empty() || !co_await try_list_all_entries(session.loop, entries)) co_return;
  for (const DescriptorPtr& entry : entries) oids.erase(entry->oid);
  for (const uint32_t oid : oids) co_await delete_archived_rewrites(session, oid);
}

Task<> read_rewrites(SessionContext& session, std::vector<RewriteRecord>& records) {
  records = co_await list_catalog_rewrites(session);
}

Task<> remove_retired_relations(LoopContext& loop) {
  while (const uint64_t request_count = loop.recovery_state.removal_request_count) {
    std::vector<RewriteRecord> records;
    bool is_finished = !co_await try_in_new_session(
        loop, /*database_oid=*/0,
        [&](SessionContext& session) { return read_rewrites(session, records); });
    // A replica that is behind delays the other records too.
    bool is_waiting = false;
    for (const RewriteRecord& record : records) {
      const std::unique_ptr<SqlError> error = co_await try_in_new_session(
          loop, record.source.database_oid,
          [&](SessionContext& session) { return remove_rewrite(session, record, is_waiting); });
      if (!error) continue;
      spdlog::debug(R"(keeping the former rows of table "{}": {})", record.source.name,
                    error->message);
      is_finished = false;
    }
    if (is_finished) {
      // After a failure, the next rewrite repeats this.
      if (!records.empty()) co_await try_in_new_session(loop, /*database_oid=*/0, prune_archive);
      loop.recovery_state.removal_request_count -= request_count;
    } else {
      co_await loop.event_loop.sleep_for(kRemovalRetryInterval);
    }
  }
}

}  // namespace

void start_retired_relation_removal(LoopContext& loop) {
  if (++loop.recovery_state.removal_request_count == 1)
    loop.event_loop.spawn_task(remove_retired_relations(loop));
}

}  // namespace tessera
