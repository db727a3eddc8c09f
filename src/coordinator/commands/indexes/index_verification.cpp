#include "coordinator/commands/indexes/index_verification.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/index_ddl.h"
#include "coordinator/commands/indexes/index_storage.h"
#include "coordinator/state/session_identity.h"

namespace tessera {
namespace {

constexpr Duration kVerificationRetryInterval = 500ms;
// A rebuild locks its table, so those that find duplicates take at most 1 / this of the time.
constexpr int kRebuildIntervalFactor = 20;

Task<bool> matches_rows(SessionContext& session, DescriptorPtr table, uint32_t position) {
  try {
    co_await check_index(session, std::move(table), position);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kIndexCorrupted) throw;
    co_return false;
  }
  co_return true;
}

Task<> verify_locked_table(SessionContext& session, DescriptorPtr table) {
  const uint64_t lost_id_block = session.loop.cluster_view.get_map().lost_id_block;
  const std::vector<IndexDescriptor> indexes = list_unverified_indexes(*table, lost_id_block);
  if (indexes.empty()) co_return;
  co_await session.access_share_locks.lock_table(*table);
  // All scans precede the rebuilds, which block readers.
  std::vector<uint32_t> positions;
  for (const IndexDescriptor& index : indexes) {
    // upgrade_indexes gives it a new id.
    if (index.has_outdated_entries) continue;
    const auto found = std::ranges::find(table->indexes, index.id, &IndexDescriptor::id);
    const uint32_t position =
        found == table->indexes.end() ? BoundIndex::kPrimaryKey : found - table->indexes.begin();
    if (co_await matches_rows(session, table, position)) continue;
    spdlog::warn(R"(rebuilding index "{}", of which an abandonment has lost a write)", index.name);
    positions.push_back(position);
  }
  for (const uint32_t position : positions) {
    table = co_await (position == BoundIndex::kPrimaryKey
                          ? rebuild_primary_key(session, table)
                          : rebuild_table_index(session, table, position));
  }
  const auto verified = std::make_shared<RelationDescriptor>(*table);
  verified->verified_id_block = lost_id_block;
  co_await invalidate_table_plans(session, verified);
}

Task<> verify_table(SessionContext& session, DescriptorPtr listed) {
  const DescriptorPtr table = co_await lock_table_for_repair(session, *listed);
  if (!table) co_return;
  co_await run_as_owner(session, table->oid, verify_locked_table(session, table));
}

Task<> verify_tables(LoopContext& loop) {
  // By table OID, the earliest next attempt.
  std::map<uint32_t, TimePoint> retry_times;
  while (const uint64_t request_count = loop.recovery_state.verification_request_count) {
    std::vector<DescriptorPtr> entries;
    bool is_finished = co_await try_list_all_entries(loop, entries);
    for (const DescriptorPtr& entry : entries) {
      if (list_unverified_indexes(*entry, loop.cluster_view.get_map().lost_id_block).empty())
        continue;
      // The next listing shows whether it has succeeded.
      is_finished = false;
      const TimePoint start_time = loop.event_loop.get_time();
      if (retry_times.contains(entry->oid) && start_time < retry_times[entry->oid]) continue;
      const std::unique_ptr<SqlError> error = co_await try_in_new_session(
          loop, entry->database_oid,
          [&](SessionContext& session) { return verify_table(session, entry); });
      if (!error || is_repeatable_failure(*error)) continue;
      spdlog::warn(R"(could not repair the global indexes of table "{}": {}. {})", entry->name,
                   error->message, error->detail);
      const TimePoint now = loop.event_loop.get_time();
      retry_times[entry->oid] =
          now + kRebuildIntervalFactor * std::max(now - start_time, kVerificationRetryInterval);
    }
    if (is_finished) {
      loop.recovery_state.verification_request_count -= request_count;
    } else {
      co_await loop.event_loop.sleep_for(kVerificationRetryInterval);
    }
  }
}

}  // namespace

void start_index_verification(LoopContext& loop) {
  if (++loop.recovery_state.verification_request_count == 1)
    loop.event_loop.spawn_task(verify_tables(loop));
}

}  // namespace tessera
