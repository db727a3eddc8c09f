#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "sql/plan/expression.h"
#include "sql/plan/index_nodes.h"
#include "sql/plan/merge_node.h"
#include "sql/plan/query_nodes.h"
#include "sql/plan/shard_access.h"
#include "sql/plan/trigger_nodes.h"

// Physical plans. The planner builds one tree per statement and per subquery, and passes them to
// create_statement_plan. The subtree below a GatherNode is a fragment: it runs once on each worker
// event loop, over all of that loop's selected shards. Everything else runs on the coordinator.
// A kColumn in a node's expression is an index in the rows of the node's input.
//
// The executor derives shard pruning, key ranges, the columns to decode, top-N bounds, the cursor's
// row limit, the snapshot and single-round-trip commits from the tree. With the root first:
//
//   SELECT 1                     Values([[1]]), or Project > Filter > Values([[]])
//   SELECT on one shard (is_single_shard_scan): push everything down and make Gather the root.
//     ... WHERE buyer_id = $1 AND order_id = $2     Gather > Project > Scan
//     ... WHERE buyer_id = $1 ORDER BY c LIMIT 10   Gather > Project > Limit > Sort > Scan
//     ... ORDER BY c LIMIT 1 FOR UPDATE             Gather > Project > Limit > Lock > Sort > Scan
//   SELECT on several shards
//     plain                      Gather > Project > Scan
//     ORDER BY, LIMIT            Project > Limit > Sort > Gather > Limit(partial) > Sort >
//                                Project > Scan
//     aggregates                 Project > Filter (HAVING) > Aggregate(final) > Gather >
//                                Aggregate(partial) > Scan
//     DISTINCT aggregates        Aggregate(complete) > Gather > Project > Scan
//     FOR UPDATE                 Gather > Project > Lock > Scan
//     FOR UPDATE, ORDER BY/LIMIT Project > Limit > RoutedLock > PagedRead > Sort > Gather >
//                                Limit(partial) > Project > Sort > Scan
//   INSERT ... VALUES            RoutedInsert > Values
//   INSERT ... SELECT            RoutedInsert > Project > (the query, e.g. FunctionScan)
//   COPY FROM                    RoutedInsert > Project > CopySource
//   UPDATE                       Gather > Update > Scan
//   DELETE                       Gather > Delete > Scan
//   SELECT (SELECT sum(a) FROM t) - 1
//                                Values([[subquery 0 - 1]]), where subqueries[0] is
//                                Aggregate(final) > Gather > Aggregate(partial) > Scan
//
//   colocated join               Gather > Join > (Project > Scan, Project > Scan)
//   any other join               Join > (Gather > Project > Scan, Gather > Project > Scan)
//   join with ORDER BY, LIMIT    Limit > ForEachChunk > (PagedRead > the first table with ORDER BY
//                                and LIMIT, Sort > Join > (WorkTable, Gather > Project > Scan))
//   UPDATE ... FROM              KeyedGather > (Distinct > the join, Update > Scan)
//
// Session calls and subplans can be anywhere in a Values, Filter, Project or join condition on the
// coordinator. Elsewhere, a row-independent session call is evaluated once, like a subquery, and
// any other gives 0A000.
namespace tessera {

// The rows of `rows`, whose expressions have no kColumn. All rows have the same size, possibly 0.
struct ValuesNode {
  std::vector<ExpressionList> rows;
};

// The results of a set-returning function, in one column. The arguments have no kColumn.
struct FunctionScanNode {
  [[nodiscard]] bool is_series() const { return arguments.size() > 1; }

