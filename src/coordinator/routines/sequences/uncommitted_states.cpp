#include "coordinator/routines/sequences/uncommitted_states.h"

#include <map>
#include <set>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/routines/sequences/retired_states.h"

namespace tessera {
namespace {

constexpr std::string_view kCleanupAction = "remove the states of uncommitted sequences";

// Returns 0 if there is none, or if its commit has begun.
TransactionId get_open_transaction_id(SessionContext& session) {
  const DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  const bool is_open = transaction.has_transaction_id() && !transaction.is_committing() &&
                       transaction.get_committed_id() == 0;
  return is_open ? transaction.list_transaction_ids().front() : 0;
}

// Returns the ids whose state rows have no user. Throws 40001 if the outcome is still unknown.
Task<std::set<int64_t>> list_aborted_ids(SessionContext& session, const UncommittedStates& states) {
  const auto lookup = session.loop.transaction_driver->create_transaction();
  const TransactionStatus status =
      co_await lookup->resolve_transaction(states.transaction_id, /*force_abort=*/false);
  if (status == TransactionStatus::kInProgress) {
    throw SqlError(SqlState::kSerializationFailure, "transaction {} is in progress",
                   states.transaction_id);
  }
  std::set<int64_t> ids;
  if (status != TransactionStatus::kAborted) co_return ids;
  const std::set<int64_t> current_ids = co_await list_sequence_ids(session);
  // An abandonment can lose a commit on some shards only, so a table can still use the sequence.
  if (session.loop.cluster_view.get_map().abandonment_version != 0) co_return ids;
  for (const int64_t id : states.sequence_ids) {
    if (!current_ids.contains(id)) ids.insert(id);
  }
  co_return ids;
}

// Each row has its own transaction, so that concurrent removals cannot deadlock.
Task<> clean_up_states(SessionContext& session, UncommittedStates states,
                       TransactionStatus status) {
  std::set<int64_t> aborted_ids;
  if (status == TransactionStatus::kInProgress)
    aborted_ids = co_await list_aborted_ids(session, states);
  const CatalogPlans& plans = session.loop.catalog_plans;
  for (const int64_t id : states.sequence_ids) {
    const Row key{Value::from_integer(id)};
    if (status == TransactionStatus::kAborted || aborted_ids.contains(id))
      co_await session.transaction.run_plan_separately(plans.delete_sequence_state, key);
    co_await session.transaction.run_plan_separately(plans.delete_uncommitted_sequence, key);
  }
}

Task<> start_abandoned_state_cleanup(SessionContext& session) {
  const std::vector<Row> records = co_await session.transaction.read_rows_separately(
      session.loop.catalog_plans.select_uncommitted_sequences, {});
  std::map<TransactionId, std::vector<int64_t>> sequence_ids;
  for (const Row& record : records) {
    if (has_process_ended(session.loop.cluster_view.get_map(), record[2].get_integer(),
                          record[3].get_integer()))
      sequence_ids[record[1].get_integer()].push_back(record[0].get_integer());
  }
  for (auto& [transaction_id, ids] : sequence_ids)
    start_state_cleanup(session.loop, {transaction_id, std::move(ids)},
                        TransactionStatus::kInProgress);
}

}  // namespace

void record_new_sequence_id(SessionContext& session, RelationId id) {
  SessionSequenceValues& values = session.sequence_values;
  const TransactionId transaction_id = get_open_transaction_id(session);
  if (std::exchange(values.defining_transaction_id, transaction_id) != transaction_id)
    values.new_ids.clear();
  if (transaction_id != 0) values.new_ids.emplace(id, false);
}

Task<> record_state_use(SessionContext& session, RelationId id) {
  SessionSequenceValues& values = session.sequence_values;
  const auto new_id = values.new_ids.find(id);
  if (new_id == values.new_ids.end() || std::exchange(new_id->second, true)) co_return;
  const ClusterView& view = session.loop.cluster_view;
  Row record;
  for (const uint64_t number : {id, values.defining_transaction_id,
                                uint64_t{view.get_local_node_id()}, view.get_local_incarnation()})
    record.push_back(Value::from_integer(static_cast<int64_t>(number)));
  co_await session.transaction.run_plan_separately(
      session.loop.catalog_plans.insert_uncommitted_sequence, std::move(record));
}

UncommittedStates start_undone_state_removal(SessionContext& session, bool is_commit) {
  SessionSequenceValues& values = session.sequence_values;
  if (values.new_ids.empty()) return {};
  const std::map<RelationId, bool> new_ids = std::exchange(values.new_ids, {});
  // A statement can have committed a transaction of its own.
  if (values.defining_transaction_id != get_open_transaction_id(session)) return {};
  std::set<RelationId> committed_ids;
  for (const auto& [key, entry] : session.catalog.get_changes()) {
    if (is_commit && entry) committed_ids.insert(entry->id);
  }
  UncommittedStates kept{.transaction_id = values.defining_transaction_id};
  UncommittedStates undone;
  for (const auto& [id, has_state] : new_ids) {
    if (has_state)
      (committed_ids.contains(id) ? kept : undone).sequence_ids.push_back(static_cast<int64_t>(id));
  }
  start_state_cleanup(session.loop, std::move(undone), TransactionStatus::kAborted);
  return kept;
}

void start_state_cleanup(LoopContext& loop, UncommittedStates states, TransactionStatus status) {
  if (states.sequence_ids.empty()) return;
  loop.event_loop.spawn_task(
      run_in_background(loop, kInitialDatabaseOid, kCleanupAction,
                        [states = std::move(states), status](SessionContext& session) {
                          return clean_up_states(session, states, status);
                        }));
}

void watch_for_abandoned_states(LoopContext& loop) {
  run_after_departures(loop, kCleanupAction, start_abandoned_state_cleanup);
}

}  // namespace tessera
