#include "coordinator/commands/ddl/table_repair.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/enum_label_log.h"
#include "coordinator/commands/ddl/exceeded_columns.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/rewrite_replay.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/transferred_rows.h"
#include "coordinator/commands/indexes/index_upgrade.h"
#include "coordinator/commands/indexes/index_verification.h"
#include "coordinator/commands/utility_runner.h"
#include "coordinator/routines/sequences/retired_states.h"
#include "coordinator/state/session_identity.h"
#include "sql/parser/parser.h"
#include "transaction/lock_revocation.h"
#include "transaction/peer_groups.h"
#include "transaction/request_shards.h"

namespace tessera {
namespace {

constexpr Duration kRepairRetryInterval = 500ms;
// The attempts that fail for a full disk take at most 1 / this of the time.
constexpr int kFullDiskIntervalFactor = 20;

Task<bool> matches_shards(LoopContext& loop, const RelationDescriptor& table) {
  for (const StoredRelation& relation : list_stored_relations(loop, table)) {
    if (!co_await has_relation_version(loop, relation.version, relation.shard_ids)) co_return false;
  }
  co_return true;
}

// A table that is only on shards which have lost its rewrite matches them.
Task<bool> is_lost_source(SessionContext& session, const RelationDescriptor& table) {
  const RecoveryState& state = session.loop.recovery_state;
  if (state.listed_abandonment_version == session.loop.cluster_view.get_map().abandonment_version &&
      !state.lost_source_ids.contains(table.id))
    co_return false;
  co_return (co_await list_lost_source_ids(session.loop, session.transaction)).contains(table.id);
}

Task<bool> needs_repair(SessionContext& session, const RelationDescriptor& table) {
  if (!co_await matches_shards(session.loop, table)) co_return true;
  co_return co_await is_lost_source(session, table);
}

// Whether the rows of `table` can be in another relation than the one that the catalog names.
Task<bool> needs_replay(SessionContext& session, const RelationDescriptor& table) {
  const std::vector<ShardId> shard_ids =
      list_relation_shards(table, session.loop.cluster_view.get_shard_count());
  try {
    if (!co_await has_relation_version(session.loop, {table.id, kAnyRelationVersion}, shard_ids))
      co_return true;
  } catch (const SqlError& error) {
    // LOCK TABLE has succeeded, so no replay is pending.
    if (error.sqlstate != SqlState::kLockNotAvailable) throw;
    co_return false;
  }
  co_return co_await is_lost_source(session, table);
}

// What becomes of the rows that are in another relation than the one that the catalog names.
enum class RowRepair : uint8_t {
  // The lost rewrites are repeated.
  kReplay,
  // The same, but the rows whose conversion fails are copied to a new table.
  kReplayConvertibleRows,
  // All rows are copied to a new table.
  kSave,
};

enum class IndexRepair : uint8_t {
  // Builds all indexes again, and removes the values of columns that the catalog has lost, which a
  // later ADD COLUMN would reveal.
  kRewrite,
  // Removes those values too, but leaves the secondary indexes to upgrade_indexes.
  kRewriteRows,
  // Hides those values instead, which needs neither a unique primary key nor space for a copy.
  kKeepRows,
};

struct RepairMethod {
  RowRepair rows;
  IndexRepair indexes;
};

// In the order in which they are tried. None discards a row, so the table is refused until one
// succeeds.
constexpr std::array<RepairMethod, 9> kRepairMethods{{
    {RowRepair::kReplay, IndexRepair::kRewrite},
    {RowRepair::kReplay, IndexRepair::kRewriteRows},
    {RowRepair::kReplay, IndexRepair::kKeepRows},
    {RowRepair::kReplayConvertibleRows, IndexRepair::kRewrite},
    {RowRepair::kReplayConvertibleRows, IndexRepair::kRewriteRows},
    {RowRepair::kReplayConvertibleRows, IndexRepair::kKeepRows},
    {RowRepair::kSave, IndexRepair::kRewrite},
    {RowRepair::kSave, IndexRepair::kRewriteRows},
    {RowRepair::kSave, IndexRepair::kKeepRows},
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

// The catalog still has the sequence of a column whose DROP COLUMN it has lost. Other entries can
// use that sequence, so it stays.
Task<> detach_orphaned_sequences(SessionContext& session, const RelationDescriptor& table) {
  for (const DescriptorPtr& sequence : co_await lock_owned_sequences(session, table)) {
    RelationDescriptor changed = *sequence;
    SequenceDefinition& definition = get_sequence(changed);
    if (definition.owner_column_index < table.columns.size() &&
        !table.columns[definition.owner_column_index].is_dropped)
      continue;
    definition.owner_table_oid = definition.owner_column_index = 0;
    co_await session.catalog.replace_entry(*sequence, std::move(changed));
  }
}

Task<DescriptorPtr> repair_table_storage(SessionContext& session, DescriptorPtr table,
                                         RepairMethod method, const Violations& violations) {
  const std::vector<RewriteRecord> records = co_await list_table_rewrites(session, *table);
  RewriteReplay replay(session, *table, records, violations);
  if (method.rows != RowRepair::kSave) co_await replay.adopt_later_definition();
  co_await replay.find_steps();
  const std::vector<TransferredRows> transfers =
      co_await find_transferred_rows(session, replay.get_table(), records);
  bool lacks_rows = false;
  for (const StoredRelation& relation : list_stored_relations(session.loop, replay.get_table())) {
    const size_t empty_count =
        co_await force_relation_version(session, relation.version, relation.shard_ids);
    if (relation.version.relation_id == replay.get_table().id && empty_count > 0 &&
        !replay.has_complete_source()) {
      lacks_rows = true;
      spdlog::warn(R"(table "{}" lacks rows on up to {} shards, because a replacement of its )"
                   "storage was lost there or in the catalog",
                   table->name, empty_count);
    }
  }
  if (replay.get_table().id != table->id) {
    table = co_await session.catalog.replace_entry(*table, replay.get_table());
    co_await detach_orphaned_sequences(session, *table);
  }
  co_await (method.rows == RowRepair::kSave
                ? replay.save_earlier_rows()
                : replay.copy_rows(method.rows == RowRepair::kReplayConvertibleRows));
  co_await replay.save_rows_of_lost_repair();
  for (const auto& [relation, shard_ids] : transfers) {
    co_await save_unconverted_rows(session, *table, relation, shard_ids,
                                   violations.get_saved_types());
  }
  co_await replay.save_later_rows();
  // remove_retired_relations drops the relations of the records that the catalog's shard has.
  for (const RewriteRecord& record : records) co_await add_rewrite_to_catalog(session, record);
  RelationDescriptor changed = *table;
  if (lacks_rows && changed.is_materialized_view())
    std::get<ViewDefinition>(changed.definition).is_populated = false;
  violations.relax_constraints(changed);
  // The last method must succeed even if a generated column's expression fails.
  if (method.indexes != IndexRepair::kKeepRows) co_await compute_derived_values(session, *table);
  co_await widen_exceeded_columns(session, table, changed);
  if (method.indexes == IndexRepair::kRewrite)
    co_return co_await rewrite_table(session, table, std::move(changed), "repairing");
  if (method.indexes == IndexRepair::kRewriteRows) {
    table = co_await rewrite_without_index_entries(session, table, std::move(changed));
    changed = *table;
  } else {
    co_await hide_lost_columns(session, table, changed);
  }
  for (IndexDescriptor& index : changed.indexes) index.has_outdated_entries = true;
  // The global entries of the primary key can be missing.
  changed.verified_id_block = 0;
  co_return co_await store_table_version(session, table, std::move(changed));
}

// Returns the result of find_max_revocation_count, up to which it makes the session's lock valid.
Task<uint32_t> accept_lost_revocations(SessionContext& session, uint32_t oid,
                                       uint32_t catalog_count) {
  const uint32_t max_count = co_await find_max_revocation_count(session.loop, oid, catalog_count);
  session.access_share_locks.renew_lock(oid, max_count);
  co_return max_count;
}

// Revokes the locks of all other transactions, also those whose count is a lost one up to
// `max_count`. All shards have the count of `entry`.
Task<DescriptorPtr> revoke_all_locks(SessionContext& session, uint32_t oid, DescriptorPtr entry,
                                     uint32_t max_count) {
  RelationDescriptor changed = *entry;
  uint32_t& count = changed.lock_revocation_count;
  do {
    count = co_await session.access_share_locks.revoke_locks(oid, count);
  } while (count <= max_count);
  co_return co_await session.catalog.replace_entry(*entry, std::move(changed));
}

Task<> repair_locked_table(SessionContext& session, DescriptorPtr table, RepairMethod method,
                           const Violations& violations) {
  const uint32_t max_count =
      co_await accept_lost_revocations(session, table->oid, table->lock_revocation_count);
  table = co_await repair_table_storage(session, table, method, violations);
  // A coordinator can have cached a relation that only the catalog has lost, such as that of a
  // TRUNCATE. The shards that still have it must refuse its reads too.
  co_await revoke_all_locks(session, table->oid, table, max_count);
}

// For a view or a sequence, of which the shards have only the revocation count.
Task<> repair_revocation_count(SessionContext& session, CatalogKey key, uint32_t oid) {
  const std::vector<ShardId> shard_ids = list_all_shards(session.loop.cluster_view);
  const auto get_version = [oid](const DescriptorPtr& entry) {
    return RelationVersion{make_revocation_relation_id(oid),
                           entry ? entry->lock_revocation_count : 0};
  };
  DescriptorPtr entry = co_await session.catalog.find_entry(key, SessionCatalog::Source::kCatalog);
  if (co_await has_relation_version(session.loop, get_version(entry), shard_ids)) co_return;
  session.settings.change_setting("lock_timeout", "100ms", /*is_local=*/true);
  entry = co_await session.catalog.lock_entry(key);
  const RelationVersion version = get_version(entry);
  if (co_await has_relation_version(session.loop, version, shard_ids)) co_return;
  const uint32_t max_count = co_await accept_lost_revocations(session, oid, version.version);
  co_await force_relation_version(session, version, shard_ids);
  if (entry) co_await revoke_all_locks(session, oid, entry, max_count);
}

Task<bool> try_repair_revocation_count(LoopContext& loop, CatalogKey key, uint32_t oid) {
  co_return !co_await try_in_new_session(loop, key.database_oid, [&](SessionContext& session) {
    return repair_revocation_count(session, key, oid);
  });
}

Task<> repair_table(SessionContext& session, DescriptorPtr listed, RepairMethod method,
                    const Violations& violations) {
  session.access_share_locks.allow_replaced_tables();
  const DescriptorPtr table = co_await lock_table_for_repair(session, *listed);
  if (!table) co_return;
  if (!co_await needs_repair(session, *table)) co_return;
  spdlog::warn(R"(repairing table "{}", of which an abandonment has lost a schema change)",
               table->name);
  // The conversions of a rewrite can call stored functions.
  StatementCompiler compiler(session);
  PortalTable portals;
  TransactionBlock block(session, portals);
  UtilityRunner commands(session, compiler, block, portals);
  session.portals = &portals;
  session.block = &block;
  session.commands = &commands;
  const absl::Cleanup remove_runner = [&session] {
    session.portals = nullptr;
    session.block = nullptr;
    session.commands = nullptr;
  };
  co_await run_as_owner(session, table->oid,
                        repair_locked_table(session, table, method, violations));
}

Task<> check_table(SessionContext& session, DescriptorPtr table, bool& is_consistent) {
  is_consistent = !co_await needs_repair(session, *table);
}

// What one call of try_repair_table passes to the next.
struct RepairProgress {
  // A full disk sets it, because each attempt fills the disk for all tables. Later attempts then
  // rewrite nothing.
  std::optional<TimePoint> retry_time;
  // The attempt that a lock timeout has interrupted. Two coordinators that started again with the
  // first method could interrupt each other forever.
  size_t method_index = 0;
  Violations violations;
};

// Returns false if it must be called again, as while a shard is unavailable.
Task<bool> try_repair_table(LoopContext& loop, DescriptorPtr table, RepairProgress& progress) {
  std::optional<TimePoint>& retry_time = progress.retry_time;
  if (retry_time > loop.event_loop.get_time()) co_return false;
  const auto run_transaction = [&](std::function<Task<>(SessionContext&)> work) {
    return try_in_new_session(loop, table->database_oid, std::move(work));
  };
  bool is_consistent = false;
  if (co_await run_transaction(
          [&](SessionContext& session) { return check_table(session, table, is_consistent); })) {
    co_return false;
  }
  if (is_consistent) co_return true;
  for (size_t index = std::exchange(progress.method_index, 0); index < kRepairMethods.size();
       ++index) {
    const RepairMethod method = kRepairMethods[index];
    Violations violations = std::exchange(progress.violations, {});
    if (retry_time && method.indexes != IndexRepair::kKeepRows) continue;
    const TimePoint start_time = loop.event_loop.get_time();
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
    if (error->sqlstate == SqlState::kLockNotAvailable) {
      progress.method_index = index;
      progress.violations = std::move(violations);
      break;
    }
    spdlog::warn(R"(could not repair table "{}": {})", table->name, error->message);
    if (error->sqlstate == SqlState::kDiskFull) {
      const TimePoint now = loop.event_loop.get_time();
      retry_time = retry_time ? now + kFullDiskIntervalFactor * (now - start_time) : now;
    }
    // An abandonment can have lost the type's version for good.
    if (is_repeatable_failure(*error) && error->cause != ErrorCause::kOtherTypeVersion) break;
  }
  co_return false;
}

Task<> invalidate_all_caches(SessionContext& session) {
  session.transaction.begin_statement();
  session.transaction.record_catalog_replacement();
  co_return;
}

// Ends early if another abandonment starts another repair.
Task<> repair_tables(LoopContext& loop, uint64_t abandonment_version) {
  std::set<uint32_t> finished_oids;
  std::map<uint32_t, RepairProgress> progress_by_oid;
  for (bool is_finished = false; !is_finished;) {
    co_await loop.event_loop.sleep_for(kRepairRetryInterval);
    if (loop.cluster_view.get_map().abandonment_version != abandonment_version) co_return;
    std::vector<DescriptorPtr> entries;
    is_finished = co_await try_list_all_entries(loop, entries);
    if (!co_await try_revive_sequence_states(loop)) is_finished = false;
    for (const DescriptorPtr& entry : entries) {
      if (!is_shared_relation(entry) || finished_oids.contains(entry->oid)) continue;
      if (co_await (entry->kind == RelationKind::kTable
                        ? try_repair_table(loop, entry, progress_by_oid[entry->oid])
                        : try_repair_revocation_count(loop, get_oid_key(*entry), entry->oid))) {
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

Task<> require_repaired_tables(SessionContext& session) {
  const uint64_t version = session.loop.cluster_view.get_map().abandonment_version;
  if (session.loop.recovery_state.repaired_abandonment_version == version) co_return;
  std::vector<DescriptorPtr> entries;
  if (!co_await try_list_all_entries(session.loop, entries))
    throw SqlError(SqlState::kSerializationFailure, "the catalog is unavailable");
  for (const DescriptorPtr& entry : entries) {
    if (entry->kind != RelationKind::kTable || !is_shared_relation(entry)) continue;
    try {
      if (!co_await needs_repair(session, *entry)) continue;
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kLockNotAvailable) throw;
    }
    throw SqlError(SqlState::kSerializationFailure,
                   R"(table "{}" has not been repaired since a worker was abandoned)", entry->name);
  }
  session.loop.recovery_state.repaired_abandonment_version = version;
}

Task<DescriptorPtr> discard_pending_replay(SessionContext& session, DescriptorPtr entry) {
  if (session.loop.cluster_view.get_map().abandonment_version == 0 ||
      entry->kind != RelationKind::kTable || !is_shared_relation(entry) || entry->is_partition() ||
      session.catalog.has_changed_entry(*entry) ||
      session.access_share_locks.has_shard_lock(entry->oid, LockMode::kAccessExclusive))
    co_return entry;
  if (!co_await needs_replay(session, *entry)) co_return entry;
  const uint32_t count = entry->lock_revocation_count;
  const uint32_t max_count = co_await accept_lost_revocations(session, entry->oid, count);
  std::set<RelationId> relation_ids;
  const auto add_relation = [&](const RelationDescriptor& relation) {
    relation_ids.insert(relation.id);
    for (const RelationVersion& index : list_index_storage(relation))
      relation_ids.insert(index.relation_id);
  };
  add_relation(*entry);
  // remove_retired_relations drops their sources and manifests.
  for (const RewriteRecord& record : co_await list_table_rewrites(session, *entry)) {
    if (!record.is_transfer()) add_relation(record.target);
    co_await add_rewrite_to_catalog(session, record);
  }
  const std::vector<ShardId> shard_ids = list_all_shards(session.loop.cluster_view);
  for (const RelationId id : relation_ids)
    co_await force_relation_version(session, {id, 0}, shard_ids);
  co_await force_relation_version(session, {make_revocation_relation_id(entry->oid), count},
                                  shard_ids);
  RelationDescriptor empty_table = *entry;
  assign_relation_id(session, empty_table);
  co_await create_on_shards(session, empty_table);
  entry = co_await session.catalog.replace_entry(*entry, std::move(empty_table));
  co_return co_await revoke_all_locks(session, entry->oid, entry, max_count);
}

void repair_tables_after_abandonments(LoopContext& loop) {
  loop.cluster_view.add_listener([&loop, known_version = std::optional<uint64_t>()]() mutable {
    const uint64_t version = loop.cluster_view.get_map().abandonment_version;
    const std::optional<uint64_t> previous_version = std::exchange(known_version, version);
    if (version == previous_version.value_or(0)) return;
    // A coordinator with an older map can have cached definitions that the catalog has lost.
    if (previous_version) {
      loop.event_loop.spawn_task(run_in_background(loop, /*database_oid=*/0,
                                                   "invalidate the caches", invalidate_all_caches));
    }
    loop.event_loop.spawn_task(repair_tables(loop, version));
    start_index_verification(loop);
  });
}

}  // namespace tessera