  std::string name;
  // For generate_series: the start, the stop and the step. Otherwise: the array of the results.
  ExpressionList arguments;
  // The operator +(column type, step type). Null for the integer types.
  const ScalarFunction* add_function = nullptr;
};

// Set-returning functions in a select list, whose arguments use the input row. Outputs that row
// with one more column for each, until all have ended; those that end earlier give NULL.
struct ProjectSetNode {
  std::vector<FunctionScanNode> calls;
  // It requests one input row at a time, because computing a row has side effects.
  bool reads_on_demand = false;
  // After the results for each input row, it outputs a row in which all calls give NULL. Two last
  // columns tell whether a row is no such row, and whether it is the first for its input row.
  bool has_end_rows = false;
};

// The rows of SessionServices::open_virtual_table. Coordinator only.
struct VirtualTableNode {
  std::shared_ptr<const RelationDescriptor> relation;
  // Equalities, kInList and kInSubquery tests with a kColumn as their first operand, and no column
  // in the others. The node can omit rows that fail one; a filter above it removes the rest.
  ExpressionList lookup_conditions = {};
};

// The rows of SessionServices::open_copy_source. Coordinator only.
struct CopySourceNode {
  uint32_t column_count = 0;
};

// What a scan's filter implies about one column. Each expression is row-independent, and
// can_convert_exactly(its type, the column's type) holds.
struct ColumnRestriction {
  uint32_t column_index = 0;
  // If not empty, the column equals one of these (= or IN).
  ExpressionList equal_values;
  // Otherwise, if set, it equals an element of this array, whose elements convert exactly.
  ExpressionPtr equal_array;
  // Otherwise, if set, it equals a row of this kIn subquery, whose column has `subquery_type`.
  std::optional<uint32_t> subquery_index;
  TypeId subquery_type = TypeId::kUnknown;
  // Otherwise it is within these bounds, each of which can be null.
  ExpressionPtr lower_bound;
  ExpressionPtr upper_bound;
  bool is_lower_inclusive = true;
  bool is_upper_inclusive = true;
  // It can also be known to match this LIKE pattern, to be NULL, or not to be.
  ExpressionPtr like_pattern;
  bool is_null = false;
  bool is_not_null = false;
};

// The entries of an index that a scan reads.
struct IndexAccess {
  BoundIndex index;
  // For a prefix of the index's keys, in their order. `column_index` is unused.
  std::vector<ColumnRestriction> restrictions;
};

// Reads a table. Fragments only. With N table columns, a row has N + 2 columns: the table's, the
// row's shard (int4) and its key (bytea). Columns that no parent uses are not decoded, so end the
// fragment with a Project.
struct ScanNode {
  std::shared_ptr<const RelationDescriptor> relation;
  // The whole WHERE clause, including the conditions behind `restrictions`. Can be null.
  ExpressionPtr filter;
  // At most one per column, in any order. The one for the distribution column prunes shards, and
  // those for a prefix of the primary key select key ranges. Others are ignored.
  std::vector<ColumnRestriction> restrictions;

  // Reads the keys that the coordinator sends, in their order and without filtering.
  bool reads_input_keys = false;
  // The variables (on a worker: the parameters) whose values follow each key. Such a scan outputs
  // one row at a time, so its parents evaluate each row with its own values.
  std::vector<uint32_t> input_variables;
  // If set and not TRUE for the newest version of a concurrently updated row, locking it gives
  // 40001: the values of `input_variables` were computed from the older version.
  ExpressionPtr recheck_guard;

  // If set, each row ends with one more column: its RowProbe (int8) for this mode.
  std::optional<RowLockMode> probed_lock_mode;

  // apply_indexes sets this group.
  // The local entries that lead to the rows. Without it, the scan reads primary key ranges.
  std::optional<IndexAccess> index;
  // Without `index`: inverted indexes that narrow those ranges to the rows that can pass `filter`.
  IndexList inverted_indexes;
  // A global index whose entries select the shards. The scan reads the same key ranges of it.
  std::optional<IndexAccess> shard_lookup;
  // The rows of all shards of an event loop are merged in key order, or with `is_backward` in its
  // reverse.
  bool is_ordered = false;
  bool is_backward = false;
  // If set, the limit variable of a PagedRead that sorts on the coordinator. While it is NULL, all
  // rows are read, and need no order.
  ExpressionPtr page_limit;
  // If not 0, the most rows that each shard, or the merge of the shards, gives.
  uint32_t shard_row_limit = 0;
  // What a shard's input is, if it has one: the indexes of the key ranges that have rows there, or
  // the key to start from.
  enum class InputUse : uint8_t { kNone, kRangeNumbers, kStartKey };
  InputUse input_use = InputUse::kNone;

