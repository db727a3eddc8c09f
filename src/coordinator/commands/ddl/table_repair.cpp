#include "coordinator/commands/ddl/table_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/index_upgrade.h"
#include "coordinator/schema/catalog/lost_invalidations.h"
#include "transaction/lock_revocation.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr Duration kRepairRetryInterval = 500ms;

struct StoredRelation {
  RelationVersion version;
  std::vector<ShardId> shard_ids;
};

// The table itself is first.
std::vector<StoredRelation> list_stored_relations(const LoopContext& loop,
                                                  const RelationDescriptor& table) {
  const std::vector<ShardId> shard_ids =
      list_relation_shards(table, loop.cluster_view.get_shard_count());
  std::vector<StoredRelation> relations{{table.get_relation_version(), shard_ids}};
  for (const RelationVersion& index : list_index_storage(table))
    relations.push_back({index, shard_ids});
  relations.push_back({{make_revocation_relation_id(table.oid), table.lock_revocation_count},
                       list_all_shards(loop.cluster_view)});
  return relations;
}

Task<bool> matches_shards(LoopContext& loop, const RelationDescriptor& table) {
  for (const StoredRelation& relation : list_stored_relations(loop, table)) {
    if (!co_await has_relation_version(loop, relation.version, relation.shard_ids)) co_return false;
  }
  co_return true;
}

// A rewrite builds all indexes again, and removes the values of columns that the catalog has lost,
// which a later ADD COLUMN would reveal. Without `rewrites`, the indexes are marked as outdated.
Task<> repair_table(SessionContext& session, CatalogKey key, bool rewrites) {
  const DescriptorPtr table = co_await session.catalog.lock_entry(std::move(key));
  if (!table || co_await matches_shards(session.loop, *table)) co_return;
  spdlog::warn(R"(repairing table "{}", of which an abandonment has lost a schema change)",
               table->name);
  session.transaction.update_timestamps();
  for (const StoredRelation& relation : list_stored_relations(session.loop, *table)) {
    const size_t empty_count =
        co_await force_relation_version(session, relation.version, relation.shard_ids);
    if (empty_count > 0 && relation.version.relation_id == table->id) {
      spdlog::warn(R"(table "{}" has no rows on {} shards, because its creation, rewrite, )"
                   "truncation or removal was lost there or in the catalog",
                   table->name, empty_count);
    }
  }
  if (rewrites) {
    co_await rewrite_table(session, table, *table, "repairing");
    co_return;
  }
  RelationDescriptor changed = *table;
  for (IndexDescriptor& index : changed.indexes) index.has_outdated_entries = true;
  co_await store_table_version(session, table, std::move(changed));
}

Task<> list_catalog_entries(SessionContext& session, std::vector<DescriptorPtr>& entries) {
  for (const DescriptorPtr& database : co_await session.catalog.list_entries(0)) {
    std::ranges::copy(co_await session.catalog.list_entries(database->oid),
                      std::back_inserter(entries));
  }
}

Task<> check_table(SessionContext& session, DescriptorPtr table, bool& is_consistent) {
  is_consistent = co_await matches_shards(session.loop, *table);
}

bool is_repeatable_failure(const SqlError& error) {
  return error.sqlstate == SqlState::kSerializationFailure ||
         error.sqlstate == SqlState::kDeadlockDetected || error.sqlstate == SqlState::kStalePlan ||
         error.sqlstate == SqlState::kLockNotAvailable ||
         error.sqlstate == SqlState::kTransactionResolutionUnknown;
}

// Returns false if it must be called again, as while a shard is unavailable.
Task<bool> try_repair_table(LoopContext& loop, DescriptorPtr table) {
  const auto run_transaction = [&](std::function<Task<>(SessionContext&)> work) {
    return try_in_new_session(loop, table->database_oid, std::move(work));
  };
  bool is_consistent = false;
  if (co_await run_transaction(
          [&](SessionContext& session) { return check_table(session, table, is_consistent); })) {
    co_return false;
  }
  if (is_consistent) co_return true;
  const std::unique_ptr<SqlError> error = co_await run_transaction([&](SessionContext& session) {
    return repair_table(session, get_oid_key(*table), /*rewrites=*/true);
  });
  if (!error || is_repeatable_failure(*error)) co_return !error;
  spdlog::warn(R"(could not rewrite table "{}": {})", table->name, error->message);
  if (co_await run_transaction([&](SessionContext& session) {
        return repair_table(session, get_oid_key(*table), /*rewrites=*/false);
      })) {
    co_return false;
  }
  loop.event_loop.spawn_task(upgrade_indexes(loop, table->database_oid));
  co_return true;
}

// Ends early if another abandonment starts another repair.
Task<> repair_tables(LoopContext& loop, uint64_t abandonment_version) {
  std::set<uint32_t> finished_oids;
  for (bool is_finished = false; !is_finished;) {
    co_await loop.event_loop.sleep_for(kRepairRetryInterval);
    if (loop.cluster_view.get_map().abandonment_version != abandonment_version) co_return;
    std::vector<DescriptorPtr> entries;
    is_finished = !co_await try_in_new_session(
        loop, /*database_oid=*/0,
        [&](SessionContext& session) { return list_catalog_entries(session, entries); });
    for (const DescriptorPtr& entry : entries) {
      if (entry->kind != RelationKind::kTable ||
          entry->persistence == RelationPersistence::kTemporary ||
          finished_oids.contains(entry->oid)) {
        continue;
      }
      if (co_await try_repair_table(loop, entry)) {
        finished_oids.insert(entry->oid);
      } else {
        is_finished = false;
      }
    }
  }
}

}  // namespace

void repair_tables_after_abandonments(LoopContext& loop) {
  loop.cluster_view.add_listener([&loop, known_version = std::optional<uint64_t>()]() mutable {
    const uint64_t version = loop.cluster_view.get_map().abandonment_version;
    const std::optional<uint64_t> previous_version = std::exchange(known_version, version);
    if (version == previous_version.value_or(0)) return;
    // The cached definitions can be ones that the catalog has lost.
    if (previous_version) report_lost_invalidation(loop);
    loop.event_loop.spawn_task(repair_tables(loop, version));
  });
}

}  // namespace tessera
