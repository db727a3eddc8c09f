#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/plan/expression.h"

// The plan nodes of joins, set operations, WITH and window functions (see plan.h). Only JoinNode
// and BroadcastScanNode can be part of a fragment.
namespace tessera {

enum class JoinKind : uint8_t {
  kInner,
  kLeft,
  kFull,
  // Each left row that has a match, once.
  kSemi,
  // Each left row that has no match.
  kAnti,
  // The planner replaces it with kLeft.
  kRight,
};

// Requires `left`, over the left row, to equal `right`, over the right row. They are comparable.
struct JoinKey {
  ExpressionPtr left;
  ExpressionPtr right;
  // A Subquery::Kind::kJoinKeys that the right input uses as a filter. The join stores the values
  // of `left` there, or makes it unrestricted.
  std::optional<uint32_t> key_set_index;
};

// What both kinds of join have. The columns of a pair are the left row's, then the right row's.
struct JoinDefinition {
  JoinKind kind = JoinKind::kInner;
  // Over a pair; can be null.
  ExpressionPtr condition;
  // Indexes in a pair.
  std::vector<uint32_t> output_columns;
  // Reading a left row has side effects, so the join reads one only when its parent requests a row
  // and the earlier ones have no further pairs. Coordinator only.
  bool reads_left_on_demand = false;
};

// A hash join of two inputs. Without `keys`, it tests every pair.
struct JoinNode : JoinDefinition {
  std::vector<JoinKey> keys;
  // The key sets select key ranges of the right input, which can therefore run for each chunk of
  // left rows. Otherwise it runs once.
  bool is_lookup = false;
  // False if the right input must run only once, because another run can have other rows. Planner
  // only.
  bool allows_lookup = true;
  // The output has the order of the left rows. The unmatched right rows of a full join are last.
  bool keeps_left_order = false;
};

struct VariableBinding {
  uint32_t variable_index = 0;
  ExpressionPtr value;
};

// Runs its second input for each row of its first. `kind` is not kFull.
struct LateralJoinNode : JoinDefinition {
  // Over the left row.
  std::vector<VariableBinding> bindings;
};

enum class SetOperationKind : uint8_t { kUnion, kIntersect, kExcept };

// kUnion has any number of inputs and keeps duplicates. The other kinds have two inputs.
struct SetOperationNode {
  SetOperationKind kind = SetOperationKind::kUnion;
  bool is_all = true;
};

// Outputs its first input. Then runs its second input, in which a WorkTableNode has the rows of the
// previous step, until a step has no rows.
struct RecursiveUnionNode {
  uint32_t work_table_index = 0;
  bool is_all = false;
};

struct WorkTableNode {
  uint32_t work_table_index = 0;
  uint32_t column_count = 0;
};

// Outputs all rows of a sorted input, for a parent that probably needs only the first ones. Each
// worker event loop sends its first rows, up to a variable LIMIT with LimitNode::marks_last_row, so
// a page is complete up to the first marked row. If the parent reads on, the input runs again with
// a larger limit, and finally with NULL. The input must have the same rows in each run.
struct PagedReadNode {
  uint32_t limit_variable = 0;
  // The least size of the first page.
  uint32_t min_row_count = 0;
  // How many event loops are expected to share each page's rows.
  uint32_t source_count = 1;
  // A column whose value can differ from run to run.
  std::optional<uint32_t> volatile_column = std::nullopt;

  // Returns the value of the limit variable for a page of `row_count` rows.
  [[nodiscard]] double get_source_limit(double row_count) const;
};

// Divides its first input into consecutive chunks of growing size, as the parent requests rows.
// Outputs the rows of its second input for each chunk, which a WorkTableNode in it reads.
struct ForEachChunkNode {
  uint32_t work_table_index = 0;
  // Of the first chunk.
  uint32_t min_row_count = 16;
};

// The rows of a Subquery::Kind::kBroadcast, in a fragment.
struct BroadcastScanNode {
  uint32_t subquery_index = 0;
  // At least 1.
  uint32_t column_count = 0;
};

// The rows of StatementDefinition::ctes[cte_index].
struct CteScanNode {
  uint32_t cte_index = 0;
  uint32_t column_count = 0;
};

enum class WindowFunction : uint8_t {
  kAggregate,
  kRowNumber,
  kRank,
  kDenseRank,
  kPercentRank,
  kCumeDist,
  kNtile,
  // The value, the offset and the default.
  kLag,
  kLead,
  kFirstValue,
  kLastValue,
  kNthValue,
};

// Indexed by WindowFunction.
inline constexpr std::array<std::string_view, 12> kWindowFunctionNames = {
    "",      "row_number", "rank", "dense_rank",  "percent_rank", "cume_dist",
    "ntile", "lag",        "lead", "first_value", "last_value",   "nth_value"};

struct WindowCall {
  WindowFunction function = WindowFunction::kAggregate;
  const AggregateFunction* aggregate = nullptr;
  ExpressionList arguments;
  // FILTER (WHERE ...), or null.
  ExpressionPtr filter;
};

struct FrameBound {
  enum class Kind : uint8_t { kUnbounded, kPreceding, kCurrentRow, kFollowing };
  Kind kind = Kind::kUnbounded;
  // For kPreceding and kFollowing. It has no kColumn.
  ExpressionPtr offset;
  // For an offset in RANGE mode, over a row with only the order key: the value at the bound, and
  // the key in a type that is comparable with that value.
  ExpressionPtr range_limit;
  ExpressionPtr range_key;
};

struct WindowFrame {
  enum class Mode : uint8_t { kRange, kRows, kGroups };
  enum class Exclusion : uint8_t { kNone, kCurrentRow, kGroup, kTies };
  Mode mode = Mode::kRange;
  FrameBound start;
  FrameBound end{.kind = FrameBound::Kind::kCurrentRow};
  Exclusion exclusion = Exclusion::kNone;
};

struct SortKey {
  // Evaluated once per row. Project a volatile key first if it is also used elsewhere.
  ExpressionPtr expression;
  bool is_descending = false;
  bool is_nulls_first = false;
};

// Appends one column for each of `calls`. The input is sorted by `partition_keys`, then by
// `order_keys`. In a plan, the keys are kColumns. An argument or filter is evaluated each time that
// a result uses it.
struct WindowNode {
  ExpressionList partition_keys;
  std::vector<SortKey> order_keys;
  WindowFrame frame;
  std::vector<WindowCall> calls;
  // Without keys or with `is_input_presorted`, it reads only the input rows that its next result
  // needs, because computing a row has side effects.
  bool reads_on_demand = false;
  // The input has the order of the keys without a sort.
  bool is_input_presorted = false;
};

}  // namespace tessera