  // The executor sets the rest.
  // The table columns to decode before the filter, and for the rows that pass it. Ascending.
  std::vector<uint32_t> filter_columns;
  std::vector<uint32_t> output_columns;
  // A parent uses the shard and key columns.
  bool outputs_row_identity = false;
};

// Whether `scan` reads exactly one shard, whatever the parameters are.
bool is_single_shard_scan(const ScanNode& scan);

struct FilterNode {
  ExpressionPtr condition;
};

struct ProjectNode {
  ExpressionList expressions;
};

struct AggregateCall {
  const AggregateFunction* function = nullptr;
  ExpressionList arguments;
  // FILTER (WHERE ...), or null.
  ExpressionPtr filter;
  // Only with AggregateMode::kComplete.
  bool is_distinct = false;
};

enum class AggregateMode : uint8_t {
  // Output: the group keys, then one result per aggregate.
  kComplete,
  // Output: the group keys, then the state columns of each aggregate.
  kPartial,
  // Input: the output of kPartial. Output: as kComplete. Pass a copy of the partial node: only
  // the number of `group_keys` and each aggregate's `function` are used.
  kFinal,
};

// Without `group_keys`, there is always exactly one output row.
struct AggregateNode {
  AggregateMode mode = AggregateMode::kComplete;
  ExpressionList group_keys;
  std::vector<AggregateCall> aggregates;
  // For each grouping set, the indexes of the keys that are NULL in it. If there are any sets, the
  // number of the set replaces the first key, and each row is aggregated once for each.
  std::vector<std::vector<uint32_t>> omitted_keys{};
  // The rows of a group are consecutive and have side effects, so it reads one group at a time.
  // Coordinator only.
  bool is_input_sorted = false;

