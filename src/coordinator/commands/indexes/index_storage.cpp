#include "coordinator/commands/indexes/index_storage.h"

#include <absl/strings/str_replace.h>

#include <map>

#include "coordinator/commands/ddl/table_loader.h"
#include "coordinator/commands/indexes/online_changes.h"
#include "coordinator/commands/partitions/partition_ddl.h"
#include "coordinator/commands/partitions/retired_rows.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "sql/binder/index_definition.h"
#include "sql/executor/index/index_entries.h"

namespace tessera {
namespace {

using TaskKind = IndexTaskNode::Kind;

constexpr size_t kMaxIndexCount = 1000;
// Bound the time for which one transaction of a backfill keeps its rows locked.
constexpr size_t kMaxBackfillShardCount = 16;
constexpr size_t kBackfillRowCount = 4096;
// For an index whose backfill locks only the rows that are being changed.
constexpr size_t kUnlockedBackfillRowCount = 32768;

ExpressionPtr make_integer(int64_t number) {
  return make_constant(Value::from_integer(number), TypeId::kInt8);
}

void describe_build_error(SqlError& error) {
  if (error.sqlstate != SqlState::kUniqueViolation) return;
  error.message = fmt::format(R"(could not create unique index "{}")", error.constraint_name);
  absl::StrReplaceAll({{") already exists.", ") is duplicated."}}, &error.detail);
}

Task<std::vector<Row>> read_task_results(SessionContext& session, PlanNodePtr root) {
  const auto execution = session.transaction.start_plan(create_internal_plan(std::move(root)), {});
  const SessionProgress::RowCounter counter(session.progress, *execution);
  try {
    co_return co_await read_all_rows(*execution);
  } catch (SqlError& error) {
    describe_build_error(error);
    throw;
  }
}

PlanNodePtr plan_whole_table_task(IndexTaskNode task, DescriptorPtr table) {
  return make_plan_node(
      GatherNode{},
      make_plan_node(std::move(task), make_plan_node(ScanNode{.relation = std::move(table)})));
}

Task<BoundIndex> bind_built_index(SessionContext& session, const RelationDescriptor& table,
                                  uint32_t position) {
  std::optional<BoundIndex> index;
  co_await run_binding(session, [&](const BindingContext& context) {
    index = bind_table_index(table, position, context);
  });
  co_return std::move(index).value();
}

// Returns the number of entries.
Task<int64_t> compare_entries(SessionContext& session, DescriptorPtr table, IndexList indexes) {
  const std::vector<Row> rows = co_await read_task_results(
      session, plan_whole_table_task({TaskKind::kCheck, indexes}, table));
  int64_t total_count = 0;
  for (size_t number = 0; number < indexes.size(); ++number) {
    int64_t expected_count = 0;
    int64_t stored_count = 0;
    int64_t checksum = 0;
    for (const Row& row : rows) {
      if (row[0].get_integer() != static_cast<int64_t>(number)) continue;
      expected_count += row[1].get_integer();
      stored_count += row[2].get_integer();
      checksum ^= row[3].get_integer();
    }
    if (expected_count != stored_count || checksum != 0) {
      throw SqlError(SqlState::kIndexCorrupted, R"(index "{}" does not match table "{}")",
                     indexes[number].descriptor.name, table->name)
          .with_detail(fmt::format("It has {} entries; the rows imply {}{} entries.", stored_count,
                                   expected_count, expected_count == stored_count ? " other" : ""))
          .with_hint("Rebuild it with REINDEX.");
    }
    total_count += stored_count;
  }
  co_return total_count;
}

class Backfill {
 public:
  Backfill(SessionContext& session, DescriptorPtr table, BoundIndex index)
      : session_(session), table_(std::move(table)), index_(std::move(index)) {
    for (const ShardId shard_id :
         list_relation_shards(*table_, session.loop.cluster_view.get_shard_count())) {
      pending_shards_[shard_id] = {};
    }
  }

  Task<> run_batches() {
    while (!pending_shards_.empty()) {
      const std::vector<ShardId> shard_ids = select_shards();
      std::vector<Row> results;
      co_await run_own_transaction(session_, [&] { return run_batch(shard_ids, results); });
      record_progress(shard_ids, results);
    }
  }

 private:
  struct Progress {
    std::string next_key;
    // The row with `next_key` was locked in the last attempt.
    bool is_blocked = false;
  };

  // A transaction that waits for a lock has one row, so that it delays no writer meanwhile.
  [[nodiscard]] std::vector<ShardId> select_shards() const {
    std::vector<ShardId> shard_ids;
    for (const auto& [shard_id, progress] : pending_shards_) {
      if (progress.is_blocked) return {shard_id};
      shard_ids.push_back(shard_id);
      if (shard_ids.size() == kMaxBackfillShardCount) break;
    }
    return shard_ids;
  }

