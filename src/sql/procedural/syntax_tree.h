#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/sql_state.h"
#include "sql/parser/variable_resolver.h"

namespace tessera {
struct RelationDescriptor;
}

// The syntax tree of a PL/pgSQL body. Targets, cursors and labels are resolved. Types and embedded
// SQL are text, whose names a compiler resolves with a catalog. Every `position` is a one-based
// byte offset in the body, and every `line_number` is one-based.
namespace tessera::procedural {

// An index in Routine::variables.
using VariableIndex = uint32_t;
// An index in Routine::scope_entries. It stands for that entry and all of its predecessors.
using ScopeIndex = uint32_t;

struct EmbeddedSql {
  std::string text;
  // Whether `text` is a SELECT without that keyword, as opposed to a statement.
  bool is_expression = true;
  // The names that `text` can refer to: see resolve_variable.
  ScopeIndex scope = 0;
  int position = 0;
  // See ast::Statement::owner.
  std::shared_ptr<const RelationDescriptor> owner{};
};

struct TypeReference {
  enum class Kind : uint8_t {
    kImplicit,      // given by the variable's origin
    kName,          // `text` is a type name for parse_type_name
    kVariableType,  // `variable`%TYPE
    kColumnType,    // [schema.]table.column%TYPE, in `names`
    kRowType,       // [schema.]table%ROWTYPE, in `names`
  };
  Kind kind = Kind::kImplicit;
  std::string text;
  std::vector<std::string> names;
  VariableIndex variable = 0;
  int position = 0;
};

// The property of a type on which the grammar depends. kRow is `record` or a composite type. A
// variable of kUnknown is accepted wherever one of the other classes is.
enum class TypeClass : uint8_t { kUnknown, kScalar, kCursor, kRow };

enum class ScrollOption : uint8_t { kDefault, kScroll, kNoScroll };

struct BoundCursor {
  std::vector<VariableIndex> parameters;
  EmbeddedSql query;
  ScrollOption scroll_option = ScrollOption::kDefault;
};

struct Variable {
  enum class Origin : uint8_t {
    kParameter,        // its index is that in Signature::parameters; kImplicit type
    kResult,           // $0; kImplicit type
    kFound,            // FOUND
    kTrigger,          // TG_OP and the like; NEW and OLD are records
    kDeclaration,      // in Block::variables
    kCursorParameter,  // in BoundCursor::parameters
    kLoop,             // of an IntegerLoop or CursorLoop
    kCaseOperand,      // kImplicit type: that of Case::operand
    kError,            // SQLSTATE or SQLERRM
  };
  std::string name;
  Origin origin = Origin::kDeclaration;
  TypeReference type;
  TypeClass type_class = TypeClass::kUnknown;
  // The parts of the name after COLLATE.
  std::vector<std::string> collation;
  bool is_constant = false;
  bool is_not_null = false;
  std::optional<EmbeddedSql> default_value;
  // The initial value of a bound cursor is its `name`.
  std::optional<BoundCursor> cursor;
  int line_number = 0;
};

// A name of a variable, or the start of a level. A variable can have several names.
struct ScopeEntry {
  enum class Kind : uint8_t { kVariable, kBlock, kLoop, kCursor };
  Kind kind = Kind::kVariable;
  // Empty for a level without a label.
  std::string name;
  VariableIndex variable = 0;
  // Absent for the first entry, which is a block with the routine's name as its label.
  std::optional<ScopeIndex> predecessor;
};

// A variable that is not CONSTANT, or a field of one.
struct Target {
  VariableIndex variable = 0;
  // Empty for the whole variable.
  std::string field;

