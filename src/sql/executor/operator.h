#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "sql/executor/execution_context.h"
#include "sql/plan/plan.h"
#include "sql/plan/row_batch.h"

namespace tessera {

// One execution of a plan node. The node and the context outlive it.
//
// An operator evaluates and locks no more rows than its parent requests, so LIMIT is lazy. Sources
// of rows call yield_if_needed before each batch but the first, and return even if the batch is
// empty, so the loops of their parents need not yield.
class Operator {
 public:
  virtual ~Operator() = default;
  // Replaces `batch` with the next rows, possibly none, which the caller can modify. At most
  // `max_row_count`, which is from 1 to kBatchRowCount. Returns false if no rows follow these, and
  // is then not called again. Throws SqlError.
  virtual Task<bool> read_batch(RowBatch& batch, size_t max_row_count) = 0;
  // Promises, before the first read_batch, that only the first `row_count` rows will be read.
  virtual void set_row_limit(uint64_t /*row_count*/) {}
  // Before the first read_batch: lets a Gather send its request with the current variables.
  virtual Task<> prefetch_rows() { co_return; }
};

using OperatorPtr = std::unique_ptr<Operator>;

// Read the last two columns of a scan's row.
inline ShardId get_scanned_shard(std::span<const Value> row) {
  return static_cast<ShardId>(row[row.size() - 2].get_integer());
}
inline std::string_view get_scanned_key(std::span<const Value> row) {
  return row.back().get_string();
}

// Creates the operators of the tree `node`, down to its fragments.
OperatorPtr create_operator(const PlanNode& node, ExecutionContext& context);

// source_operators.cpp
OperatorPtr create_values_operator(const ValuesNode& node, ExecutionContext& context);
OperatorPtr create_function_scan_operator(const FunctionScanNode& node, ExecutionContext& context);
OperatorPtr create_project_set_operator(const ProjectSetNode& node, OperatorPtr input,
                                        ExecutionContext& context);
OperatorPtr create_virtual_table_operator(const VirtualTableNode& node, ExecutionContext& context);
OperatorPtr create_source_operator(std::unique_ptr<RowSource> source, size_t column_count,
                                   ExecutionContext& context);

// streaming_operators.cpp
OperatorPtr create_filter_operator(const FilterNode& node, OperatorPtr input,
                                   ExecutionContext& context);
OperatorPtr create_project_operator(const ExpressionList& expressions, OperatorPtr input,
                                    ExecutionContext& context);
OperatorPtr create_distinct_operator(const DistinctNode& node, OperatorPtr input,
                                     ExecutionContext& context);
// `node` is a LimitNode.
OperatorPtr create_limit_operator(const PlanNode& node, OperatorPtr input,
                                  ExecutionContext& context);

// sort_operator.cpp. Without `keys`, it reads all of its input and then returns it unchanged.
OperatorPtr create_sort_operator(std::span<const SortKey> keys, OperatorPtr input,
                                 ExecutionContext& context);

// incremental_sort_operator.cpp. For a `node` with presorted keys.
OperatorPtr create_incremental_sort_operator(const SortNode& node, OperatorPtr input,
                                             ExecutionContext& context);

// aggregate_operator.cpp
OperatorPtr create_aggregate_operator(const AggregateNode& node, OperatorPtr input,
                                      ExecutionContext& context);

// sorted_aggregate_operator.cpp. For a `node` with `is_input_sorted`.
OperatorPtr create_sorted_aggregate_operator(const AggregateNode& node, OperatorPtr input,
                                             ExecutionContext& context);

// join_operators.cpp and set_operators.cpp. `node` has the operation of that name, and the operator
// creates those of its inputs when it needs them.
OperatorPtr create_join_operator(const PlanNode& node, ExecutionContext& context);
OperatorPtr create_lateral_join_operator(const PlanNode& node, ExecutionContext& context);
OperatorPtr create_set_operator(const PlanNode& node, ExecutionContext& context);
OperatorPtr create_recursive_union_operator(const PlanNode& node, ExecutionContext& context);
OperatorPtr create_work_table_operator(const WorkTableNode& node, ExecutionContext& context);

// incremental_operators.cpp. `node` has the operation of that name.
OperatorPtr create_paged_read_operator(const PlanNode& node, ExecutionContext& context);
OperatorPtr create_for_each_chunk_operator(const PlanNode& node, ExecutionContext& context);

// window_operator.cpp
OperatorPtr create_window_operator(const WindowNode& node, OperatorPtr input,
                                   ExecutionContext& context);

// scan_operators.cpp. The input of a lock operator has the rows of `scan`.
OperatorPtr create_scan_operator(const ScanNode& node, ExecutionContext& context);
// Outputs one row of a scan, which outlives it.
OperatorPtr create_single_row_operator(std::span<const Value> row);
OperatorPtr create_lock_operator(const ScanNode& scan, LockNode lock, OperatorPtr input,
                                 ExecutionContext& context);

// write_operators.cpp. The input has locked rows. If the node has `returning`, the output is the
// rows to evaluate it on.
OperatorPtr create_insert_operator(const InsertNode& node, ExecutionContext& context);
OperatorPtr create_update_operator(const UpdateNode& node, const RelationDescriptor& relation,
                                   OperatorPtr input, ExecutionContext& context);
OperatorPtr create_delete_operator(const DeleteNode& node, const RelationDescriptor& relation,
                                   OperatorPtr input, ExecutionContext& context);

// index_task_operators.cpp, global_entries_operator.cpp, global_lookup_operator.cpp (for a Gather)
// and global_upsert_operator.cpp (for a RoutedInsert).
OperatorPtr create_index_task_operator(const IndexTaskNode& node, const ScanNode& scan,
                                       OperatorPtr input, ExecutionContext& context);
OperatorPtr create_global_entries_operator(const GlobalEntriesNode& node,
                                           ExecutionContext& context);
OperatorPtr create_global_lookup_operator(const PlanNode& node, ExecutionContext& context);
OperatorPtr create_global_upsert_operator(const PlanNode& node, OperatorPtr input,
                                          ExecutionContext& context);

// conflict_input_operator.cpp. Outputs the rows of `input`, and runs the `dependent_subqueries` of
// `action` after each.
OperatorPtr create_conflict_input_operator(const ConflictAction& action, OperatorPtr input,
                                           ExecutionContext& context);

// merge_actions_operator.cpp. `node` is a MergeNode, and `input` is its first input.
OperatorPtr create_merge_actions_operator(const PlanNode& node, OperatorPtr input,
                                          ExecutionContext& context);

// relocate_operator.cpp. `node` is a RelocateNode, and `input` is its first input.
OperatorPtr create_relocate_operator(const PlanNode& node, OperatorPtr input,
                                     ExecutionContext& context);

// increment_operator.cpp. Like an update operator, for a `node` with `escrow` or `speculation`,
// except that the input is `scan` itself and the incremented columns of the output are unspecified.
OperatorPtr create_increment_operator(const UpdateNode& node, const ScanNode& scan,
                                      OperatorPtr input, ExecutionContext& context);

// gather_operators.cpp and routed_insert_operator.cpp. `node` has the operation of that name.
OperatorPtr create_gather_operator(const PlanNode& node, ExecutionContext& context);
// Whether `node` is a Gather that only reads one shard, of which kMaxPrefetchCount runs can be
// open.
bool can_prefetch_rows(const PlanNode& node);
inline constexpr size_t kMaxPrefetchCount = 32;
OperatorPtr create_keyed_gather_operator(const PlanNode& node, OperatorPtr input,
                                         ExecutionContext& context);
OperatorPtr create_routed_lock_operator(const PlanNode& node, OperatorPtr input,
                                        ExecutionContext& context);
OperatorPtr create_routed_insert_operator(const PlanNode& node, OperatorPtr input,
                                          ExecutionContext& context);

}  // namespace tessera
