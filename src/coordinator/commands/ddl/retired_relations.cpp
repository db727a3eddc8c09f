#include "coordinator/commands/ddl/retired_relations.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <vector>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/lost_tables.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "transaction/peer_groups.h"
#include "transaction/request_shards.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr Duration kRemovalRetryInterval = 2s;
// Only its rows on shard 0 are read. Nothing reads the other small tables of those releases, whose
// ids 42, 47 and 48 must not be reused.
constexpr RelationId kRewriteLogId = 41;

struct RewriteRecord {
  RelationDescriptor source;
  RelationDescriptor target;
  // An auxiliary relation on the target's shards, or 0.
  RelationId manifest_id = 0;
};

std::shared_ptr<const StatementPlan> plan_log_statement(std::string_view text) {
  using enum TypeId;
  return plan_internal_statement(
      text, {make_catalog_table(kRewriteLogId, "rewrites", 2,
                                {{"table_oid", kInt8}, {"target_id", kInt8}, {"record", kBytea}})});
}

// A row of the two descriptors and then pairs of fields. A single last field that is not NULL is a
// row that starts with `manifest_id`.
RewriteRecord decode_rewrite_record(std::string_view bytes) {
  const Row fields = decode_row(bytes);
  RewriteRecord record{decode_relation_descriptor(fields[0].get_string()),
                       decode_relation_descriptor(fields[1].get_string())};
  if (fields.size() % 2 == 1 && !fields.back().is_null())
    record.manifest_id = decode_row(fields.back().get_string())[0].get_integer();
  return record;
}

Task<> read_rewrite_records(SessionContext& session, std::vector<RewriteRecord>& records) {
  const auto plan = plan_log_statement("SELECT record FROM rewrites");
  for (const Row& row : co_await session.transaction.read_rows_separately(plan, {}))
    records.push_back(decode_rewrite_record(row[0].get_string()));
}

// The table's definition is read after `record`, so it is the target or a successor of that, unless
// a repair has returned to the source. Sets `is_waiting` if a replica is behind, and does not wait
// for replicas if it is set.
Task<> remove_rewrite(SessionContext& session, const RewriteRecord& record, bool& is_waiting) {
  constexpr auto kSource = SessionCatalog::Source::kCatalog;
  LoopContext& loop = session.loop;
  DescriptorPtr table = co_await session.catalog.find_object(record.source.oid, kSource);
  // The partition can be detached, and its root dropped, between the two reads.
  while (table && table->is_partition()) {
    table = co_await session.catalog.find_object(table->get_root_oid(), kSource);
    if (!table) table = co_await session.catalog.find_object(record.source.oid, kSource);
  }
  if (table) {
    if (is_waiting) co_return;
    // The source can have the only copy of a lost table's rows.
    if (can_be_lost(loop, *table)) co_await reject_lost_table(loop, session.transaction, *table);
    try {
      // No SchemaLag covers this rewrite, whose home shard can be any shard.
      const StoredRelation all_shards{.shard_ids = list_all_shards(loop.cluster_view)};
      co_await wait_for_replicas(loop, all_shards);
    } catch (const SqlError& error) {
      is_waiting = error.sqlstate == SqlState::kLockNotAvailable;
      throw;
    }
  }
  const auto deletion = plan_log_statement(
      "DELETE FROM rewrites WHERE table_oid = $1 AND target_id = $2 RETURNING table_oid");
  Row key{Value::from_integer(record.source.oid),
          Value::from_integer(static_cast<int64_t>(record.target.id))};
  if (!co_await session.transaction.run_plan(deletion, std::move(key))) co_return;
  if (!table || table->id != record.source.id) {
    for (const StoredRelation& relation : list_stored_relations(loop, record.source))
      co_await force_relation_version(session, {relation.version.relation_id, 0},
                                      relation.shard_ids);
  }
  if (record.manifest_id == 0) co_return;
  const std::vector<ShardId> shard_ids =
      list_relation_shards(record.target, loop.cluster_view.get_shard_count());
  co_await force_relation_version(session, {record.manifest_id, 0}, shard_ids);
}

// Returns false if a record remains.
Task<bool> try_remove_rewrites(LoopContext& loop) {
  std::vector<RewriteRecord> records;
  bool is_finished = !co_await try_in_new_session(
      loop, /*database_oid=*/0,
      [&](SessionContext& session) { return read_rewrite_records(session, records); });
  // A replica that is behind delays the other records too.
  bool is_waiting = false;
  for (const RewriteRecord& record : records) {
    const std::unique_ptr<SqlError> error = co_await try_in_new_session(
        loop, record.source.database_oid,
        [&](SessionContext& session) { return remove_rewrite(session, record, is_waiting); });
    if (!error) {
      spdlog::info(R"(removed the former rows of table "{}")", record.source.name);
      continue;
    }
    spdlog::debug(R"(keeping the former rows of table "{}": {})", record.source.name,
                  error->message);
    is_finished = false;
  }
  co_return is_finished;
}

Task<> remove_retired_relations(LoopContext& loop) {
  while (!co_await try_remove_rewrites(loop))
    co_await loop.event_loop.sleep_for(kRemovalRetryInterval);
  loop.recovery_state.is_removing_retired_relations = false;
}

}  // namespace

Task<> start_retired_relation_removal(SessionContext& session) {
  std::vector<RewriteRecord> records;
  co_await read_rewrite_records(session, records);
  LoopContext& loop = session.loop;
  if (!records.empty() && !std::exchange(loop.recovery_state.is_removing_retired_relations, true))
    loop.event_loop.spawn_task(remove_retired_relations(loop));
}

}  // namespace tessera