  bool operator==(const Target&) const = default;
};

// A single variable of a row type receives a whole row. Otherwise each target receives a column.
using TargetList = std::vector<Target>;

struct IntoClause {
  TargetList targets;
  bool is_strict = false;
};

// EXECUTE `text` USING `parameters`.
struct DynamicSql {
  EmbeddedSql text;
  std::vector<EmbeddedSql> parameters;
};

using Query = std::variant<EmbeddedSql, DynamicSql>;

struct Statement;
// NULL statements are omitted.
using StatementList = std::vector<Statement>;

struct ExceptionHandler {
  // For matches_condition. OTHERS is kOthersCondition.
  std::vector<SqlState> conditions;
  StatementList body;
};

struct Block {
  // The level that an Exit names.
  ScopeIndex level = 0;
  // Initialized in this order at each entry into the block.
  std::vector<VariableIndex> variables;
  StatementList body;
  std::vector<ExceptionHandler> handlers;
  // Valid if there are handlers.
  VariableIndex sqlstate_variable = 0;
  VariableIndex sqlerrm_variable = 0;
};

// .`field`, [`upper_bound`] or, if `is_slice`, [`lower_bound`:`upper_bound`].
struct Indirection {
  std::string field;
  bool is_slice = false;
  std::optional<EmbeddedSql> lower_bound;
  std::optional<EmbeddedSql> upper_bound;
};

struct Assignment {
  VariableIndex variable = 0;
  std::vector<Indirection> path;
  EmbeddedSql value;
};

struct Branch {
  EmbeddedSql condition;
  StatementList body;
};

struct If {
  std::vector<Branch> branches;
  StatementList else_body;
};

struct Case {
  // If present, it is assigned to `operand_variable`, and the text of each branch's condition is
  // `"name of that variable" IN (values)`.
  std::optional<EmbeddedSql> operand;
  VariableIndex operand_variable = 0;
  std::vector<Branch> branches;
  // Without it, a CASE that matches no branch raises 20000.
  std::optional<StatementList> else_body;
};

struct EndlessLoop {};

struct WhileLoop {
  EmbeddedSql condition;
};

struct IntegerLoop {
  VariableIndex variable = 0;
  bool is_reverse = false;
  EmbeddedSql first;
  EmbeddedSql last;
  std::optional<EmbeddedSql> step;
};

struct QueryLoop {
  TargetList targets;
  Query query;
};

struct CursorLoop {
  VariableIndex variable = 0;
  VariableIndex cursor = 0;
  // In the order of BoundCursor::parameters.
  std::vector<EmbeddedSql> arguments;
};

// FOREACH.
struct ArrayLoop {
  TargetList targets;
  int slice_dimension_count = 0;
  EmbeddedSql array;
};

struct Loop {
  using Control =
      std::variant<EndlessLoop, WhileLoop, IntegerLoop, QueryLoop, CursorLoop, ArrayLoop>;
  // The level that an Exit names.
  ScopeIndex level = 0;
  Control control;
  StatementList body;
};

// EXIT or CONTINUE.
struct Exit {
  bool is_continue = false;
  // That of an enclosing Loop or Block. Level 0 is the routine, which then ends without RETURN.
  ScopeIndex level = 0;
  std::optional<EmbeddedSql> condition;
};

// RETURN or RETURN NEXT.
struct Return {
  bool is_next = false;
  // Absent if the result is void or consists of the output parameters, and for the end of a set.
  std::optional<EmbeddedSql> value;
  // Present if `value` is only the name of this variable.
  std::optional<VariableIndex> variable;
};

struct ReturnQuery {
  Query query;
};

struct Raise {
  enum class Level : uint8_t { kDebug, kLog, kInfo, kNotice, kWarning, kException };
  enum class OptionKind : uint8_t {
    kErrorCode,
    kMessage,
    kDetail,
    kHint,
    kColumn,
    kConstraint,
    kDataType,
    kTable,
    kSchema,
  };
  struct Option {
    OptionKind kind = OptionKind::kMessage;
    EmbeddedSql value;
  };
  Level level = Level::kException;
  // The condition's name or code as written, which is also the default message, or empty.
  std::string condition_name;
  std::optional<SqlState> sqlstate;
  // The text of the format before, between and after the `arguments`, with %% replaced. Empty
  // without a format.
  std::vector<std::string> message_parts;
  std::vector<EmbeddedSql> arguments;
  // A repeated option is an error (42601) at run time.
  std::vector<Option> options;

