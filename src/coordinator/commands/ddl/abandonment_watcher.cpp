#include "coordinator/commands/ddl/abandonment_watcher.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/lost_tables.h"
#include "coordinator/commands/ddl/revocation_counts.h"
#include "coordinator/commands/indexes/index_verification.h"
#include "coordinator/routines/sequences/retired_states.h"

namespace tessera {
namespace {

constexpr Duration kReconciliationInterval = 500ms;

// Returns false if it must be called again.
Task<bool> try_reconcile_relation(LoopContext& loop, const RelationDescriptor& entry) {
  if (!co_await try_reconcile_revocation_count(loop, get_oid_key(entry), entry.oid))
    co_return false;
  if (!can_be_lost(loop, entry)) co_return true;
  const std::unique_ptr<SqlError> error = co_await try_in_new_session(
      loop, entry.database_oid,
      [&](SessionContext& session) { return reject_lost_table(loop, session.transaction, entry); });
  if (error && is_repeatable_failure(*error)) co_return false;
  if (error) spdlog::error("{}. {}", error->message, error->hint);
  co_return true;
}

Task<> invalidate_all_caches(SessionContext& session) {
  session.transaction.begin_statement();
  session.transaction.record_catalog_replacement();
  co_return;
}

// Ends early if another abandonment starts another run.
Task<> reconcile_catalog(LoopContext& loop, uint64_t abandonment_version) {
  std::set<uint32_t> finished_oids;
  for (bool is_finished = false; !is_finished;) {
    co_await loop.event_loop.sleep_for(kReconciliationInterval);
    if (loop.cluster_view.get_map().abandonment_version != abandonment_version) co_return;
    std::vector<DescriptorPtr> entries;
    is_finished = co_await try_list_all_entries(loop, entries);
    if (!co_await try_revive_sequence_states(loop)) is_finished = false;
    for (const DescriptorPtr& entry : entries) {
      if (!is_shared_relation(entry) || finished_oids.contains(entry->oid)) continue;
      if (co_await try_reconcile_relation(loop, *entry)) {
        finished_oids.insert(entry->oid);
      } else {
        is_finished = false;
      }
    }
  }
}

}  // namespace

void watch_for_abandonments(LoopContext& loop) {
  loop.cluster_view.add_listener([&loop, known_version = std::optional<uint64_t>()]() mutable {
    const uint64_t version = loop.cluster_view.get_map().abandonment_version;
    const std::optional<uint64_t> previous_version = std::exchange(known_version, version);
    if (version == previous_version.value_or(0)) return;
    // A coordinator with an older map can have cached definitions that the catalog has lost.
    if (previous_version) {
      loop.event_loop.spawn_task(run_in_background(loop, /*database_oid=*/0,
                                                   "invalidate the caches", invalidate_all_caches));
    }
    loop.event_loop.spawn_task(reconcile_catalog(loop, version));
    start_index_verification(loop);
  });
}

}  // namespace tessera
