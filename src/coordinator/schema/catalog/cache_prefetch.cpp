#include "coordinator/schema/catalog/cache_prefetch.h"

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/retired_relations.h"
#include "coordinator/commands/indexes/index_upgrade.h"
#include "coordinator/commands/indexes/index_verification.h"
#include "coordinator/state/session_context.h"
#include "pgwire/null_client.h"
#include "transaction/time_slice.h"

namespace tessera {
namespace {

constexpr Duration kMinPrefetchInterval = 500ms;
constexpr Duration kMaxPrefetchInterval = 60s;
// During continuous DDL, prefetching takes at most 1 / kIntervalFactor of the time.
constexpr int kIntervalFactor = 25;

Task<std::vector<Row>> read_catalog_rows(SessionContext& session, uint32_t database_oid) {
  return session.transaction.read_rows_separately(session.loop.catalog_plans.select_objects,
                                                  {Value::from_integer(database_oid)});
}

// Also starts upgrade_indexes if necessary, unless all outdated indexes are in `upgraded_ids`.
Task<> prefetch_database(SessionContext& session, uint32_t database_oid, uint64_t generation,
                         std::set<RelationId>& upgraded_ids) {
  const TimePoint read_time = session.get_time();
  const std::vector<Row> rows = co_await read_catalog_rows(session, database_oid);
  TimeSlice time_slice(session.loop.event_loop);
  bool has_started_upgrade = false;
  for (const Row& row : rows) {
    co_await time_slice.yield_if_expired();
    const auto entry =
        std::make_shared<RelationDescriptor>(decode_relation_descriptor(row[0].get_string()));
    if (entry->kind != RelationKind::kTable ||
        entry->persistence == RelationPersistence::kTemporary) {
      continue;
    }
    for (const IndexDescriptor& index : entry->indexes) {
      if (index.has_outdated_entries && needs_index_upgrade(*entry) &&
          upgraded_ids.insert(index.id).second && !std::exchange(has_started_upgrade, true))
        session.loop.event_loop.spawn_task(upgrade_indexes(session.loop, database_oid));
    }
    if (!list_unverified_indexes(*entry, session.loop.cluster_view.get_map().lost_id_block).empty())
      start_index_verification(session.loop);
    session.loop.descriptor_cache.export_entry(get_oid_key(*entry), {entry, read_time}, generation);
  }
  // The default search_path starts with this schema.
  CatalogKey user_schema_key{.database_oid = database_oid, .name = session.loop.options.user};
  co_await session.catalog.find_entry(std::move(user_schema_key), CatalogStore::Source::kCatalog);
}

// Returns false if the catalog could not be read.
Task<bool> try_prefetch_databases(LoopContext& loop, uint64_t generation,
                                  std::set<RelationId>& upgraded_ids) {
  NullClient client;
  try {
    SessionContext session(loop, {}, client);
    // The catalog of an earlier release is upgraded here. A new one waits for its first statement.
    if (!co_await session.transaction.run_plan_separately(
            loop.catalog_plans.select_legacy_databases, {})) {
      if ((co_await read_catalog_rows(session, 0)).empty()) co_return true;
    }
    co_await start_retired_relation_removal(session);
    const std::vector<DescriptorPtr> databases = co_await session.catalog.list_entries(0);
    for (const DescriptorPtr& database : databases)
      co_await prefetch_database(session, database->oid, generation, upgraded_ids);
  } catch (const SqlError&) {
    co_return false;
  }
  co_return true;
}

}  // namespace

Task<> prefetch_descriptors(LoopContext& loop) {
  EventLoop& event_loop = loop.event_loop;
  uint64_t prefetched_generation = 0;
  std::set<RelationId> upgraded_ids;
  Duration interval = kMinPrefetchInterval;
  while (true) {
    co_await event_loop.sleep_for(std::exchange(interval, kMinPrefetchInterval));
    const uint64_t generation = loop.descriptor_cache.get_shared_generation();
    if (generation == prefetched_generation || !loop.cluster_view.has_map()) continue;
    const TimePoint start_time = event_loop.get_time();
    if (!co_await try_prefetch_databases(loop, generation, upgraded_ids)) continue;
    prefetched_generation = generation;
    interval = std::clamp(kIntervalFactor * (event_loop.get_time() - start_time),
                          kMinPrefetchInterval, kMaxPrefetchInterval);
  }
}

}  // namespace tessera
