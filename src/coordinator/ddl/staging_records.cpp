#include "coordinator/ddl/staging_records.h"

#include "catalog/table_indexes.h"
#include "coordinator/ddl/background_transaction.h"
#include "coordinator/ddl/table_storage.h"

namespace tessera {
namespace {

// The records' value in the catalog's column database_oid, which no database has.
constexpr int64_t kStagingDatabaseOid = -2;

Row make_record_key(RelationId table_id) {
  return {Value::from_integer(kStagingDatabaseOid), Value::from_string(""),
          Value::from_string(std::to_string(table_id))};
}

SqlError make_missing_record_error(RelationId table_id) {
  return SqlError(SqlState::kSerializationFailure,
                  "could not load relation {}: its staged rows were removed after a node failure",
                  table_id)
      .with_hint("The transaction did not commit and can be retried.");
}

Task<> drop_staged_table(SessionContext& session, RelationId table_id) {
  // In the lock's queue, this transaction would block the batches of a running load.
  const std::optional<Row> record = co_await session.transaction.run_plan(
      session.loop.catalog_plans.try_lock_row, make_record_key(table_id));
  if (!record) co_return;
  const RelationDescriptor table = decode_relation_descriptor(record->front().get_string());
  co_await change_table_storage(session, table, {.relation_id = table.id});
  for (const RelationVersion& index : list_index_storage(table)) {
    co_await change_table_storage(session, table, {.relation_id = index.relation_id});
  }
  co_await delete_staging_record(session, table_id);
}

Task<> start_all_cleanups(SessionContext& session) {
  Row parameters{Value::from_integer(kStagingDatabaseOid)};
  const std::vector<Row> records = co_await session.transaction.read_rows_separately(
      session.loop.catalog_plans.select_rows, std::move(parameters));
  for (const Row& record : records) {
    session.loop.event_loop.spawn_task(
        clean_up_staged_table(session.loop, decode_relation_descriptor(record[0].get_string()).id));
  }
}

}  // namespace

Task<> insert_staging_record(SessionContext& session, const RelationDescriptor& table) {
  Row record = make_record_key(table.id);
  record.push_back(Value::from_string(encode_relation_descriptor(table)));
  co_await session.transaction.run_plan(session.loop.catalog_plans.insert_row, std::move(record));
}

Task<> share_staging_record(SessionContext& session, RelationId table_id) {
  const std::optional<Row> record = co_await session.transaction.run_plan(
      session.loop.catalog_plans.share_row, make_record_key(table_id));
  if (!record) throw make_missing_record_error(table_id);
}

Task<> delete_staging_record(SessionContext& session, RelationId table_id) {
  const auto execution = session.transaction.start_plan(session.loop.catalog_plans.delete_row,
                                                        make_record_key(table_id));
  co_await read_first_row(*execution);
  if (execution->get_affected_row_count() == 0) throw make_missing_record_error(table_id);
}

Task<> clean_up_staged_table(LoopContext& loop, RelationId table_id) {
  return run_in_background(
      loop, kInitialDatabaseOid, "check whether a staged table is abandoned",
      [table_id](SessionContext& session) { return drop_staged_table(session, table_id); });
}

void watch_for_abandoned_staging(LoopContext& loop) {
  loop.cluster_view.add_listener([&loop, known_count = SIZE_MAX]() mutable {
    const auto live_count = static_cast<size_t>(
        std::ranges::count_if(loop.cluster_view.get_map().nodes, [](const auto& node) {
          return node.second.role == NodeRole::kCoordinator && node.second.is_alive;
        }));
    if (live_count >= std::exchange(known_count, live_count)) return;
    loop.event_loop.spawn_task(
        run_in_background(loop, kInitialDatabaseOid, "list the staged tables", start_all_cleanups));
  });
}

}  // namespace tessera
