#include "coordinator/commands/partitions/retired_rows.h"

#include <spdlog/spdlog.h>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/index_definition.h"

namespace tessera {
namespace {

// A batch holds the table's catalog entry, for which DDL waits.
constexpr size_t kDeletionBatchRowCount = 16384;
constexpr size_t kMinShardRowCount = 32;

// Returns the number of deleted rows. A `shard_row_limit` of 0 is no limit.
Task<uint64_t> run_retired_deletion(SessionContext& session, const RelationDescriptor& root,
                                    uint32_t shard_row_limit) {
  const auto table = std::make_shared<RelationDescriptor>(root);
  table->partition_scope = PartitionScope::kRetired;
  table->foreign_keys.clear();
  table->referencing_keys.clear();
  // An index that was being built at the retirement can lack entries, even because its expression
  // fails, and its entry with the same key can belong to another row. Writers expect both in this
  // state.
  for (IndexDescriptor& index : table->indexes) {
    if (index.state == IndexState::kValid) index.state = IndexState::kDroppingDeleteOnly;
  }
  DeleteNode deletion;
  co_await run_unauthorized_binding(session, [&](const BindingContext& context) {
    deletion.indexes = bind_maintained_indexes(*table, context);
  });
  std::erase_if(deletion.indexes,
                [](const BoundIndex& index) { return index.is_primary_key() && !index.is_global; });
  ScanNode scan{.relation = table};
  scan.shard_row_limit = shard_row_limit;
  const auto plan = create_internal_plan(make_plan_node(
      GatherNode{}, make_plan_node(std::move(deletion), make_plan_node(std::move(scan)))));
  session.transaction.begin_statement(/*is_last_statement=*/false, IsolationLevel::kReadCommitted);
  co_return co_await count_affected_rows(session.transaction.start_execution(
      plan, {}, session.transaction.get_distributed_transaction(),
      /*allows_whole_statement=*/false));
}

// No plan depends on the list, so the table keeps its version.
Task<DescriptorPtr> clear_retired_rows(SessionContext& session, DescriptorPtr root) {
  RelationDescriptor changed = *root;
  PartitionTree tree = root->partitioning.get_tree();
  tree.retired_rows.clear();
  changed.partitioning = Partitioning(std::move(tree));
  co_return co_await session.catalog.replace_entry(*root, std::move(changed));
}

// Whether a new row can have the partition key of one of `rows`.
bool is_key_reusable(const Partitioning& partitioning, const RetiredRows& rows) {
  if (!rows.bound) return true;
  const PartitionBound& bound = *rows.bound;
  const Partition& parent = partitioning.get_partition(rows.ancestor_oid);
  return std::ranges::any_of(partitioning.list_children(parent.oid), [&](const Partition* child) {
    return bound.is_default || child->bound.is_default ||
           are_bounds_overlapping(parent, bound, child->bound);
  });
}

Task<> delete_retired_batch(SessionContext& session, uint32_t root_oid, bool& is_finished) {
  const DescriptorPtr root =
      co_await session.catalog.lock_entry(session.catalog.make_oid_key(root_oid));
  is_finished = !root || root->is_partition() || root->partitioning.get_tree().retired_rows.empty();
  if (is_finished) co_return;
  const size_t shard_count =
      root->is_hash_distributed() ? session.loop.cluster_view.get_shard_count() : 1;
  const size_t row_limit = std::max(kMinShardRowCount, kDeletionBatchRowCount / shard_count);
  if (co_await run_retired_deletion(session, *root, row_limit) > 0) co_return;
  co_await clear_retired_rows(session, root);
  spdlog::info(R"(deleted the rows of former partitions of table "{}")", root->name);
}

}  // namespace

Task<DescriptorPtr> delete_retired_rows(SessionContext& session, DescriptorPtr root) {
  if (root->partitioning.get_tree().retired_rows.empty()) co_return root;
  co_await run_retired_deletion(session, *root, /*shard_row_limit=*/0);
  co_return co_await clear_retired_rows(session, root);
}

Task<DescriptorPtr> delete_conflicting_rows(SessionContext& session, DescriptorPtr root) {
  const bool has_unique_entries = has_global_primary_key(*root) ||
                                  std::ranges::any_of(root->indexes, &IndexDescriptor::is_unique);
  const bool can_conflict =
      has_unique_entries &&
      std::ranges::any_of(root->partitioning.get_tree().retired_rows, [&](const RetiredRows& rows) {
        return is_key_reusable(root->partitioning, rows);
      });
  // Only its own session can access a temporary table.
  if (!can_conflict && root->persistence != RelationPersistence::kTemporary) co_return root;
  co_return co_await delete_retired_rows(session, root);
}

Task<> delete_retired_rows_gradually(LoopContext& loop, uint32_t database_oid, uint32_t root_oid) {
  for (bool is_finished = false; !is_finished;) {
    const TimePoint start_time = loop.event_loop.get_time();
    const std::function<Task<>(SessionContext&)> delete_batch = [&](SessionContext& session) {
      return delete_retired_batch(session, root_oid, is_finished);
    };
    if (const auto error = co_await try_in_new_session(loop, database_oid, delete_batch))
      throw SqlError(*error);
    co_await loop.event_loop.sleep_for(loop.event_loop.get_time() - start_time);
  }
}

}  // namespace tessera
