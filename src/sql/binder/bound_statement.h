#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "sql/binder/literal_types.h"
#include "sql/plan/plan.h"
#include "sql/plan/session_accesses.h"

// Statements with resolved names and types. They say what to compute, not where or how.
namespace tessera {

// PostgreSQL's limits on the columns of a query and of a table.
inline constexpr size_t kMaxOutputCount = 1664;
inline constexpr size_t kMaxTableColumnCount = 1600;

struct BoundSelect;
struct BoundJoin;
struct BoundSetOperation;

struct BoundTable {
  std::shared_ptr<const RelationDescriptor> relation;
};

// The rows of a FROM clause. Without one, it is a ValuesNode with one empty row.
using BoundSource =
    std::variant<ValuesNode, FunctionScanNode, VirtualTableNode, CopySourceNode, BoundTable,
                 std::unique_ptr<BoundSelect>, std::unique_ptr<BoundJoin>,
                 std::unique_ptr<BoundSetOperation>, CteScanNode, WorkTableNode>;

// The columns of all FROM items of a query are numbered consecutively. Those of a table are
// followed by the shard and the key of its row, as in a Scan.
struct BoundFromItem {
  BoundSource source;
  uint32_t first_column = 0;
  uint32_t column_count = 0;
  // For LATERAL: the variables that `source` uses, with values over earlier items.
  std::vector<VariableBinding> lateral_bindings;

  [[nodiscard]] bool has_column(uint32_t index) const {
    return index >= first_column && index - first_column < column_count;
  }
};

struct BoundJoin {
  JoinKind kind = JoinKind::kInner;
  BoundFromItem left;
  BoundFromItem right;
  // Can be null.
  ExpressionPtr condition;
  // As the source of a BoundFromItem, it numbers its columns from 0 like any other source.
  bool has_own_numbering = false;
};

// A kWindowCall has the index of its window times this number, plus the index of the call.
inline constexpr uint32_t kWindowIndexFactor = 1U << 16;

struct BoundSortKey {
  // An index in BoundSelect::outputs.
  uint32_t output_index = 0;
  bool is_descending = false;
  bool is_nulls_first = false;
};

// The members are in the order of evaluation. Every ExpressionPtr member can be null.
struct BoundSelect {
  BoundSource source;
  // `where` and `grouping` use the source's columns.
  ExpressionPtr where;
  // Its mode is kComplete.
  std::optional<AggregateNode> grouping;
  // The expressions from here to `outputs` use the output of `grouping`, or without it the source's
  // columns.
  ExpressionPtr having;
  std::vector<WindowNode> windows;
  std::vector<FunctionScanNode> set_returning_calls;
  // Those are the calls of a FROM item, which always compute their whole sets.
  bool is_function_item = false;
  // One for each of `columns`, followed by the sort keys that are not among those.
  ExpressionList outputs;
  std::vector<ResultColumn> columns;
  bool is_distinct = false;
  std::vector<BoundSortKey> order_by;
  // DISTINCT ON: indexes in `outputs`.
  std::vector<uint32_t> distinct_on;
  // The last keys of `order_by` that DISTINCT ON has added to those of the ORDER BY clause.
  uint32_t implicit_sort_key_count = 0;
  std::optional<RowLockPolicy> lock_policy;
  // If `source` is a join: the first column of each table to lock.
  std::vector<uint32_t> locked_tables;
  ExpressionPtr limit;
  ExpressionPtr offset;
  bool has_ties = false;
  // The planner sets it if `source` has the order of this many leading keys of `order_by`.
  uint32_t presorted_key_count = 0;
  // The planner sets it if `source` has the order that `grouping`, the windows and DISTINCT
  // need, and must be read no further than their next row requires.
  bool streams_sorted_source = false;
  // If `source` is a table with row security: the part of `where` that selects the visible rows. No
  // expression that can reveal a value may be evaluated for the others (planner/row_security.h).
  ExpressionPtr security_condition{};

