#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/sql_error.h"

// The syntax tree of the supported statements. Names are case-folded but not resolved. Every
// `position` is a one-based byte offset in the parsed text, or 0.
namespace tessera::ast {

struct SelectStatement;
struct Statement;

struct TypeName {
  // Without the pg_catalog qualifier. SQL's spellings are mapped: `bigint` is "int8".
  std::string name;
  // The numbers in `numeric(10, 2)`.
  std::vector<int32_t> modifiers;
  int position = 0;
};

enum class ExpressionKind : uint8_t {
  kNull,
  kBoolean,         // `integer` is 0 or 1
  kInteger,         // `integer`, which fits in 32 bits
  kNumber,          // `text`: any other numeric literal
  kString,          // `text`
  kParameter,       // `integer` is the one-based number
  kColumn,          // [`qualifier`.]`text`
  kStar,            // [`qualifier`.]*
  kDefault,         // DEFAULT in VALUES or SET
  kOperator,        // `text` with one (prefix) or two arguments; LIKE is "~~"
  kFunction,        // `text`(arguments), with `call` if the call has further clauses
  kNamedArgument,   // `text` => arguments[0]
  kValueFunction,   // `text` is a lowercase keyword; `integer` is the precision or -1
  kCast,            // arguments[0]::`type`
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
};

struct AggregateClauses;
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
};

struct AggregateClauses {
  bool is_star = false;
  bool is_distinct = false;
  std::optional<Expression> filter;
  // The OVER clause, or null.
  std::shared_ptr<const WindowDefinition> window;
};

struct TableName {
  // "", "public" or "pg_catalog". The parser rejects other schemas.
  std::string schema;
  std::string name;
  int position = 0;
};

struct ColumnName {
  std::string name;
  int position = 0;
};

// Queries and data modification.

struct SelectItem {
  Expression expression;
  // Empty without AS.
  std::string alias;
};

struct SortItem {
  Expression expression;
  bool is_descending = false;
  bool nulls_first = false;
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
  enum class WaitPolicy : uint8_t { kWait, kNoWait, kSkipLocked };
  WaitPolicy wait_policy = WaitPolicy::kWait;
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
  std::optional<Expression> having;
  std::vector<WindowDefinition> windows;
  std::vector<SortItem> order_by;
  std::optional<Expression> limit;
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
};