  // Returns `group_keys`, with a NULL for each one that some set omits.
  [[nodiscard]] ExpressionList list_common_keys() const;
};

// Passes the first row for each value of `keys`, in input order (DISTINCT and DISTINCT ON).
struct DistinctNode {
  ExpressionList keys;
};

// A stable sort of the input rows. Below a Limit (and any Projects), it keeps only the top N.
struct SortNode {
  std::vector<SortKey> keys;
  // The input is sorted by this many of the keys, so the first rows need only its start.
  uint32_t presorted_key_count = 0;
  // The presorted input has side effects, so the sort reads exactly the rows that PostgreSQL's
  // does.
  bool reads_on_demand = false;
};

// The expressions are integers without kColumn, and each can be null or evaluate to NULL.
struct LimitNode {
  ExpressionPtr count;
  ExpressionPtr offset;
  // Skips nothing and passes `offset` + `count` rows, for a fragment below the real Limit. The
  // expressions must then be row-independent.
  bool is_partial = false;
  // WITH TIES: it also passes the following rows that equal the last one in these keys.
  ExpressionList tie_keys{};
  // For a PagedReadNode: the row that reaches the count gets TRUE in its last column.
  bool marks_last_row = false;
  // With `is_partial`: consecutive rows with equal `tie_keys` count as one.
  bool counts_groups = false;
};

// FOR UPDATE. Fragments only. The input is a Scan, or a Sort of one. Locks rows as the parent
// requests them. A concurrently updated row is replaced and tested with the scan's filter again.
struct LockNode {
  RowLockPolicy policy;
  // If set and TRUE for a scanned row, kUpdateLock replaces `policy.mode`. An error counts as
  // FALSE.
  ExpressionPtr key_change_condition{};
  // The statement updates or deletes the rows, so one that a nested statement has written gives
  // 27000.
  bool precedes_write = false;
  // For MERGE: a row that the statement has written gives 21000, instead of being skipped.
  bool rejects_written_rows = false;
};

// The three modifying nodes output `returning`, evaluated over the table's columns (of the new
// row, or of the deleted one). If it is empty, they output no rows. `check_constraints` is parallel
// to RelationDescriptor::check_constraints, over the table's columns. `indexes` are those whose
// entries the node can change.

struct Assignment {
  uint32_t column_index = 0;
  // Over the old row, and already cast to the column's type.
  ExpressionPtr value;
};

// ON CONFLICT. The expressions see the columns of the existing row, followed by
// those of the proposed one.
struct ConflictAction {
  // Empty for DO NOTHING.
  std::vector<Assignment> assignments;
  // Can be null.
  ExpressionPtr condition;
  // The BoundIndex::position of each unique index whose violation triggers the action.
  std::vector<uint32_t> arbiters = {BoundIndex::kPrimaryKey};
  // A deferrable index follows `arbiters`. As in PostgreSQL, a row that reaches it gives 55000.
  // Coordinator only.
  bool has_deferrable_arbiter = false;
  // The subqueries with Subquery::follows_input_rows. Coordinator only.
  std::vector<uint32_t> dependent_subqueries{};
  // InsertNode::returning also sees the columns of the existing row, after the others.
  bool returns_old_row = false;
  // With BEFORE UPDATE row triggers: one assignment for each column. A conflict then only gives
  // ConflictOutcome::kUpdatePending. The coordinator sends the proposed row again, followed by the
  // triggers' result, which these assignments see in place of the proposed row.
  std::vector<Assignment> triggered_assignments{};
  // Set with `triggered_assignments`. Coordinator only.
  std::shared_ptr<const TriggerSet> triggers{};
  // The parts that only the coordinator can evaluate. It does so for a pending update, and the
  // worker's `assignments` then keep the existing values.
  struct Deferred {
    std::vector<Assignment> assignments;
    // These two can be null. `check` is over the updated row, and is true or raises an error.
    ExpressionPtr condition;
    ExpressionPtr check;
  };
  std::optional<Deferred> deferred = std::nullopt;
};

struct EscrowUpdate;
struct SpeculativeUpdate;
struct SpeculativeUpsert;

// The root of a fragment. The input is a Scan, whose rows it locks. A row whose new value belongs
// to another shard is only deleted, which requires a RelocateNode.
struct UpdateNode {
  // How the rows are locked. The numbers are part of the plan format.
  enum class Strategy : uint8_t {
    // It waits until the previous writer has ended.
    kExclusive,
    // It can start from the provisional version of a writer that is committing.
    kProvisional,
    // It adds to escrow columns under a shared lock.
    kEscrow,
    // kProvisional in a request that also commits. Any other request first waits until the writer
    // has appended its vote on all shards, so that no session can miss its commit.
    kProvisionalAfterReceipts,
  };

  std::vector<Assignment> assignments;
  ExpressionList check_constraints;
  ExpressionList returning;
  // For kEscrow, the worker sets it to the result of analyze_escrow_update.
  std::shared_ptr<const EscrowUpdate> escrow = nullptr;
  IndexList indexes{};
  Strategy strategy = Strategy::kExclusive;
  // For kProvisional, the worker sets it to the result of analyze_speculative_update.
  std::shared_ptr<const SpeculativeUpdate> speculation = nullptr;
  // The old row replaces the first columns of `returning`. The strategy is then kExclusive.
  bool returns_old_row = false;
  // A row whose new value belongs to another partition is only deleted too. The RelocateNode then
  // checks it and reports its references.
  bool relocates_moved_rows = false;
};

// The root of a fragment. The input is a Scan, whose rows it locks.
struct DeleteNode {
  ExpressionList returning;
  IndexList indexes{};
};

// A serialized fragment. create_statement_plan fills it in.
struct Fragment {
  // In `parameter_indexes`, marks the index of a variable.
  static constexpr uint32_t kVariableFlag = 1U << 31;

