#include "coordinator/commands/ddl/table_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/rewrite_replay.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/index_upgrade.h"
#include "coordinator/schema/catalog/lost_invalidations.h"
#include "coordinator/state/session_identity.h"
#include "transaction/lock_revocation.h"
#include "transaction/peer_groups.h"

namespace tessera {
namespace {

constexpr Duration kRepairRetryInterval = 500ms;
constexpr int kMaxReplayFailureCount = 20;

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

// In the order in which they are tried.
enum class RepairMethod : uint8_t {
  // Repeats the lost rewrites, and then continues like kRewrite.
  kReplay,
  // Builds all indexes again, and removes the values of columns that the catalog has lost, which a
  // later ADD COLUMN would reveal.
  kRewrite,
  // Only marks the indexes as outdated.
  kMarkIndexes,
};

Task<> repair_locked_table(SessionContext& session, DescriptorPtr table, RepairMethod method) {
  RewriteReplay replay(session, *table);
  if (method == RepairMethod::kReplay) co_await replay.find_steps();
  for (const StoredRelation& relation : list_stored_relations(session.loop, replay.get_table())) {
    const size_t empty_count =
        co_await force_relation_version(session, relation.version, relation.shard_ids);
    if (relation.version.relation_id == replay.get_table().id &&
        empty_count > replay.count_lagging_shards()) {
      spdlog::warn(R"(table "{}" has no rows on {} shards, because a replacement of its storage )"
                   "was lost there or in the catalog",
                   table->name, empty_count - replay.count_lagging_shards());
    }
  }
  if (replay.get_table().id != table->id)
    table = co_await session.catalog.replace_entry(*table, replay.get_table());
  co_await replay.copy_rows();
  if (method != RepairMethod::kMarkIndexes) {
    co_await rewrite_table(session, table, *table, "repairing");
    co_return;
  }
  RelationDescriptor changed = *table;
  for (IndexDescriptor& index : changed.indexes) index.has_outdated_entries = true;
  co_await store_table_version(session, table, std::move(changed));
}

Task<> repair_table(SessionContext& session, CatalogKey key, RepairMethod method) {
  const DescriptorPtr table = co_await session.catalog.lock_entry(std::move(key));
  if (!table || co_await matches_shards(session.loop, *table)) co_return;
  spdlog::warn(R"(repairing table "{}", of which an abandonment has lost a schema change)",
               table->name);
  session.transaction.update_timestamps();
  co_await run_as_owner(session, table->oid, repair_locked_table(session, table, method));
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

// Returns false if it must be called again, as while a shard is unavailable. `failure_count` counts
// the replays that have failed although all shards had just answered.
Task<bool> try_repair_table(LoopContext& loop, DescriptorPtr table, int& failure_count) {
  const auto run_transaction = [&](std::function<Task<>(SessionContext&)> work) {
    return try_in_new_session(loop, table->database_oid, std::move(work));
  };
  bool is_consistent = false;
  if (co_await run_transaction(
          [&](SessionContext& session) { return check_table(session, table, is_consistent); })) {
    co_return false;
  }
  if (is_consistent) co_return true;
  using enum RepairMethod;
  for (const RepairMethod method : std::array{kReplay, kRewrite, kMarkIndexes}) {
    const std::unique_ptr<SqlError> error = co_await run_transaction([&](SessionContext& session) {
      return repair_table(session, get_oid_key(*table), method);
    });
    if (!error) {
      if (method == kMarkIndexes)
        loop.event_loop.spawn_task(upgrade_indexes(loop, table->database_oid));
      co_return true;
    }
    spdlog::warn(R"(could not repair table "{}": {})", table->name, error->message);
    // A definition that names a lost version of a type gives 40001 in every replay.
    if (is_repeatable_failure(*error) &&
        (method != kReplay || ++failure_count < kMaxReplayFailureCount)) {
      break;
    }
  }
  co_return false;
}

// Ends early if another abandonment starts another repair.
Task<> repair_tables(LoopContext& loop, uint64_t abandonment_version) {
  std::set<uint32_t> finished_oids;
  std::map<uint32_t, int> failure_counts;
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
      if (co_await try_repair_table(loop, entry, failure_counts[entry->oid])) {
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