  [[nodiscard]] bool needs_sort() const { return presorted_key_count < order_by.size(); }
};

struct BoundSetOperation {
  SetOperationNode operation;
  // Their columns have the same types.
  std::vector<BoundSelect> operands;
  // If set, the last operand reads this work table.
  std::optional<uint32_t> work_table_index;
  // It is a UNION ALL that PostgreSQL certainly flattens into the enclosing query.
  bool is_simple_union_all = false;
};

// Expressions that later steps evaluate. A step that renumbers the columns updates them.
using ExpressionUses = std::vector<ExpressionPtr*>;

ExpressionUses list_uses(std::span<ExpressionPtr> expressions);
// The group keys, and the arguments and filters of the aggregates.
ExpressionUses list_uses(AggregateNode& grouping);
// The keys, and the arguments and filters of the calls.
ExpressionUses list_uses(WindowNode& window);
// Those of the windows, the set-returning calls and the outputs.
ExpressionUses list_output_uses(BoundSelect& select);
// The expressions over the source's columns, except `where`.
ExpressionUses list_source_uses(BoundSelect& select);

uint32_t count_source_columns(const BoundSource& source);
// Returns the inner join of two items that have adjacent columns, without a condition.
BoundFromItem join_items(BoundFromItem left, BoundFromItem right);

// What the row security policies require of a modification. The expressions are over the table's
// columns, and are null if no policy applies.
struct BoundPolicies {
  // For the rows that UPDATE or DELETE can see.
  ExpressionPtr filter;
  // These three are true or raise an error: for an inserted row, for the row that ON CONFLICT has
  // found, and for the result of an update.
  ExpressionPtr insert_check;
  ExpressionPtr conflict_check;
  ExpressionPtr update_check;
};

// Also COPY FROM.
struct BoundInsert {
  std::shared_ptr<const RelationDescriptor> relation;
  // Outputs all columns of `relation`, in order and with their types.
  BoundSelect rows;
  ExpressionList check_constraints;
  ExpressionList returning;
  std::optional<ConflictAction> on_conflict = std::nullopt;
  // Null if it fires none.
  std::shared_ptr<const TriggerSet> triggers{};
  BoundPolicies policies{};
};

struct BoundUpdate {
  std::shared_ptr<const RelationDescriptor> relation;
  // Its columns follow those of `relation`, which is the first item.
  std::optional<BoundFromItem> from;
  ExpressionPtr where;
  std::vector<Assignment> assignments;
  ExpressionList check_constraints;
  ExpressionList returning;
  // Null if it fires none.
  std::shared_ptr<const TriggerSet> triggers{};
  // If `relation` is a view: its rows, with two NULL columns in place of the row identity.
  std::unique_ptr<BoundSelect> view_rows{};
  BoundPolicies policies{};
  // For MERGE: the rows to modify, in place of the table and `from`. `where` is then true or raises
  // an error.
  std::optional<WorkTableNode> locked_rows = std::nullopt;
};

struct BoundDelete {
  std::shared_ptr<const RelationDescriptor> relation;
  // As in BoundUpdate.
  std::optional<BoundFromItem> from;
  ExpressionPtr where;
  ExpressionList returning;
  std::shared_ptr<const TriggerSet> triggers{};
  std::unique_ptr<BoundSelect> view_rows{};
  BoundPolicies policies{};
  std::optional<WorkTableNode> locked_rows = std::nullopt;
};

// The planner completes `node`. The modifications read its work table.
struct BoundMerge {
  MergeNode node;
  // Of the target and the source.
  BoundSource join{};
  // That of the work table.
  uint32_t column_count = 0;
  // Null if it fires none.
  std::shared_ptr<const TriggerSet> triggers{};
  std::optional<BoundDelete> deletion{};
  std::optional<BoundUpdate> update{};
  std::optional<BoundInsert> insert{};
};

using BoundCommand =
    std::variant<BoundSelect, BoundInsert, BoundUpdate, BoundDelete, std::unique_ptr<BoundMerge>>;

struct BoundSubquery {
  Subquery::Kind kind = Subquery::Kind::kScalar;
  BoundSelect select;
  // As in Subquery.
  bool is_correlated = false;
  std::vector<uint32_t> variables;
  bool is_volatile = false;
  // It has `is_correlated` only so that it runs at its first use, and runs at most once.
  bool is_deferred = false;
  // It is an uncorrelated IN that is a conjunct of WHERE.
  bool is_joinable = false;
  // As in Subquery.
  bool follows_input_rows = false;
  // Several expressions can refer to it, so none may turn it into a join.
  bool is_shared = false;
  // The whole query is a BoundSetOperation with this property.
  bool is_simple_union_all = false;
};

struct BoundCte {
  BoundCommand command;
  // It must run only once, even if it has one reference.
  bool is_materialized = false;
  // It uses variables or a work table, and therefore has at most one reference.
  bool is_correlated = false;
  uint32_t reference_count = 0;
  // The subqueries that were complete when it was. Only those can be part of it.
  size_t earlier_subquery_count = 0;
};

struct BoundStatement {
  BoundCommand node;
  std::vector<BoundCte> ctes;
  uint32_t variable_count = 0;
  uint32_t work_table_count = 0;
  // Each one can use those before it.
  std::vector<BoundSubquery> subqueries;
  std::vector<ResultColumn> result_columns;
  std::vector<DataType> parameter_types;
  LiteralTypes literal_types;
  // A literal was interpreted with the session's time zone or transaction time.
  bool depends_on_session = false;
  SessionAccesses session_accesses{};
  // As in StatementDefinition.
  bool is_cursor = false;
};

}  // namespace tessera
