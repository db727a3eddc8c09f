#include "sql/executor/operator.h"

#include <utility>

#include "sql/executor/broadcast.h"
#include "sql/executor/dml/conflict_finder.h"
#include "sql/executor/dml/trigger_operators.h"
#include "sql/executor/operators/update_lock_operator.h"
#include "sql/executor/plan_statistics.h"
#include "sql/executor/spill/cte_store.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {

namespace {

class RowByRowOperator final : public Operator {
 public:
  explicit RowByRowOperator(OperatorPtr input) : input_(std::move(input)) {}

  Task<bool> read_batch(RowBatch& batch, size_t /*max_row_count*/) override {
    return input_->read_batch(batch, 1);
  }
  void set_row_limit(uint64_t row_count) override { input_->set_row_limit(row_count); }

 private:
  OperatorPtr input_;
};

// For ConflictAction::has_deferrable_arbiter: fails if `insert` inserts a row.
class DeferrableArbiterOperator final : public Operator {
 public:
  DeferrableArbiterOperator(OperatorPtr insert, ExecutionContext& context)
      : insert_(std::move(insert)), context_(context) {
    context.allows_whole_statement = false;
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const uint64_t earlier_row_count = context_.affected_row_count;
    const bool has_more = co_await insert_->read_batch(batch, max_row_count);
    if (context_.affected_row_count != earlier_row_count) throw_deferrable_arbiter();
    co_return has_more;
  }

 private:
  OperatorPtr insert_;
  ExecutionContext& context_;
};

// Calls SessionServices::record_write once for `write`, before its parent gets a row.
class WriteRecordingOperator final : public Operator {
 public:
  // With `needs_row`, the write's result is locked only if it affects a row.
  WriteRecordingOperator(OperatorPtr write, bool is_increment, bool needs_row,
                         ExecutionContext& context)
      : write_(std::move(write)),
        is_increment_(is_increment),
        needs_row_(needs_row),
        context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const uint64_t earlier_row_count = context_.affected_row_count;
    const bool has_more = co_await write_->read_batch(batch, max_row_count);
    const bool has_row = context_.affected_row_count != earlier_row_count;
    if ((has_row || !has_more) && !std::exchange(is_recorded_, true)) {
      context_.services->record_write(*context_.plan, is_increment_ && has_row,
                                      has_row || !needs_row_);
    }
    co_return has_more;
  }

 private:
  OperatorPtr write_;
  const bool is_increment_;
  const bool needs_row_;
  bool is_recorded_ = false;
  ExecutionContext& context_;
};

class OperatorFactory {
 public:
  OperatorFactory(const PlanNode& node, ExecutionContext& context)
      : node_(node), context_(context) {}

