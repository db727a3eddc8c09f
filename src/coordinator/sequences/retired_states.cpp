#include "coordinator/sequences/retired_states.h"

#include "coordinator/ddl/background_transaction.h"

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
        [&ids](SessionContext& session) { return remove_retired_states(session, ids); });
    loop.sequence_removal_request_count -= request_count;
  }
}

}  // namespace

void start_retired_state_removal(LoopContext& loop) {
  if (++loop.sequence_removal_request_count == 1) loop.event_loop.spawn_task(run_removals(loop));
}

}  // namespace tessera
