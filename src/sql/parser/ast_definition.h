#pragma once

#include "sql/parser/ast_constraint.h"
#include "sql/parser/ast_index.h"
#include "sql/parser/ast_query.h"

// The syntax tree of data definition.
namespace tessera::ast {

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

// The constraints of CREATE TABLE or ALTER TABLE ... ADD. Column constraints other than NOT NULL
// and DEFAULT are listed here too.
struct TableConstraints {
  std::optional<PrimaryKeyConstraint> primary_key;
  std::vector<IndexDefinition> unique_constraints;
  std::vector<CheckConstraint> checks;
  std::vector<ForeignKeyConstraint> foreign_keys;
};

struct CreateTableStatement {
  TableName table;
  bool if_not_exists = false;
  std::vector<ColumnDefinition> columns;
  TableConstraints constraints;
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

struct TruncateStatement {
  std::vector<TableName> tables;
  bool restarts_identity = false;
  bool is_cascading = false;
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

// ALTER TABLE with only ADD of one constraint other than CHECK.
struct AddPrimaryKeyStatement {
  TableName table;
  bool if_exists = false;
  TableConstraints constraints;
};

}  // namespace tessera::ast
