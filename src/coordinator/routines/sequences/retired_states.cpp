#include "coordinator/routines/sequences/retired_states.h"

#include <set>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"

namespace tessera {
namespace {

// The margin covers the drift of monotonic clocks.
constexpr Duration kRemovalDelay = kMaxSequenceLookupAge * 5 / 4;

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
  std::set<int64_t> current_ids;
  for (const DescriptorPtr& database : co_await session.catalog.list_entries(0)) {
    for (const DescriptorPtr& entry : co_await session.catalog.list_entries(database->oid)) {
      if (entry->kind == RelationKind::kSequence)
        current_ids.insert(static_cast<int64_t>(entry->id));
    }
  }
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

// Returns 0 if there is none, or if its commit has begun.
TransactionId get_open_transaction_id(SessionContext& session) {
  const DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  const bool is_open = transaction.has_transaction_id() && !transaction.is_committing() &&
                       transaction.get_committed_id() == 0;
  return is_open ? transaction.list_transaction_ids().front() : 0;
}

}  // namespace

void start_retired_state_removal(LoopContext& loop) {
  if (++loop.sequence_removal_request_count == 1) loop.event_loop.spawn_task(run_removals(loop));
}

Task<bool> try_revive_sequence_states(LoopContext& loop) {
  co_return !co_await try_in_new_session(loop, kInitialDatabaseOid, revive_all_states);
}

void record_new_sequence_id(SessionContext& session, RelationId id) {
  SessionSequenceValues& values = session.sequence_values;
  const TransactionId transaction_id = get_open_transaction_id(session);
  if (std::exchange(values.defining_transaction_id, transaction_id) != transaction_id)
    values.new_ids.clear();
  if (transaction_id != 0) values.new_ids.emplace(id, false);
}

std::vector<Row> start_undone_state_removal(SessionContext& session, bool is_commit) {
  SessionSequenceValues& values = session.sequence_values;
  if (values.new_ids.empty()) return {};
  const std::map<RelationId, bool> new_ids = std::exchange(values.new_ids, {});
  // A statement can have committed a transaction of its own.
  if (values.defining_transaction_id != get_open_transaction_id(session)) return {};
  std::set<RelationId> committed_ids;
  for (const auto& [key, entry] : session.catalog.get_changes()) {
    if (is_commit && entry) committed_ids.insert(entry->id);
  }
  std::vector<Row> kept_ids;
  std::vector<Row> undone_ids;
  for (const auto& [id, has_state] : new_ids) {
    if (!has_state) continue;
    (committed_ids.contains(id) ? kept_ids : undone_ids)
        .push_back({Value::from_integer(static_cast<int64_t>(id))});
  }
  start_state_removal(session.loop, std::move(undone_ids));
  return kept_ids;
}

void start_state_removal(LoopContext& loop, std::vector<Row> ids) {
  if (ids.empty()) return;
  loop.event_loop.spawn_task(run_in_background(loop, kInitialDatabaseOid, kRemovalAction,
                                               [ids = std::move(ids)](SessionContext& background) {
                                                 return remove_retired_states(background, ids);
                                               }));
}

}  // namespace tessera