  // Returns whether the statement raises the error of the enclosing handler again.
  [[nodiscard]] bool is_rethrow() const {
    return !sqlstate && message_parts.empty() && options.empty();
  }
};

struct Assert {
  EmbeddedSql condition;
  std::optional<EmbeddedSql> message;
};

// A static SQL statement.
struct SqlCommand {
  // In the text of kPerform, SELECT replaces the keyword. In that of kOther, spaces replace INTO.
  enum class Kind : uint8_t { kOther, kPerform, kCall, kDo };
  Kind kind = Kind::kOther;
  EmbeddedSql sql;
  std::optional<IntoClause> into;
};

struct Execute {
  DynamicSql sql;
  std::optional<IntoClause> into;
};

struct GetDiagnostics {
  enum class ItemKind : uint8_t {
    kRowCount,
    kContext,
    // The remaining kinds require STACKED.
    kSqlState,
    kMessage,
    kDetail,
    kHint,
    kExceptionContext,
    kColumn,
    kConstraint,
    kDataType,
    kTable,
    kSchema,
  };
  struct Item {
    Target target;
    ItemKind kind = ItemKind::kRowCount;
  };
  bool is_stacked = false;
  std::vector<Item> items;
};

struct Open {
  VariableIndex cursor = 0;
  // For a bound cursor, in the order of BoundCursor::parameters.
  std::vector<EmbeddedSql> arguments;
  // For an unbound cursor.
  std::optional<Query> query;
  ScrollOption scroll_option = ScrollOption::kDefault;
};

// FETCH, or MOVE if there are no targets.
struct Fetch {
  enum class Direction : uint8_t { kForward, kBackward, kAbsolute, kRelative, kFirst, kLast };
  VariableIndex cursor = 0;
  Direction direction = Direction::kForward;
  // With neither of these, kForward and kBackward move by one row.
  std::optional<EmbeddedSql> count;
  bool is_all = false;
  TargetList targets;
};

struct Close {
  VariableIndex cursor = 0;
};

// COMMIT or ROLLBACK.
struct EndTransaction {
  bool is_commit = true;
  bool is_chained = false;
};

struct Statement {
  using Node =
      std::variant<Block, Assignment, If, Case, Loop, Exit, Return, ReturnQuery, Raise, Assert,
                   SqlCommand, Execute, GetDiagnostics, Open, Fetch, Close, EndTransaction>;
  Node node;
  // For a block, that of BEGIN.
  int line_number = 0;
};

struct Routine {
  // The parameters are first.
  std::vector<Variable> variables;
  std::vector<ScopeEntry> scope_entries;
  VariableIndex found_variable = 0;
  // A Block. No RETURN is appended to it.
  Statement body;
  // The directives, which override the settings of the same names.
  std::optional<VariableConflict> variable_conflict;
  std::optional<bool> print_strict_params;
  // It is the result of parse_sql_routine.
  bool is_sql = false;
};

struct ResolvedVariable {
  VariableIndex variable = 0;
  // 1, or 2 if the first name is a label. The remaining names select fields.
  size_t name_count = 1;
};

// Returns the innermost variable in `scope` with which the dotted name `names` starts. Only a
// variable that can be a row matches if further names follow. For `r.*`, pass "*" as the last name.
std::optional<ResolvedVariable> resolve_variable(const Routine& routine, ScopeIndex scope,
                                                 std::span<const std::string> names);

// Returns the words after "at" in PostgreSQL's context line "PL/pgSQL function f() line 3 at IF".
std::string_view describe_statement(const Statement& statement);

}  // namespace tessera::procedural
