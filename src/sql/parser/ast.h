#pragma once

#include <variant>

#include "sql/parser/ast_definition.h"
#include "sql/parser/ast_index.h"
#include "sql/parser/ast_query.h"

namespace tessera {
struct RelationDescriptor;
}

// The syntax tree of session and utility statements, and of a whole statement.
namespace tessera::ast {

struct NotificationStatement {
  enum class Action : uint8_t { kListen, kUnlisten, kNotify };
  Action action = Action::kListen;
  // Empty for UNLISTEN *.
  std::string channel;
  std::string payload{};
};

struct DoStatement {
  std::string body;
  std::string language;
};

struct CallStatement {
  TableName procedure;
  // The kNamedArguments are last.
  std::vector<Expression> arguments;
  // The last argument follows VARIADIC.
  bool has_variadic_array = false;
};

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
  // For SET TRANSACTION SNAPSHOT.
  std::optional<std::string> snapshot_id = std::nullopt;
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
  std::variant<SelectStatement, InsertStatement, UpdateStatement, DeleteStatement, MergeStatement,
               CreateTableStatement, CreateSequenceStatement, SchemaChangeStatement,
               TruncateStatement, NotificationStatement, CreateIndexStatement, DropIndexStatement,
               ReindexStatement, DeclareCursorStatement, FetchStatement, CloseStatement,
               CopyStatement, TransactionStatement, SetTransactionStatement, SetStatement,
               ShowStatement, DiscardStatement, PrepareStatement, ExecuteStatement,
               DeallocateStatement, VacuumStatement, ExplainStatement, SetConstraintsStatement,
               LockTableStatement, DoStatement, CallStatement, RejectedStatement>
      node;
  // The statement's bytes in the parsed text, without the semicolon. A nested statement has the
  // range of the outermost one.
  size_t source_offset = 0;
  size_t source_length = 0;
  // The tables that a query or data modification in this statement reads or writes, subqueries
  // and nested statements included, in order of appearance. A name can repeat.
  std::vector<TableName> referenced_tables;
  // The routine whose bound body has this statement, or null. See StatementState::query_owner.
  std::shared_ptr<const RelationDescriptor> owner{};

  // Returns whether this is SELECT, INSERT, UPDATE, DELETE or MERGE.
  [[nodiscard]] bool is_plannable() const {
    return std::holds_alternative<SelectStatement>(node) ||
           std::holds_alternative<InsertStatement>(node) ||
           std::holds_alternative<UpdateStatement>(node) ||
           std::holds_alternative<DeleteStatement>(node) ||
           std::holds_alternative<MergeStatement>(node);
  }
};

}  // namespace tessera::ast