  Task<> run_batch(const std::vector<ShardId>& shard_ids, std::vector<Row>& results) {
    const bool waits = pending_shards_.at(shard_ids[0]).is_blocked;
    ValuesNode starts;
    for (const ShardId shard_id : shard_ids) {
      starts.rows.push_back(
          {make_integer(shard_id),
           make_constant(Value::from_string(pending_shards_.at(shard_id).next_key),
                         TypeId::kBytea)});
    }
    ScanNode scan{.relation = table_};
    scan.input_use = ScanNode::InputUse::kStartKey;
    const size_t row_count =
        index_.needs_backfill_locks() ? kBackfillRowCount : kUnlockedBackfillRowCount;
    scan.shard_row_limit = waits ? 1 : row_count / shard_ids.size();
    PlanNodePtr task = make_plan_node(
        IndexTaskNode{waits ? TaskKind::kWaitingBackfill : TaskKind::kBackfill, {index_}},
        make_plan_node(std::move(scan)));
    results = co_await read_task_results(
        session_,
        make_plan_node(KeyedGatherNode{}, make_plan_node(std::move(starts)), std::move(task)));
  }

  // A shard without a result is finished.
  void record_progress(const std::vector<ShardId>& shard_ids, const std::vector<Row>& results) {
    std::map<ShardId, Progress> unfinished_shards;
    for (const Row& result : results) {
      const auto shard_id = static_cast<ShardId>(result[0].get_integer());
      const std::string next_key(result[1].get_string());
      unfinished_shards[shard_id] = {next_key, next_key == pending_shards_.at(shard_id).next_key};
    }
    for (const ShardId shard_id : shard_ids) pending_shards_.erase(shard_id);
    pending_shards_.merge(unfinished_shards);
  }

  SessionContext& session_;
  DescriptorPtr table_;
  BoundIndex index_;
  std::map<ShardId, Progress> pending_shards_;
};

}  // namespace

void check_index_count(const RelationDescriptor& table) {
  const auto is_covered = [&](const IndexDescriptor& index) {
    return table.is_covered(index.partition_oid);
  };
  if (std::cmp_less(std::ranges::count_if(table.indexes, is_covered), kMaxIndexCount)) return;
  throw SqlError(SqlState::kProgramLimitExceeded, "tables can have at most {} indexes",
                 kMaxIndexCount);
}

Task<> build_index(SessionContext& session, DescriptorPtr table, uint32_t position) {
  if (position != BoundIndex::kPrimaryKey && table->indexes[position].is_deferrable()) {
    // The existing rows are verified at once.
    const auto copy = std::make_shared<RelationDescriptor>(*table);
    copy->indexes[position].timing = ConstraintTiming::kImmediate;
    table = copy;
  }
  const BoundIndex index = co_await bind_built_index(session, *table, position);
  const auto plan = create_internal_plan(plan_whole_table_task({TaskKind::kBuild, {index}}, table));
  const SessionProgress::Scope progress(session.progress, "CREATE INDEX", table.get());
  session.progress.set_index_oid(index.is_primary_key() ? table->primary_key_oid
                                                        : index.descriptor.oid);
  session.progress.start_phase("building index: scanning table");
  session.transaction.begin_statement();
  try {
    co_await run_load(session, table->id, {&index.descriptor, 1}, plan);
  } catch (SqlError& error) {
    describe_build_error(error);
    throw;
  }
}

Task<> backfill_index(SessionContext& session, DescriptorPtr table, uint32_t position) {
  session.progress.set_index_oid(table->indexes[position].oid);
  session.progress.start_phase("building index: scanning table");
  BoundIndex index = co_await bind_built_index(session, *table, position);
  Backfill backfill(session, std::move(table), std::move(index));
  co_await backfill.run_batches();
}

Task<int64_t> check_indexes(SessionContext& session, DescriptorPtr table) {
  // An index has entries for all partitions, and can have some for the rows of former ones.
  if (table->is_partition() || !table->partitioning.get_tree().retired_rows.empty())
    table = co_await delete_retired_rows(session, co_await lock_root_table(session, *table));
  for (const IndexDescriptor& index : table->indexes) require_current_entries(index);
  IndexList indexes;
  co_await run_binding(session, [&](const BindingContext& context) {
    indexes = bind_maintained_indexes(*table, context);
  });
  std::erase_if(indexes, [](const BoundIndex& index) {
    return index.descriptor.state != IndexState::kValid ||
           (index.is_primary_key() && !index.is_global);
  });
  const auto inverted_indexes = std::ranges::partition(
      indexes, [](const BoundIndex& index) { return !index.descriptor.is_inverted; });
  int64_t total_count =
      co_await compare_entries(session, table, {indexes.begin(), inverted_indexes.begin()});
  for (const BoundIndex& index : inverted_indexes)
    total_count += co_await compare_entries(session, table, {index});
  co_return total_count;
}

Task<> check_index(SessionContext& session, DescriptorPtr table, uint32_t position) {
  IndexList indexes;
  indexes.push_back(co_await bind_built_index(session, *table, position));
  co_await compare_entries(session, table, std::move(indexes));
}

}  // namespace tessera
