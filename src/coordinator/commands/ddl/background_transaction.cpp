#include "coordinator/commands/ddl/background_transaction.h"

#include <spdlog/spdlog.h>

#include "pgwire/null_client.h"

namespace tessera {
namespace {

constexpr Duration kFirstRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 60s;

Task<> list_catalog_entries(SessionContext& session, std::vector<DescriptorPtr>& entries) {
  for (const DescriptorPtr& database : co_await session.catalog.list_entries(0)) {
    std::ranges::copy(co_await session.catalog.list_entries(database->oid),
                      std::back_inserter(entries));
  }
}

}  // namespace

Task<std::unique_ptr<SqlError>> try_in_new_session(LoopContext& loop, uint32_t database_oid,
                                                   std::function<Task<>(SessionContext&)> work) {
  NullClient client;
  SessionContext session(loop, {}, client);
  session.catalog.select_database(database_oid, "");
  std::unique_ptr<SqlError> failure;
  try {
    co_await work(session);
    if (session.transaction.has_started()) co_await session.transaction.commit_transaction();
  } catch (SqlError& error) {
    failure = std::make_unique<SqlError>(std::move(error));
    session.transaction.abort_transaction();
  }
  session.access_share_locks.release_locks();
  // After an error, the outcome can be unknown.
  session.catalog.finish_changes();
  co_return failure;
}

Task<> run_in_new_session(LoopContext& loop, std::function<Task<>(SessionContext&)> work) {
  if (const auto error = co_await try_in_new_session(loop, /*database_oid=*/0, std::move(work)))
    throw SqlError(*error);
}

Task<> run_in_background(LoopContext& loop, uint32_t database_oid, std::string_view action,
                         std::function<Task<>(SessionContext&)> work) {
  // The caller can be a session's destructor, which has yet to release its locks.
  co_await loop.event_loop.yield_thread();
  for (Duration interval = kFirstRetryInterval;;
       interval = std::min(2 * interval, kMaxRetryInterval)) {
    const std::unique_ptr<SqlError> failure = co_await try_in_new_session(loop, database_oid, work);
    if (!failure) co_return;
    spdlog::info("will try again to {}: {}", action, failure->message);
    co_await loop.event_loop.sleep_for(interval);
  }
}

void run_after_departures(LoopContext& loop, std::string_view action,
                          Task<> (*work)(SessionContext&)) {
  // The first map follows this process's own restart.
  loop.cluster_view.add_listener([&loop, action, work, known_count = SIZE_MAX]() mutable {
    const auto count = static_cast<size_t>(std::ranges::count_if(
        loop.cluster_view.get_map().nodes,
        [](const auto& node) { return node.second.role == NodeRole::kCoordinator; }));
    if (count >= std::exchange(known_count, count)) return;
    loop.event_loop.spawn_task(run_in_background(loop, kInitialDatabaseOid, action, work));
  });
}

bool has_process_ended(const ClusterMap& map, NodeId node_id, uint64_t incarnation) {
  const auto node = map.nodes.find(node_id);
  if (node != map.nodes.end()) return node->second.incarnation > incarnation;
  // An incarnation is the version of the first map that has the node.
  return map.version > incarnation;
}

bool is_repeatable_failure(const SqlError& error) {
  return error.sqlstate == SqlState::kSerializationFailure ||
         error.sqlstate == SqlState::kDeadlockDetected || error.sqlstate == SqlState::kStalePlan ||
         error.sqlstate == SqlState::kLockNotAvailable ||
         error.sqlstate == SqlState::kOutOfMemory || error.sqlstate == SqlState::kDiskFull ||
         error.sqlstate == SqlState::kSnapshotTooOld ||
         error.sqlstate == SqlState::kTransactionResolutionUnknown;
}

Task<DescriptorPtr> lock_table_for_repair(SessionContext& session,
                                          const RelationDescriptor& table) {
  // The privileges of a role are looked up by the database's name.
  CatalogKey database_key{.database_oid = 0, .oid = table.database_oid};
  const DescriptorPtr database = co_await session.catalog.find_entry(
      std::move(database_key), SessionCatalog::Source::kCatalog);
  if (!database) co_return nullptr;
  session.catalog.select_database(database->oid, database->name);
  session.settings.change_setting("lock_timeout", "100ms", /*is_local=*/true);
  DescriptorPtr locked = co_await session.catalog.lock_entry(get_oid_key(table));
  session.settings.change_setting("lock_timeout", "0", /*is_local=*/true);
  session.transaction.update_timestamps();
  co_return locked;
}

Task<bool> try_list_all_entries(LoopContext& loop, std::vector<DescriptorPtr>& entries) {
  co_return !co_await try_in_new_session(loop, /*database_oid=*/0, [&](SessionContext& session) {
    return list_catalog_entries(session, entries);
  });
}

}  // namespace tessera
