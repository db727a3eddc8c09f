#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/lock_mode.h"
#include "common/sql_error.h"
#include "sql/parser/variable_resolver.h"

// The syntax tree of expressions, queries and data modification. Names are case-folded but not
// resolved. Every `position` is a one-based byte offset in the parsed text, or 0.
namespace tessera::ast {

struct SelectStatement;
struct Statement;

struct TypeName {
  // Without the pg_catalog qualifier. SQL's spellings are mapped: `bigint` is "int8".
  std::string name;
  // The numbers in `numeric(10, 2)`.
  std::vector<int32_t> modifiers;
  int position = 0;
  bool is_array = false;
  // Empty for pg_catalog too.
  std::string schema{};
  // For table.column%TYPE, where `name` is that of the table.
  std::string column_name{};
};

enum class ExpressionKind : uint8_t {
  kNull,
  kBoolean,         // `integer` is 0 or 1
  kInteger,         // `integer`, which fits in 32 bits
  kNumber,          // `text`: any other numeric literal
  kString,          // `text`
  kParameter,       // `integer` is the one-based number
  kColumn,          // [`qualifier`.]`text`
  kStar,            // [`qualifier`.]*; `integer` is 1 for COPY, which omits generated columns
  kDefault,         // DEFAULT in VALUES or SET
  kOperator,        // `text` with one (prefix) or two arguments; LIKE is "~~"
  kFunction,        // [`qualifier`.]`text`(arguments), with `call` for further clauses
  kNamedArgument,   // `text` => arguments[0]
  kValueFunction,   // `text` is a lowercase keyword; `integer` is the precision or -1
  kCast,            // arguments[0]::`type`
  kCollate,         // arguments[0] COLLATE `text`
  kAnd,             // two or more arguments
  kOr,              // two or more arguments
  kNot,             // one argument
  kIsNull,          // one argument; `is_negated`
  kIsTrue,          // one argument; `is_negated`
  kIsFalse,         // one argument; `is_negated`
  kIsUnknown,       // one argument; `is_negated`
  kIsDistinctFrom,  // two arguments; `is_negated`
  kBetween,         // value, lower bound, upper bound; `is_negated`; `integer` is 1 if SYMMETRIC
  kInList,          // value, elements...; `is_negated`
  kSearchedCase,    // (condition, result)..., default result
  kSimpleCase,      // operand, (value, result)..., default result
  kCoalesce,        // one or more arguments
  kNullIf,          // two arguments
  kGreatest,        // one or more arguments
  kLeast,           // one or more arguments
  kRow,             // the fields; `integer` is 1 with the keyword ROW
  kScalarSubquery,  // `subquery`
  kExistsSubquery,  // `subquery`
  kInSubquery,      // arguments[0] IN `subquery`; `is_negated`
  kQuantifiedSubquery,  // arguments[0] `text` ANY `subquery`; `integer` is 1 for ALL
  kArrayComparison,     // arguments[0] `text` ANY (arguments[1]); `integer` is 1 for ALL
  kArray,               // the elements
  kArraySubquery,       // `subquery`
  kField,               // (arguments[0]).`text`, which is empty for *; see kVariableField
  kSubscript,  // container, bounds...; `text` has a subscript form for each pair of brackets
  kSubscriptAssignment,  // like kSubscript, then the value; in SET, the container is NULL
  kFieldAssignment,      // in SET: field `text` gets the value arguments[0]
};

// The forms of a subscript. A slice adds 1 for a lower bound and 2 for an upper bound.
inline constexpr char kPlainSubscript = 'i';
inline constexpr char kSliceSubscript = '0';
constexpr bool has_lower_bound(char form) {
  return form == kSliceSubscript + 1 || form == kSliceSubscript + 3;
}
constexpr bool has_upper_bound(char form) { return form >= kSliceSubscript + 2; }

struct AggregateClauses;
struct VariableReference;
struct WindowDefinition;

// Nesting is limited to kMaxExpressionDepth, subqueries included, so recursion over it is safe.
struct Expression {
  ExpressionKind kind = ExpressionKind::kNull;
  bool is_negated = false;
  int position = 0;
  int32_t integer = 0;
  std::string text;
  std::string qualifier;
  std::vector<Expression> arguments;
  std::shared_ptr<const TypeName> type;
  std::shared_ptr<const AggregateClauses> call;
  std::shared_ptr<const SelectStatement> subquery;
  // For a kColumn that is also the name of a routine's variable.
  std::shared_ptr<const VariableReference> variable{};
  // For a kFunction that was written as arguments[1] AT TIME ZONE arguments[0].
  bool is_at_time_zone = false;
};

struct VariableReference {
  // A parameter, or a field of one.
  Expression value;
  VariableConflict conflict = VariableConflict::kError;
};

// In `SET a[1].b = c`, the value of the kSubscriptAssignment is a kFieldAssignment.
inline bool is_partial_assignment(const Expression& node) {
  return node.kind == ExpressionKind::kSubscriptAssignment ||
         node.kind == ExpressionKind::kFieldAssignment;
}

struct SortItem {
  Expression expression;
  bool is_descending = false;
  bool nulls_first = false;
};

// A kColumn or kStar whose qualifier has a schema keeps it as its only argument, a kString.
inline std::string_view get_column_schema(const Expression& node) {
  const bool is_reference =
      node.kind == ExpressionKind::kColumn || node.kind == ExpressionKind::kStar;
  return is_reference && !node.arguments.empty() ? node.arguments[0].text : std::string_view();
}

struct AggregateClauses {
  bool is_star = false;
  bool is_distinct = false;
  std::optional<Expression> filter;
  // The OVER clause, or null.
  std::shared_ptr<const WindowDefinition> window;
  std::vector<SortItem> order_by;
  bool is_within_group = false;
};

// Expression::integer of a kField that can only be a field, as in variable.field of PL/pgSQL.
inline constexpr int32_t kVariableField = 1;

struct TableName {
  // Empty if the name is not qualified.
  std::string schema;
  std::string name;
  int position = 0;
  // In Statement::referenced_tables: it is the name of a type, which may be a named type.
  bool is_type = false;
  // The same for the name of a called function.
  bool is_function = false;
  // ONLY, which excludes the partitions.
  bool is_only = false;
  // With `is_function`: the name follows a dot, and calls a function only if it is no column or
  // field.
  bool is_field = false;
  // The name by which the statement refers to the relation, or the qualifier of a field.
  std::string row_name{};
};

struct ColumnName {
  std::string name;
  int position = 0;
  // For a field or element in the column list of INSERT: a partial assignment of DEFAULT.
  std::shared_ptr<const Expression> part = nullptr;
};

// Queries and data modification.

struct SelectItem {
  Expression expression;
  // Empty without AS.
  std::string alias;
};

struct FrameBound {
  enum class Kind : uint8_t { kUnbounded, kPreceding, kCurrentRow, kFollowing };
  Kind kind = Kind::kUnbounded;
  std::optional<Expression> offset;
};

struct WindowFrame {
  enum class Mode : uint8_t { kRange, kRows, kGroups };
  enum class Exclusion : uint8_t { kNone, kCurrentRow, kGroup, kTies };
  Mode mode = Mode::kRange;
  FrameBound start;
  FrameBound end;
  Exclusion exclusion = Exclusion::kNone;
};

struct WindowDefinition {
  // In WINDOW, the name that it defines. In OVER without parentheses, the name that it refers to.
  std::string name;
  // The window that it copies, or empty.
  std::string base_name;
  std::vector<Expression> partition_by;
  std::vector<SortItem> order_by;
  std::optional<WindowFrame> frame;
};

struct Join;

struct FromItem {
  // A table, a function call, a subquery or a join.
  std::variant<TableName, Expression, std::shared_ptr<const SelectStatement>,
               std::shared_ptr<const Join>>
      source;
  std::string alias;
  std::vector<std::string> column_aliases;
  bool is_lateral = false;
  bool has_ordinality = false;
  // ROWS FROM with one function. It does not change the meaning.
  bool is_rows_from = false;
  // With a column definition list, the type for each of `column_aliases`.
  std::vector<TypeName> column_types;
};

// CROSS JOIN is an inner join without a condition.
struct Join {
  enum class Kind : uint8_t { kInner, kLeft, kRight, kFull };
  Kind kind = Kind::kInner;
  FromItem left;
  FromItem right;
  bool is_natural = false;
  std::vector<std::string> using_columns;
  std::optional<Expression> condition;
};

struct CommonTable {
  enum class Materialization : uint8_t { kDefault, kAlways, kNever };
  std::string name;
  std::vector<std::string> column_aliases;
  Materialization materialization = Materialization::kDefault;
  // SELECT, INSERT, UPDATE or DELETE, without `referenced_tables`.
  std::shared_ptr<const Statement> statement;
  int position = 0;
};

struct WithClause {
  bool is_recursive = false;
  // Empty without WITH.
  std::vector<CommonTable> tables;
};

struct SetOperation {
  enum class Kind : uint8_t { kUnion, kIntersect, kExcept };
  Kind kind = Kind::kUnion;
  bool is_all = false;
  // Two, or more for a chain of the same kind of UNION.
  std::vector<std::shared_ptr<const SelectStatement>> operands;
};

struct LockingClause {
  RowLockPolicy policy;
  // The list after OF.
  std::vector<TableName> tables;
};

// SELECT, or VALUES if `values` is not empty, or `set_operation`.
struct SelectStatement {
  WithClause with;
  std::optional<SetOperation> set_operation;
  bool is_distinct = false;
  // If not empty, `is_distinct` is false.
  std::vector<Expression> distinct_on;
  std::vector<SelectItem> items;
  std::vector<std::vector<Expression>> values;
  std::vector<FromItem> from;
  std::optional<Expression> where;
  std::vector<Expression> group_by;
  // With GROUPING SETS, ROLLUP or CUBE: for each set, its indexes in `group_by`.
  std::vector<std::vector<uint32_t>> grouping_sets;
  // GROUP BY DISTINCT.
  bool has_distinct_sets = false;
  std::optional<Expression> having;
  std::vector<WindowDefinition> windows;
  std::vector<SortItem> order_by;
  std::optional<Expression> limit;
  bool has_ties = false;
  std::optional<Expression> offset;
  std::optional<LockingClause> locking;
};

struct OnConflictClause;

struct InsertStatement {
  WithClause with;
  TableName table;
  std::string alias;
  std::vector<ColumnName> columns;
  // Null for DEFAULT VALUES.
  std::shared_ptr<const SelectStatement> source;
  // Null without ON CONFLICT.
  std::shared_ptr<const OnConflictClause> on_conflict;
  // OVERRIDING SYSTEM VALUE and OVERRIDING USER VALUE.
  bool overrides_system_value = false;
  bool overrides_user_value = false;
  std::vector<SelectItem> returning;
};

struct Assignment {
  ColumnName column;
  Expression value;
  // See kOverridingComment.
  bool overrides_system_value = false;
};

struct OnConflictClause {
  // The conflict target: `index_keys` with an optional `index_predicate`, a constraint, or neither.
  std::vector<Expression> index_keys;
  std::optional<Expression> index_predicate;
  std::string constraint_name;
  // Empty for DO NOTHING.
  std::vector<Assignment> assignments;
  std::optional<Expression> where;
};

struct UpdateStatement {
  WithClause with;
  TableName table;
  std::string alias;
  std::vector<Assignment> assignments;
  std::vector<FromItem> from;
  std::optional<Expression> where;
  std::vector<SelectItem> returning;
};

struct DeleteStatement {
  WithClause with;
  TableName table;
  std::string alias;
  // The USING clause.
  std::vector<FromItem> from;
  std::optional<Expression> where;
  std::vector<SelectItem> returning;
};

struct MergeClause {
  enum class Action : uint8_t { kNothing, kInsert, kUpdate, kDelete };
  bool is_matched = false;
  std::optional<Expression> condition;
  Action action = Action::kNothing;
  std::vector<Assignment> assignments{};
  // For kInsert: the columns and OVERRIDING, and the row, which is empty for DEFAULT VALUES.
  InsertStatement insert{};
  std::vector<Expression> values{};
};

struct MergeStatement {
  WithClause with;
  TableName table;
  std::string alias;
  FromItem source;
  Expression condition;
  std::vector<MergeClause> clauses;
};

}  // namespace tessera::ast
