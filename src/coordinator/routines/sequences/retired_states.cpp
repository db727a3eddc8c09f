#include "coordinator/routines/sequences/retired_states.h"

#include <set>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"

namespace tessera {
namespace {

// Until then, a running statement that has the former definition finds the state retired, instead
// of inserting its row again.
constexpr Duration kRemovalDelay = 25s;

constexpr std::string_view kRemovalAction = "remove the states of dropped sequences";

Task<> read_retired_ids(SessionContext& session, std::vector<Row>& ids) {
  const auto& plans = session.loop.catalog_plans;
  ids = co_await session.transaction.read_rows_separately(plans.select_retired_sequences, {});
}

// Each row has its own transaction, so that concurrent removals cannot deadlock.
Task<> remove_retired_states(SessionContext& session, const std::vector<Row>& ids) {
  const auto& plans = session.loop.catalog_plans;
  for (const Row& id : ids)
    co_await session.transaction.run_plan_separately(plans.delete_sequence_state, id);
}

// `ids` were retired before the catalog is read. Removes the revived ones from it.
Task<> revive_states(SessionContext& session, std::vector<Row>& ids) {
  if (ids.empty() || session.loop.cluster_view.get_map().abandonment_version == 0) co_return;
  const std::set<int64_t> current_ids = co_await list_sequence_ids(session);
  const auto is_current = [&](const Row& id) { return current_ids.contains(id[0].get_integer()); };
  for (const Row& id : ids) {
    if (is_current(id))
      co_await session.transaction.run_plan_separately(session.loop.catalog_plans.revive_sequence,
                                                       id);
  }
  std::erase_if(ids, is_current);
}

Task<> revive_all_states(SessionContext& session) {
  std::vector<Row> ids;
  co_await read_retired_ids(session, ids);
  co_await revive_states(session, ids);
}

// Until all replicas of the catalog have a retirement, an abandonment can undo it.
Task<> remove_final_states(SessionContext& session, std::vector<Row>& ids) {
  const StoredRelation catalog{.shard_ids = {0}};
  co_await wait_for_replicas(session.loop, catalog);
  co_await revive_states(session, ids);
  co_await remove_retired_states(session, ids);
}

Task<> run_removals(LoopContext& loop) {
  while (const uint64_t request_count = loop.sequence_removal_request_count) {
    std::vector<Row> ids;
    co_await run_in_background(
        loop, kInitialDatabaseOid, kRemovalAction,
        [&ids](SessionContext& session) { return read_retired_ids(session, ids); });
    // No session exists during the delay, because pg_stat_activity would list it.
    co_await loop.event_loop.sleep_for(kRemovalDelay);
    co_await run_in_background(
        loop, kInitialDatabaseOid, kRemovalAction,
        [&ids](SessionContext& session) { return remove_final_states(session, ids); });
    loop.sequence_removal_request_count -= request_count;
  }
}

}  // namespace

void start_retired_state_removal(LoopContext& loop) {
  if (++loop.sequence_removal_request_count == 1) loop.event_loop.spawn_task(run_removals(loop));
}

Task<bool> try_revive_sequence_states(LoopContext& loop) {
  co_return !co_await try_in_new_session(loop, kInitialDatabaseOid, revive_all_states);
}

Task<std::set<int64_t>> list_sequence_ids(SessionContext& session) {
  std::set<int64_t> current_ids;
  for (const DescriptorPtr& database : co_await session.catalog.list_entries(0)) {
    for (const DescriptorPtr& entry : co_await session.catalog.list_entries(database->oid)) {
      if (entry->kind == RelationKind::kSequence)
        current_ids.insert(static_cast<int64_t>(entry->id));
    }
  }
  co_return current_ids;
}

}  // namespace tessera
