#include "coordinator/commands/ddl/lost_tables.h"

#include <algorithm>
#include <vector>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/relation_versions.h"
#include "coordinator/commands/ddl/revocation_counts.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/schema/catalog/catalog_rows.h"

namespace tessera {
namespace {

// The check of a table with unavailable shards is repeated after this time.
constexpr Duration kPartialCheckLifetime = 1s;

enum class TableState : uint8_t {
  kIntact,
  // The available shards agree with the catalog, or DDL has prevented the check.
  kUnverified,
  kLost,
};

// Throws like has_relation_version.
Task<TableState> compare_with_shards(LoopContext& loop, const RelationDescriptor& table) {
  TableState state = TableState::kIntact;
  for (StoredRelation& relation : list_stored_relations(loop, table)) {
    const auto is_unavailable = [&](ShardId shard_id) {
      return !has_live_majority(loop.cluster_view.get_map(), shard_id);
    };
    if (std::erase_if(relation.shard_ids, is_unavailable) > 0) state = TableState::kUnverified;
    if (!co_await has_relation_version(loop, relation.version, relation.shard_ids))
      co_return TableState::kLost;
  }
  co_return state;
}

// Uses the committed definition, because that of the caller can be outdated or uncommitted.
Task<TableState> fetch_table_state(LoopContext& loop, SessionTransaction& transaction,
                                   const RelationDescriptor& table) {
  if (!has_live_majority(loop.cluster_view.get_map(), 0)) co_return TableState::kUnverified;
  const CatalogKey key{.database_oid = table.database_oid, .oid = table.get_root_oid()};
  const auto read_entry = [&] {
    return read_committed_entry(transaction, loop.catalog_plans, key, /*expected_oid=*/0);
  };
  const DescriptorPtr root = co_await read_entry();
  if (!root || root->kind != RelationKind::kTable) co_return TableState::kUnverified;
  try {
    const TableState state = co_await compare_with_shards(loop, *root);
    if (state != TableState::kLost) co_return state;
  } catch (const SqlError& error) {
    // Each shard still rejects a request for another version.
    if (error.sqlstate != SqlState::kLockNotAvailable) throw;
    co_return TableState::kUnverified;
  }
  // DDL can have committed since the first read.
  const DescriptorPtr current = co_await read_entry();
  const bool is_unchanged = current && current->id == root->id && current->version == root->version;
  co_return is_unchanged ? TableState::kLost : TableState::kUnverified;
}

// Throws 55000 instead of returning kLost.
Task<TableState> check_table_state(LoopContext& loop, SessionTransaction& transaction,
                                   const RelationDescriptor& table) {
  const uint64_t abandonment_version = loop.cluster_view.get_map().abandonment_version;
  const TableState state = co_await fetch_table_state(loop, transaction, table);
  if (state == TableState::kLost) {
    throw SqlError(
        SqlState::kObjectNotInPrerequisiteState,
        R"(table "{}" is lost: an abandonment has lost its schema change on some shards)",
        table.name)
        .with_hint("Drop the table. `tessera restore URL --table` can then restore it.");
  }
  RecoveryState& recovery = loop.recovery_state;
  if (abandonment_version != loop.cluster_view.get_map().abandonment_version) co_return state;
  if (std::exchange(recovery.checked_abandonment_version, abandonment_version) !=
      abandonment_version)
    recovery.table_check_expiry_times.clear();
  recovery.table_check_expiry_times[table.get_root_oid()] =
      state == TableState::kIntact ? TimePoint::max()
                                   : loop.event_loop.get_time() + kPartialCheckLifetime;
  co_return state;
}

// Whether `table` has got its relation before the last abandonment.
bool precedes_abandonment(const ClusterMap& map, const RelationDescriptor& table) {
  return map.abandonment_version != 0 && table.kind == RelationKind::kTable &&
         table.persistence != RelationPersistence::kTemporary && table.id >= kFirstUserRelationId &&
         table.id >> kIdBlockBitCount <= map.lost_id_block;
}

// Returns until when the last check of `table` is valid.
TimePoint get_check_expiry_time(const LoopContext& loop, const RelationDescriptor& table) {
  const RecoveryState& recovery = loop.recovery_state;
  const auto entry = recovery.table_check_expiry_times.find(table.get_root_oid());
  const bool is_checked =
      entry != recovery.table_check_expiry_times.end() &&
      recovery.checked_abandonment_version == loop.cluster_view.get_map().abandonment_version;
  return is_checked ? entry->second : TimePoint::min();
}

// Whether no check of `table` has covered all of its shards since the last abandonment.
bool needs_complete_check(const LoopContext& loop, const RelationDescriptor& table) {
  return precedes_abandonment(loop.cluster_view.get_map(), table) && !table.is_partition() &&
         get_check_expiry_time(loop, table) != TimePoint::max();
}

}  // namespace

bool can_be_lost(const LoopContext& loop, const RelationDescriptor& table) {
  return precedes_abandonment(loop.cluster_view.get_map(), table) &&
         get_check_expiry_time(loop, table) <= loop.event_loop.get_time();
}

Task<> reject_lost_table(LoopContext& loop, SessionTransaction& transaction,
                         const RelationDescriptor& table) {
  co_await check_table_state(loop, transaction, table);
}

Task<> reject_lost_tables(SessionContext& session) {
  LoopContext& loop = session.loop;
  if (loop.cluster_view.get_map().abandonment_version == 0) co_return;
  std::vector<DescriptorPtr> entries;
  if (!co_await try_list_all_entries(loop, entries))
    throw SqlError(SqlState::kSerializationFailure, "the catalog is unavailable");
  for (const DescriptorPtr& entry : entries) {
    if (!needs_complete_check(loop, *entry)) continue;
    if (co_await check_table_state(loop, session.transaction, *entry) == TableState::kIntact)
      continue;
    throw SqlError(SqlState::kSerializationFailure,
                   R"(could not check table "{}" since a worker was abandoned)", entry->name);
  }
}

Task<DescriptorPtr> replace_lost_table(SessionContext& session, DescriptorPtr entry) {
  if (!needs_complete_check(session.loop, *entry) || session.catalog.has_changed_entry(*entry) ||
      session.access_share_locks.has_shard_lock(entry->oid, LockMode::kAccessExclusive))
    co_return entry;
  if (co_await fetch_table_state(session.loop, session.transaction, *entry) != TableState::kLost)
    co_return entry;
  const uint32_t max_count =
      co_await reset_revocation_count(session, entry->oid, entry->lock_revocation_count);
  for (const StoredRelation& relation : list_stored_relations(session.loop, *entry))
    co_await force_relation_version(session, {relation.version.relation_id, 0}, relation.shard_ids);
  RelationDescriptor empty_table = *entry;
  assign_relation_id(session, empty_table);
  co_await create_on_shards(session, empty_table);
  entry = co_await session.catalog.replace_entry(*entry, std::move(empty_table));
  // A coordinator can have cached a relation that only the catalog has lost, such as that of a
  // TRUNCATE. The shards that still have it must refuse its reads too.
  co_return co_await revoke_all_locks(session, entry->oid, entry, max_count);
}

}  // namespace tessera