  OperatorPtr operator()(const ValuesNode& values) {
    return create_values_operator(values, context_);
  }
  OperatorPtr operator()(const FunctionScanNode& series) {
    return create_function_scan_operator(series, context_);
  }
  OperatorPtr operator()(const VirtualTableNode& table) {
    return create_virtual_table_operator(table, context_);
  }
  OperatorPtr operator()(const CopySourceNode& source) {
    return create_source_operator(context_.services->open_copy_source(), source.column_count,
                                  context_);
  }
  OperatorPtr operator()(const ScanNode& scan) {
    if (context_.access == nullptr) {
      throw SqlError(SqlState::kInternalError, "table scan is outside a fragment");
    }
    return create_scan_operator(scan, context_);
  }
  OperatorPtr operator()(const FilterNode& filter) {
    return create_filter_operator(filter, create_input(), context_);
  }
  OperatorPtr operator()(const ProjectNode& project) {
    return create_project_operator(project.expressions, create_input(), context_);
  }
  OperatorPtr operator()(const AggregateNode& aggregate) {
    if (aggregate.is_input_sorted)
      return create_sorted_aggregate_operator(aggregate, create_input(), context_);
    return create_aggregate_operator(aggregate, create_input(), context_);
  }
  OperatorPtr operator()(const DistinctNode& distinct) {
    return create_distinct_operator(distinct, create_input(), context_);
  }
  OperatorPtr operator()(const SortNode& sort) {
    if (sort.presorted_key_count > 0)
      return create_incremental_sort_operator(sort, create_input(), context_);
    return create_sort_operator(sort.keys, create_input(), context_);
  }
  OperatorPtr operator()(const LimitNode& /*limit*/) {
    return create_limit_operator(node_, create_input(), context_);
  }
  OperatorPtr operator()(const LockNode& lock) {
    if (lock.policy.wait_policy == LockWaitPolicy::kNoWait) context_.access->limit_commit_waits();
    if (lock.key_change_condition) context_.access->make_row_locks_tentative();
    return create_locked_input(lock);
  }
  OperatorPtr operator()(const UpdateNode& update) {
    if (update.escrow || (update.speculation && context_.access->can_speculate() &&
                          context_.access->get_shards().size() == 1)) {
      return add_returning(update.returning,
                           create_increment_operator(update, get_scan(), create_input(), context_));
    }
    OperatorPtr write = create_update_operator(
        update, *get_scan().relation,
        create_update_lock_operator(get_scan(), update, create_input(), context_), context_);
    if (update.returns_old_row) return write;
    return add_returning(update.returning, std::move(write));
  }
  OperatorPtr operator()(const DeleteNode& deletion) {
    return add_returning(
        deletion.returning,
        create_delete_operator(
            deletion, *get_scan().relation,
            create_locked_input({.policy = {kUpdateLock}, .precedes_write = true}), context_));
  }
  OperatorPtr operator()(const InsertNode& insert) {
    return add_returning(insert.returning, create_insert_operator(insert, context_));
  }
  OperatorPtr operator()(const GatherNode& gather) {
    OperatorPtr result = find_scan(node_)->shard_lookup
                             ? create_global_lookup_operator(node_, context_)
                             : create_gather_operator(node_, context_);
    result = add_write_recording(std::move(result), gather.is_increment, /*needs_row=*/true);
    // A request that takes locks must be read to its end, even if the parent stops early.
    if (gather.fragment.takes_locks && &node_ != context_.plan->root.get()) {
      return create_sort_operator({}, std::move(result), context_);
    }
    return result;
  }
  OperatorPtr operator()(const TriggerNode& /*trigger*/) {
    return create_trigger_operator(node_, create_input(), context_);
  }
  OperatorPtr operator()(const MergeNode& /*merge*/) {
    return create_merge_actions_operator(node_, create_input(), context_);
  }
  OperatorPtr operator()(const RelocateNode& /*relocate*/) {
    return create_relocate_operator(node_, create_input(), context_);
  }
  OperatorPtr operator()(const IndexTaskNode& task) {
    return create_index_task_operator(task, get_scan(), create_input(), context_);
  }
  OperatorPtr operator()(const GlobalEntriesNode& entries) {
    return create_global_entries_operator(entries, context_);
  }
  OperatorPtr operator()(const RoutedInsertNode& insert) {
    OperatorPtr input = create_input();
    if (insert.on_conflict && !insert.on_conflict->dependent_subqueries.empty())
      input = create_conflict_input_operator(*insert.on_conflict, std::move(input), context_);
    OperatorPtr result = spans_shards(insert.on_conflict, *insert.relation, insert.indexes)
                             ? create_global_upsert_operator(node_, std::move(input), context_)
                             : create_routed_insert_operator(node_, std::move(input), context_);
    if (!insert.on_conflict) return result;
    result = add_write_recording(std::move(result), insert.is_increment,
                                 /*needs_row=*/insert.on_conflict->assignments.empty());
    if (!insert.on_conflict->has_deferrable_arbiter) return result;
    return std::make_unique<DeferrableArbiterOperator>(std::move(result), context_);
  }
  OperatorPtr operator()(const RoutedLockNode& /*lock*/) {
    return create_routed_lock_operator(node_, create_input(), context_);
  }
  OperatorPtr operator()(const KeyedGatherNode& /*gather*/) {
    return create_keyed_gather_operator(node_, create_input(), context_);
  }
  OperatorPtr operator()(const JoinNode& /*join*/) { return create_join_operator(node_, context_); }
  OperatorPtr operator()(const LateralJoinNode& /*join*/) {
    return create_lateral_join_operator(node_, context_);
  }
  OperatorPtr operator()(const SetOperationNode& /*operation*/) {
    return create_set_operator(node_, context_);
  }
  OperatorPtr operator()(const RecursiveUnionNode& /*recursion*/) {
    return create_recursive_union_operator(node_, context_);
  }
  OperatorPtr operator()(const PagedReadNode& /*read*/) {
    return create_paged_read_operator(node_, context_);
  }
  OperatorPtr operator()(const ForEachChunkNode& /*loop*/) {
    return create_for_each_chunk_operator(node_, context_);
  }
  OperatorPtr operator()(const WorkTableNode& table) {
    return create_work_table_operator(table, context_);
  }
  OperatorPtr operator()(const BroadcastScanNode& scan) {
    return create_broadcast_operator(scan, context_);
  }
  OperatorPtr operator()(const CteScanNode& scan) { return context_.ctes->create_scan(scan); }
  OperatorPtr operator()(const WindowNode& window) {
    return create_window_operator(window, create_input(), context_);
  }
  OperatorPtr operator()(const ProjectSetNode& project) {
    return create_project_set_operator(project, create_input(), context_);
  }

 private:
  OperatorPtr add_write_recording(OperatorPtr write, bool is_increment, bool needs_row) {
    if (context_.plan->speculation.role != SpeculationRole::kCompound) return write;
    return std::make_unique<WriteRecordingOperator>(std::move(write), is_increment, needs_row,
                                                    context_);
  }

  OperatorPtr create_input() { return create_operator(*node_.inputs[0], context_); }

  OperatorPtr create_locked_input(const LockNode& lock) {
    return create_lock_operator(get_scan(), lock, create_input(), context_);
  }

  [[nodiscard]] const ScanNode& get_scan() const {
    const ScanNode* scan = find_scan(node_);
    if (scan == nullptr) throw SqlError(SqlState::kInternalError, "row lock has no table scan");
    return *scan;
  }

  OperatorPtr add_returning(const ExpressionList& returning, OperatorPtr write) {
    if (returning.empty()) return write;
    return create_project_operator(returning, std::move(write), context_);
  }

  const PlanNode& node_;
  ExecutionContext& context_;
};

}  // namespace

OperatorPtr create_operator(const PlanNode& node, ExecutionContext& context) {
  OperatorPtr result = std::visit(OperatorFactory(node, context), node.operation);
  if (node.is_row_by_row) result = std::make_unique<RowByRowOperator>(std::move(result));
  if (context.statistics == nullptr) return result;
  return create_measuring_operator(node, std::move(result), context);
}

}  // namespace tessera