  std::shared_ptr<const RelationDescriptor> relation;
  // The other relations that the program reads.
  std::vector<std::shared_ptr<const RelationDescriptor>> joined_relations;
  std::string program;
  // The statement's parameters and subqueries that the program uses, in the program's numbering.
  std::vector<uint32_t> parameter_indexes;
  std::vector<uint32_t> subquery_indexes;
  bool takes_locks = false;
  bool writes_rows = false;
  // It reads at most one row at a snapshot, and finds that by its primary key.
  bool is_keyed = false;
  // The indexes that it reads.
  std::vector<RelationId> index_ids;
  bool changes_global_indexes = false;
};

// Created by create_statement_plan as the fragment of a RoutedInsert. Inserts the rows of the
// request's inputs. `returning` sees two more columns: the ordinal that the row was sent with, and
// an xid that is 1 if ON CONFLICT updated a row and otherwise 0. A row
// with a complemented ordinal is never inserted: if it has no conflict, it is reported as
// kRetryRow.
struct InsertNode {
  std::shared_ptr<const RelationDescriptor> relation;
  ExpressionList check_constraints;
  ExpressionList returning;
  std::optional<ConflictAction> on_conflict = std::nullopt;
  IndexList indexes{};
  // Its rows can have up to kMaxRestoredRowSize bytes.
  bool is_restore = false;
  // The worker sets it to the result of analyze_speculative_upsert.
  std::shared_ptr<const SpeculativeUpsert> speculation = nullptr;
};

// Runs its input as a fragment on the shards that the fragment's first Scan selects, and outputs
// the fragment's rows. Their order is kept only if there is one shard.
struct GatherNode {
  Fragment fragment;
  // For a fragment that locks rows: outputs the id of each shard on which the Scan has a row, so
  // that the others need not become participants.
  std::optional<Fragment> shard_probe = std::nullopt;
  // It is one of SpeculationTraits::increment_count.
  bool is_increment = false;
};

// The root of an INSERT or COPY. Each input row has all the table's columns in order, with
// defaults filled in and cast to the column types. Without a primary key, one more column can give
// the row's key. RETURNING rows are in input order.
struct RoutedInsertNode {
  std::shared_ptr<const RelationDescriptor> relation;
  ExpressionList check_constraints;
  ExpressionList returning;
  std::optional<ConflictAction> on_conflict = std::nullopt;
  IndexList indexes{};
  Fragment fragment;
  // As in InsertNode.
  bool is_restore = false;
  // As in GatherNode.
  bool is_increment = false;
};

// Completes an UPDATE of the distribution column. The first input has, for each updated row, the
// `output_column_count` columns of RETURNING, the table's new columns and the row's old shard. The
// second input is a RoutedInsert without input, which receives the rows that belong to another
// shard.
struct RelocateNode {
  // With 0, there are no output rows.
  uint32_t output_column_count = 0;
  // Null without UpdateNode::relocates_moved_rows. The output then starts with a change row, and
  // the node runs the BEFORE INSERT triggers for the rows that move to another partition.
  std::shared_ptr<const TriggerSet> triggers{};
  // The output columns that are new columns of the table: their indexes in both.
  std::vector<std::pair<uint32_t, uint32_t>> new_columns{};
  // The row security check for the result of the triggers, unless the insertion has it.
  ExpressionPtr policy_check{};
};

// FOR UPDATE on the coordinator. Each input row identifies a row of `relation` by the last two
// columns of a Scan. Locks them in input order, as the parent requests them, and outputs the
// newest versions that still pass `filter`, in the layout of a Scan.
struct RoutedLockNode {
  std::shared_ptr<const RelationDescriptor> relation;
  // The filter of the Scan, or null.
  ExpressionPtr filter;
  // Indexes in the input rows.
  uint32_t shard_column = 0;
  uint32_t key_column = 0;
  // For SKIP LOCKED above a PagedRead: see ScanNode::probed_lock_mode.
  std::optional<uint32_t> probe_column;
  RowLockPolicy policy;
  Fragment fragment;
};

// Runs its second input, whose Scan has `reads_input_keys`, as a fragment for the rows of its first
// input: a shard, a key, and the values of the Scan's `input_variables`. Outputs the fragment's
// rows.
struct KeyedGatherNode {
  // Locks rows in input order, and only as the parent requests them.
  bool is_ordered = false;
  Fragment fragment;
};

using PlanOperation =
    std::variant<ValuesNode, FunctionScanNode, VirtualTableNode, CopySourceNode, ScanNode,
                 FilterNode, ProjectNode, AggregateNode, DistinctNode, SortNode, LimitNode,
                 LockNode, UpdateNode, DeleteNode, InsertNode, IndexTaskNode, GlobalEntriesNode,
                 RelocateNode, GatherNode, RoutedInsertNode, RoutedLockNode, KeyedGatherNode,
                 JoinNode, LateralJoinNode, SetOperationNode, RecursiveUnionNode, WorkTableNode,
                 BroadcastScanNode, CteScanNode, WindowNode, ProjectSetNode, PagedReadNode,
                 ForEachChunkNode, TriggerNode, MergeNode>;

struct PlanNode;
using PlanNodePtr = std::unique_ptr<PlanNode>;

struct PlanNode {
  PlanOperation operation;
  // None for a source of rows, and one unless the operation says otherwise.
  std::vector<PlanNodePtr> inputs;
  // It computes a row only after its parents have processed the previous one. Coordinator only; see
  // fragment/evaluation_order.h.
  bool is_row_by_row = false;
};

PlanNodePtr make_plan_node(PlanOperation operation, PlanNodePtr input = nullptr);
PlanNodePtr make_plan_node(PlanOperation operation, PlanNodePtr left, PlanNodePtr right);
// Returns the number of columns in the output rows of `node`.
uint32_t count_output_columns(const PlanNode& node);

// Uncorrelated subqueries are evaluated once, in order, before the main tree, so one can use those
// before it. A data error is raised only if an expression then uses the result.
struct Subquery {
  enum class Kind : uint8_t {
    // One column. No row gives NULL, and several give 21000.
    kScalar,
    kExists,
    // One column, for kInSubquery.
    kIn,
    // Correlated only. The OR of its one boolean column.
    kAny,
    // No tree: a join sets the values, for kInSubquery (see JoinKey).
    kJoinKeys,
    // The values of all rows, for a BroadcastScanNode. It uses no other subquery.
    kBroadcast,
  };
  Kind kind = Kind::kScalar;
  // Null if nothing runs it.
  PlanNodePtr root;
  // It runs for each kSubplan that refers to it, with the children's values in `variables`.
  bool is_correlated = false;
  std::vector<uint32_t> variables;
  // The result depends on nothing but `variables`.
  bool is_cacheable = false;
  // It replaces a row-independent session call, and runs again after each set_config.
  bool is_hoisted_call = false;
  // It is in ON CONFLICT and depends on session calls, so it runs after each input row.
  bool follows_input_rows = false;
};

// A WITH query that runs at most once.
struct CtePlan {
  // Null if nothing reads it.
  PlanNodePtr root;
  // It is INSERT, UPDATE or DELETE, and runs to completion whether or not it is read.
  bool is_modifying = false;
};

enum class CommandKind : uint8_t { kSelect, kInsert, kUpdate, kDelete, kCopy, kMerge };

struct ResultColumn {
  std::string name;
  DataType type;
  // For a plain table column: its relation, and its one-based number. Otherwise 0.
  uint32_t relation_oid = 0;
  int16_t column_number = 0;

