#include "coordinator/commands/ddl/table_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/enum_label_log.h"
#include "coordinator/commands/ddl/exceeded_columns.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/rewrite_replay.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/indexes/index_upgrade.h"
#include "coordinator/commands/indexes/index_verification.h"
#include "coordinator/routines/sequences/retired_states.h"
#include "coordinator/schema/catalog/lost_invalidations.h"
#include "coordinator/state/session_identity.h"

namespace tessera {
namespace {

constexpr Duration kRepairRetryInterval = 500ms;

Task<bool> matches_shards(LoopContext& loop, const RelationDescriptor& table) {
  for (const StoredRelation& relation : list_stored_relations(loop, table)) {
    if (!co_await has_relation_version(loop, relation.version, relation.shard_ids)) co_return false;
  }
  co_return true;
}

// A table that is only on shards which have lost its rewrite matches them.
Task<bool> needs_repair(SessionContext& session, const RelationDescriptor& table) {
  if (!co_await matches_shards(session.loop, table)) co_return true;
  co_return (co_await list_lost_source_ids(session.loop, session.transaction)).contains(table.id);
}

// What becomes of the rows that are in another relation than the one that the catalog names.
enum class RowRepair : uint8_t {
  // The lost rewrites are repeated.
  kReplay,
  // The rows are copied to a new table.
  kSave,
};

enum class IndexRepair : uint8_t {
  // Builds all indexes again, and removes the values of columns that the catalog has lost, which a
  // later ADD COLUMN would reveal.
  kRewrite,
  // Removes those values too, but leaves the secondary indexes to upgrade_indexes.
  kRewriteRows,
  // Only marks the indexes as outdated.
  kMarkIndexes,
};

struct RepairMethod {
  RowRepair rows;
  IndexRepair indexes;
};

// In the order in which they are tried. None discards a row, so the table is refused until one
// succeeds.
constexpr std::array<RepairMethod, 6> kRepairMethods{{
    {RowRepair::kReplay, IndexRepair::kRewrite},
    {RowRepair::kReplay, IndexRepair::kRewriteRows},
    {RowRepair::kReplay, IndexRepair::kMarkIndexes},
    {RowRepair::kSave, IndexRepair::kRewrite},
    {RowRepair::kSave, IndexRepair::kRewriteRows},
    {RowRepair::kSave, IndexRepair::kMarkIndexes},
}};

// The caller must mark the indexes of the result as outdated.
Task<DescriptorPtr> rewrite_without_index_entries(SessionContext& session, DescriptorPtr table,
                                                  RelationDescriptor changed) {
  const std::vector<IndexDescriptor> indexes = changed.indexes;
  for (IndexDescriptor& index : changed.indexes) index.state = IndexState::kDeleteOnly;
  table = co_await rewrite_table(session, table, std::move(changed), "repairing");
  changed = *table;
  for (size_t position = 0; position < indexes.size(); ++position) {
    changed.indexes[position].state = indexes[position].state;
    const auto [id, version] = get_index_storage(changed.indexes[position]);
    co_await change_table_storage(session, *table, {id, 0, version});
  }
  co_return co_await store_table_version(session, table, std::move(changed));
}

Task<DescriptorPtr> repair_table_storage(SessionContext& session, DescriptorPtr table,
                                         RepairMethod method, const Violations& violations) {
  const std::vector<RewriteRecord> records = co_await list_table_rewrites(session, *table);
  RewriteReplay replay(session, *table, records);
  if (method.rows == RowRepair::kReplay) co_await replay.adopt_later_definition();
  co_await replay.find_steps();
  for (const StoredRelation& relation : list_stored_relations(session.loop, replay.get_table())) {
    const size_t empty_count =
        co_await force_relation_version(session, relation.version, relation.shard_ids);
    if (relation.version.relation_id == replay.get_table().id && empty_count > 0 &&
        !replay.has_complete_source()) {
      spdlog::warn(R"(table "{}" lacks rows on up to {} shards, because a replacement of its )"
                   "storage was lost there or in the catalog",
                   table->name, empty_count);
    }
  }
  if (replay.get_table().id != table->id)
    table = co_await session.catalog.replace_entry(*table, replay.get_table());
  co_await (method.rows == RowRepair::kReplay ? replay.copy_rows(violations)
                                              : replay.save_earlier_rows());
  co_await replay.save_later_rows();
  // remove_retired_relations drops the relations of the records that the catalog's shard has.
  for (const RewriteRecord& record : records) co_await add_rewrite_to_catalog(session, record);
  RelationDescriptor changed = *table;
  violations.relax_constraints(changed);
  co_await widen_exceeded_columns(session, table, changed);
  if (method.indexes == IndexRepair::kRewrite)
    co_return co_await rewrite_table(session, table, std::move(changed), "repairing");
  if (method.indexes == IndexRepair::kRewriteRows) {
    table = co_await rewrite_without_index_entries(session, table, std::move(changed));
    changed = *table;
  }
  for (IndexDescriptor& index : changed.indexes) index.has_outdated_entries = true;
  // The global entries of the primary key can be missing.
  changed.verified_id_block = 0;
  co_return co_await store_table_version(session, table, std::move(changed));
}

Task<> repair_locked_table(SessionContext& session, DescriptorPtr table, RepairMethod method,
                           const Violations& violations) {
  table = co_await repair_table_storage(session, table, method, violations);
  // A coordinator can have cached a relation that only the catalog has lost, such as that of a
  // TRUNCATE. The shards that still have it must refuse its writes.
  RelationDescriptor changed = *table;
  changed.lock_revocation_count =
      co_await session.access_share_locks.revoke_locks(table->oid, table->lock_revocation_count);
  co_await session.catalog.replace_entry(*table, std::move(changed));
}

Task<> repair_table(SessionContext& session, DescriptorPtr listed, RepairMethod method,
                    const Violations& violations) {
  session.access_share_locks.allow_replaced_tables();
  const DescriptorPtr table = co_await lock_table_for_repair(session, *listed);
  if (!table) co_return;
  if (!co_await needs_repair(session, *table)) co_return;
  spdlog::warn(R"(repairing table "{}", of which an abandonment has lost a schema change)",
               table->name);
  co_await run_as_owner(session, table->oid,
                        repair_locked_table(session, table, method, violations));
}

Task<> check_table(SessionContext& session, DescriptorPtr table, bool& is_consistent) {
  is_consistent = !co_await needs_repair(session, *table);
}

// Returns false if it must be called again, as while a shard is unavailable.
Task<bool> try_repair_table(LoopContext& loop, DescriptorPtr table) {
  const auto run_transaction = [&](std::function<Task<>(SessionContext&)> work) {
    return try_in_new_session(loop, table->database_oid, std::move(work));
  };
  bool is_consistent = false;
  if (co_await run_transaction(
          [&](SessionContext& session) { return check_table(session, table, is_consistent); })) {
    co_return false;
  }
  if (is_consistent) co_return true;
  for (const RepairMethod method : kRepairMethods) {
    Violations violations;
    std::unique_ptr<SqlError> error;
    do {
      error = co_await run_transaction([&](SessionContext& session) {
        return repair_table(session, table, method, violations);
      });
    } while (error && violations.add_violation(*error));
    if (!error) {
      if (method.indexes != IndexRepair::kRewrite)
        loop.event_loop.spawn_task(upgrade_indexes(loop, table->database_oid));
      co_return true;
    }
    // Normally, another coordinator is repairing it.
    if (error->sqlstate == SqlState::kLockNotAvailable) break;
    spdlog::warn(R"(could not repair table "{}": {})", table->name, error->message);
    // An abandonment can have lost the type's version for good.
    if (is_repeatable_failure(*error) && error->cause != ErrorCause::kOtherTypeVersion) break;
  }
  co_return false;
}

// Ends early if another abandonment starts another repair.
Task<> repair_tables(LoopContext& loop, uint64_t abandonment_version) {
  std::set<uint32_t> finished_oids;
  for (bool is_finished = false; !is_finished;) {
    co_await loop.event_loop.sleep_for(kRepairRetryInterval);
    if (loop.cluster_view.get_map().abandonment_version != abandonment_version) co_return;
    std::vector<DescriptorPtr> entries;
    is_finished = co_await try_list_all_entries(loop, entries);
    if (!co_await try_revive_sequence_states(loop)) is_finished = false;
    for (const DescriptorPtr& entry : entries) {
      if (entry->kind != RelationKind::kTable ||
          entry->persistence == RelationPersistence::kTemporary ||
          finished_oids.contains(entry->oid)) {
        continue;
      }
      if (co_await try_repair_table(loop, entry)) {
        finished_oids.insert(entry->oid);
      } else {
        is_finished = false;
      }
    }
    if (!co_await try_restore_enum_labels(loop, /*are_tables_repaired=*/is_finished))
      is_finished = false;
  }
}

}  // namespace

void repair_tables_after_abandonments(LoopContext& loop) {
  loop.cluster_view.add_listener([&loop, known_version = std::optional<uint64_t>()]() mutable {
    const uint64_t version = loop.cluster_view.get_map().abandonment_version;
    const std::optional<uint64_t> previous_version = std::exchange(known_version, version);
    if (version == previous_version.value_or(0)) return;
    // The cached definitions can be ones that the catalog has lost.
    if (previous_version) report_lost_invalidation(loop);
    loop.event_loop.spawn_task(repair_tables(loop, version));
    start_index_verification(loop);
  });
}

}  // namespace tessera
