#include "coordinator/schema/catalog/lost_invalidations.h"

#include <spdlog/spdlog.h>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "pgwire/null_client.h"

namespace tessera {
namespace {

constexpr Duration kPollInterval = kUncheckedEntryLifetime / 3;
constexpr Duration kPollTimeout = 50ms;

Row allocate_id_row(LoopContext& loop) {
  return {Value::from_string(std::to_string(loop.id_allocator.allocate_unique_id()))};
}

Task<> store_new_id(SessionContext& session) {
  co_await session.transaction.run_plan_separately(
      session.loop.catalog_plans.record_lost_invalidation, allocate_id_row(session.loop));
}

Task<uint64_t> fetch_id(LoopContext& loop) {
  NullClient client;
  SessionContext session(loop, {}, client);
  const std::optional<Row> row = co_await session.transaction.run_plan_separately(
      loop.catalog_plans.select_lost_invalidation, {});
  co_return row ? std::stoull(std::string(row->front().get_string())) : 0;
}

Task<> poll_id(LoopContext& loop) {
  const TimePoint read_time = loop.event_loop.get_time();
  try {
    loop.descriptor_cache.record_lost_invalidation(co_await fetch_id(loop), read_time);
  } catch (const SqlError& error) {
    spdlog::debug("could not poll for lost invalidations: {}", error.message);
  }
  if (!can_have_missed_invalidation(loop)) loop.catalog_state.poll_waiters.notify_all();
}

}  // namespace

void report_lost_invalidation(LoopContext& loop) {
  loop.event_loop.spawn_task(
      run_in_background(loop, /*database_oid=*/0, "record a lost invalidation", store_new_id));
}

Task<> record_lost_invalidation(SessionContext& session) {
  co_await session.transaction.run_plan(session.loop.catalog_plans.record_lost_invalidation,
                                        allocate_id_row(session.loop),
                                        IsolationLevel::kReadCommitted);
}

Task<> poll_lost_invalidations(LoopContext& loop) {
  while (true) {
    const TimePoint sleep_time = loop.event_loop.get_time();
    co_await loop.event_loop.sleep_for(kPollInterval);
    const bool was_paused = loop.event_loop.get_time() - sleep_time > kUncheckedEntryLifetime;
    if (!loop.cluster_view.has_map() || (!loop.descriptor_cache.take_use() && !was_paused))
      continue;
    co_await poll_id(loop);
  }
}

Task<> wait_for_invalidation_poll(LoopContext& loop) {
  CatalogState& state = loop.catalog_state;
  if (state.outage_start_time) co_return;
  const TimePoint verification_time = loop.descriptor_cache.get_verification_time();
  if (std::exchange(state.expired_verification_time, verification_time) != verification_time) {
    state.poll_deadline = loop.event_loop.get_time() + kPollTimeout;
    loop.event_loop.spawn_task(poll_id(loop));
  }
  if (loop.event_loop.get_time() < state.poll_deadline)
    co_await state.poll_waiters.wait_for_notification(loop.event_loop, state.poll_deadline);
}

bool can_have_missed_invalidation(const LoopContext& loop) {
  return loop.descriptor_cache.get_verification_time() <
         loop.event_loop.get_time() - 2 * kPollInterval;
}

}  // namespace tessera
