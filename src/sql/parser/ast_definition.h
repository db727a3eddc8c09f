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
  enum class Generation : uint8_t { kNone, kSerial, kIdentityByDefault, kIdentityAlways, kStored };
  ColumnName name;
  TypeName type;
  bool is_not_null = false;
  // Also the expression of a kStored column.
  std::optional<Expression> default_value;
  // The `type` of a serial column is its integer type.
  Generation generation = Generation::kNone;
  std::vector<Option> sequence_options;
  // Empty without COLLATE.
  std::string collation{};
};

struct PrimaryKeyConstraint {
  // Empty without CONSTRAINT.
  std::string name;
  std::vector<std::string> columns;
  int position = 0;
  // See IndexDefinition::storage_options.
  std::vector<std::pair<std::string, std::string>> storage_options{};
};

struct CheckConstraint {
  // Empty without CONSTRAINT.
  std::string name;
  Expression condition;
  // False for NOT VALID.
  bool is_validated = true;
};

// The constraints of CREATE TABLE or ALTER TABLE ... ADD. Column constraints other than NOT NULL
// and DEFAULT are listed here too.
struct TableConstraints {
  std::optional<PrimaryKeyConstraint> primary_key;
  std::vector<IndexDefinition> unique_constraints;
  std::optional<IndexConstraint> index_constraint;
  std::vector<CheckConstraint> checks;
  std::vector<ForeignKeyConstraint> foreign_keys;
};

struct LikeClause {
  TableName table;
  // The number of CreateTableStatement::columns that precede it.
  size_t column_offset = 0;
  bool includes_defaults = false;
  bool includes_checks = false;
  bool includes_identity = false;
  bool includes_generated = false;
  bool includes_indexes = false;
  bool includes_comments = false;
};

// PARTITION BY.
struct PartitionKey {
  // As in pg_partitioned_table.partstrat.
  char strategy = 'r';
  std::vector<ColumnName> columns;
};

// FOR VALUES, or DEFAULT.
struct PartitionBound {
  // That of the parent which the syntax implies, or 0 for DEFAULT.
  char strategy = 0;
  std::vector<Expression> values;
  // MINVALUE and MAXVALUE are column references.
  std::vector<Expression> lower_values;
  std::vector<Expression> upper_values;
  int modulus = 0;
  int remainder = 0;
};

// The table that PARTITION OF, ATTACH or DETACH names.
struct PartitionLink {
  TableName table;
  PartitionBound bound{};
};

struct CreateTableStatement {
  enum class CommitAction : uint8_t { kNone, kPreserveRows, kDeleteRows, kDrop };
  TableName table;
  bool if_not_exists = false;
  std::vector<ColumnDefinition> columns;
  TableConstraints constraints;
  std::vector<LikeClause> like_clauses;
  // As in pg_class.relpersistence.
  char persistence = 'p';
  CommitAction commit_action = CommitAction::kNone;
  // WITH.
  std::vector<Option> options;
  std::optional<PartitionKey> partition_key{};
  // If it is set, `columns` have no types.
  std::optional<PartitionLink> parent{};
};

struct CreateSequenceStatement {
  TableName sequence;
  bool if_not_exists = false;
  std::vector<Option> options;
  char persistence = 'p';
};

struct TruncateStatement {
  std::vector<TableName> tables;
  bool restarts_identity = false;
  bool is_cascading = false;
};

// See ast_schema_change.h.
struct SchemaChange;
struct SchemaChangeStatement {
  std::shared_ptr<const SchemaChange> change;
};

}  // namespace tessera::ast