  bool operator==(const ResultColumn&) const = default;
};

struct StatementPlan;

struct StatementDefinition {
  CommandKind command = CommandKind::kSelect;
  // Outputs exactly `result_columns`.
  PlanNodePtr root;
  std::vector<Subquery> subqueries;
  std::vector<ResultColumn> result_columns;
  std::vector<DataType> parameter_types;
  std::vector<CtePlan> ctes;
  uint32_t variable_count = 0;
  // The plan for when a broadcast or the value set of an IN is too large.
  std::shared_ptr<const StatementPlan> fallback = nullptr;
  // The plan is for a cursor, whose rows have the settings of the FETCH that reads them.
  bool is_cursor = false;
};

// What a statement means for a transaction with speculative increments (docs/guide/hot-rows.md).
enum class SpeculationRole : uint8_t {
  // Its result can depend on the exclusive locks of the incremented rows.
  kOrderDependent,
  // If it affects a row, it would have the same result at any time until the transaction ends.
  kLockedWrite,
  // A kLockedWrite that is a SpeculativeUpdate.
  kIncrement,
  // It accesses stored tables only by locked writes. Each write and each call is examined when it
  // runs, which only a non-interactive transaction allows.
  kCompound,
};

struct SpeculationTraits {
  SpeculationRole role = SpeculationRole::kOrderDependent;
  // For kIncrement: it may speculate in an interactive transaction too.
  bool has_table_option = false;
  // It sends one request, which is an increment of one row.
  bool is_single_increment = false;
  // Once it has started, only its calls can depend on the order of increments. So the statements of
  // its functions and triggers may speculate, and so may those between two of its batches.
  bool allows_nested_increments = false;
  // The writes that can take a claim, and those that add to a column in any other form.
  uint16_t increment_count = 0;
  uint16_t exclusive_increment_count = 0;
  // Unless `increment_count` is 0: identifies the statement, whatever its parameters are.
  uint64_t statement_hash = 0;
};

// Immutable and independent of parameter values and the shard count: any number of executions, on
// any threads, can share one.
struct StatementPlan : StatementDefinition {
  // The distinct stored tables that the statement reads or writes.
  std::vector<std::shared_ptr<const RelationDescriptor>> relations;
  // Indexes in `subqueries`, which also holds the session calls that are evaluated once.
  std::vector<uint32_t> subquery_order;
  // The first Scan of every Gather, which selects its shards.
  std::vector<const ScanNode*> scans;
  // The GlobalEntriesNode for each index id and value of `takes_locks` that the statement can need.
  std::map<std::pair<RelationId, bool>, Fragment> global_entry_fragments;
  // The statement writes or locks rows.
  bool takes_locks = false;
  // The statement opens several cursors, even if it reads only one shard.
  bool has_several_cursors = false;
  bool has_session_calls = false;
  // One of them is volatile.
  bool has_volatile_session_calls = false;
  // One of them is that of a stored function.
  bool has_user_calls = false;
  // It calls a stored function that reads at the statement's snapshot, possibly in a trigger's
  // WHEN.
  bool has_stable_user_calls = false;
  // It is a SELECT with an expression for which reads_time_settings holds.
  bool has_time_dependent_rows = false;
  // It has a TriggerNode, which implies `has_session_calls`.
  bool has_triggers = false;
  // See SessionFunction::has_commit_work.
  bool has_commit_work = false;
  // The statement can change values on either side of a foreign key.
  bool changes_references = false;
  SpeculationTraits speculation;
  // For a point plan (point_execution.h): the Scan or Values that determines its shard.
  const PlanNode* point_source = nullptr;

  // Whether the client gets a result set: SELECT, or RETURNING.
  [[nodiscard]] bool returns_rows() const {
    return command == CommandKind::kSelect || !result_columns.empty();
  }
};

[[noreturn]] void throw_deferrable_arbiter();
// Whether `index` is one of those whose violation triggers `action`.
bool is_arbiter(const ConflictAction& action, const BoundIndex& index);
// Whether `action` has a global index among its arbiters, or can move a row to another shard.
bool spans_shards(const std::optional<ConflictAction>& action, const RelationDescriptor& table,
                  const IndexList& indexes);

}  // namespace tessera