struct OnConflictClause {
  // The conflict target: `columns` with an optional `index_predicate`, a constraint, or neither.
  std::vector<ColumnName> columns;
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

// Data definition.

// An option of COPY, EXPLAIN, VACUUM or a sequence. The parser does not validate it. COPY's old
// syntax is mapped: `CSV HEADER` is {"format", "csv"}, {"header", "true"}.
struct Option {
  std::string name;
  // A word, string or number as text; "*" for an asterisk. Absent without a scalar argument.
  std::optional<std::string> value;
  // A parenthesized list, as in FORCE_NULL (a, b).
  std::vector<std::string> list;
  int position = 0;
};

struct ColumnDefinition {
  enum class Generation : uint8_t { kNone, kSerial, kIdentityByDefault, kIdentityAlways };
  ColumnName name;
  TypeName type;
  bool is_not_null = false;
  std::optional<Expression> default_value;
  // The `type` of a serial column is its integer type.
  Generation generation = Generation::kNone;
  std::vector<Option> sequence_options;
};

struct PrimaryKeyConstraint {
  // Empty without CONSTRAINT.
  std::string name;
  std::vector<std::string> columns;
  int position = 0;
};

struct CheckConstraint {
  // Empty without CONSTRAINT.
  std::string name;
  Expression condition;
};

// Column constraints other than NOT NULL and DEFAULT are listed with the table constraints.
struct CreateTableStatement {
  TableName table;
  bool if_not_exists = false;
  std::vector<ColumnDefinition> columns;
  std::optional<PrimaryKeyConstraint> primary_key;
  std::vector<CheckConstraint> checks;
};

struct CreateSequenceStatement {
  TableName sequence;
  bool if_not_exists = false;
  std::vector<Option> options;
};

// DROP TABLE or DROP SEQUENCE.
struct DropTableStatement {
  std::vector<TableName> tables;
  bool if_exists = false;
  bool is_sequence = false;
  bool is_cascading = false;
};

// CASCADE and RESTRICT are equivalent, because there are no foreign keys.
struct TruncateStatement {
  std::vector<TableName> tables;
  bool restarts_identity = false;
};

// Utility statements.

// ALTER TABLE with only ALTER COLUMN ... SET (options) and RESET (options).
struct AlterColumnOptionsStatement {
  struct Change {
    std::string column_name;
    Option option;
    bool is_reset = false;
  };
  TableName table;
  bool if_exists = false;
  std::vector<Change> changes;
};

// ALTER TABLE with only ADD PRIMARY KEY.
struct AddPrimaryKeyStatement {
  TableName table;
  bool if_exists = false;
  PrimaryKeyConstraint key;
};

// UNLISTEN, which has no effect because no session can listen.
struct UnlistenStatement {};

struct DeclareCursorStatement {
  std::string name;
  // False for NO SCROLL.
  bool can_scroll = true;
  // WITH HOLD.
  bool is_holdable = false;
  std::shared_ptr<const Statement> query;
};

// FETCH or MOVE.
struct FetchStatement {
  // kScan returns up to `count` rows, and the others return the row that they move to.
  enum class Kind : uint8_t { kScan, kAbsolute, kRelative };
  std::string name;
  bool is_move = false;
  Kind kind = Kind::kScan;
  // Negative for moving backward, or with kAbsolute for counting from the end.
  int64_t count = 1;
};

struct CloseStatement {
  // Absent for CLOSE ALL.
  std::optional<std::string> name;
};

// COPY FROM STDIN or COPY TO STDOUT.
struct CopyStatement {
  bool is_from = false;
  // Empty for COPY (query) TO.
  TableName table;
  std::vector<ColumnName> columns;
  // Set exactly for COPY TO. For a table, it is SELECT columns FROM table.
  std::shared_ptr<const Statement> query;
  std::vector<Option> options;
};

enum class IsolationLevel : uint8_t {
  kReadUncommitted,
  kReadCommitted,
  kRepeatableRead,
  kSerializable,
};

struct TransactionModes {
  std::optional<IsolationLevel> isolation_level;
  std::optional<bool> is_read_only;
  std::optional<bool> is_deferrable;
};

// The parser rejects PREPARE TRANSACTION with 0A000.
struct TransactionStatement {
  enum class Kind : uint8_t {
    kBegin,
    kStartTransaction,
    kCommit,
    kRollback,
    kSavepoint,
    kRelease,
    kRollbackTo
  };
  Kind kind = Kind::kBegin;
  TransactionModes modes;
  // COMMIT AND CHAIN or ROLLBACK AND CHAIN.
  bool is_chained = false;
  std::string savepoint_name;
};

struct SetTransactionStatement {
  // SET SESSION CHARACTERISTICS AS TRANSACTION, as opposed to SET TRANSACTION.
  bool is_session_default = false;
  bool is_local = false;
  TransactionModes modes;
};

// SET TIME ZONE has the name "timezone", and SET NAMES has "client_encoding".
struct SetStatement {
  enum class Kind : uint8_t { kSetValue, kSetDefault, kReset, kResetAll };
  Kind kind = Kind::kSetValue;
  std::string name;
  // The comma-separated words, strings and numbers of kSetValue, as text.
  std::vector<std::string> values;
  bool is_local = false;
};

struct ShowStatement {
  // "all" for SHOW ALL.
  std::string name;
};

struct DiscardStatement {
  enum class Target : uint8_t { kAll, kPlans, kSequences, kTemporary };
  Target target = Target::kAll;
};

struct PrepareStatement {
  std::string name;
  std::vector<TypeName> parameter_types;
  std::shared_ptr<const Statement> statement;
};

struct ExecuteStatement {
  std::string name;
  std::vector<Expression> arguments;
};

struct DeallocateStatement {
  // Absent for DEALLOCATE ALL.
  std::optional<std::string> name;
};

// VACUUM, or ANALYZE if `is_vacuum` is false.
struct VacuumStatement {
  bool is_vacuum = true;
  std::vector<TableName> tables;
  std::vector<Option> options;
};

struct ExplainStatement {
  // SELECT, INSERT, UPDATE, DELETE or EXECUTE.
  std::shared_ptr<const Statement> statement;
  std::vector<Option> options;
};

// A statement with valid syntax that cannot run. Executing or preparing it throws `error`, which is
// usually 0A000. The statements before it in the same text run first, as in PostgreSQL.
struct RejectedStatement {
  SqlError error;
};

struct Statement {
  std::variant<SelectStatement, InsertStatement, UpdateStatement, DeleteStatement,
               CreateTableStatement, CreateSequenceStatement, DropTableStatement, TruncateStatement,
               AlterColumnOptionsStatement, AddPrimaryKeyStatement, UnlistenStatement,
               DeclareCursorStatement, FetchStatement, CloseStatement, CopyStatement,
               TransactionStatement, SetTransactionStatement, SetStatement, ShowStatement,
               DiscardStatement, PrepareStatement, ExecuteStatement, DeallocateStatement,
               VacuumStatement, ExplainStatement, RejectedStatement>
      node;
  // The statement's bytes in the parsed text, without the semicolon. A nested statement has the
  // range of the outermost one.
  size_t source_offset = 0;
  size_t source_length = 0;
  // The tables that a query or data modification in this statement reads or writes, subqueries
  // and nested statements included, in order of appearance. A name can repeat.
  std::vector<TableName> referenced_tables;

  // Returns whether this is SELECT, INSERT, UPDATE or DELETE.
  [[nodiscard]] bool is_plannable() const {
    return std::holds_alternative<SelectStatement>(node) ||
           std::holds_alternative<InsertStatement>(node) ||
           std::holds_alternative<UpdateStatement>(node) ||
           std::holds_alternative<DeleteStatement>(node);
  }
};

}  // namespace tessera::ast
