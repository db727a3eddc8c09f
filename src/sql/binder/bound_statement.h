#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "sql/executor/plan.h"

// Statements with resolved names and types. They say what to compute, not where or how.
namespace tessera {

// PostgreSQL's limits on the columns of a query and of a table.
inline constexpr size_t kMaxOutputCount = 1664;
inline constexpr size_t kMaxTableColumnCount = 1600;

struct BoundSelect;

struct BoundTable {
  std::shared_ptr<const RelationDescriptor> relation;
};

// The rows of a FROM clause. Without one, it is a ValuesNode with one empty row.
using BoundSource = std::variant<ValuesNode, GenerateSeriesNode, VirtualTableNode, CopySourceNode,
                                 BoundTable, std::unique_ptr<BoundSelect>>;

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
  // `having` and `outputs` use the output of `grouping`, or without it the source's columns.
  ExpressionPtr having;
  // One for each of `columns`, followed by the sort keys that are not among those.
  ExpressionList outputs;
  std::vector<ResultColumn> columns;
  bool is_distinct = false;
  std::vector<BoundSortKey> order_by;
  std::optional<LockWaitPolicy> lock_policy;
  ExpressionPtr limit;
  ExpressionPtr offset;
};

// Also COPY FROM.
struct BoundInsert {
  std::shared_ptr<const RelationDescriptor> relation;
  // Outputs all columns of `relation`, in order and with their types.
  BoundSelect rows;
  ExpressionList check_constraints;
  ExpressionList returning;
  std::optional<ConflictAction> on_conflict = std::nullopt;
};

struct BoundUpdate {
  std::shared_ptr<const RelationDescriptor> relation;
  ExpressionPtr where;
  std::vector<Assignment> assignments;
  ExpressionList check_constraints;
  ExpressionList returning;
};

struct BoundDelete {
  std::shared_ptr<const RelationDescriptor> relation;
  ExpressionPtr where;
  ExpressionList returning;
};

struct BoundSubquery {
  Subquery::Kind kind = Subquery::Kind::kScalar;
  BoundSelect select;
};

struct BoundStatement {
  std::variant<BoundSelect, BoundInsert, BoundUpdate, BoundDelete> node;
  // Each one can use those before it.
  std::vector<BoundSubquery> subqueries;
  std::vector<ResultColumn> result_columns;
  std::vector<DataType> parameter_types;
  // A literal was interpreted with the session's time zone or transaction time.
  bool depends_on_session = false;
};

}  // namespace tessera
