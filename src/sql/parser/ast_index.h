#pragma once

#include "sql/parser/ast_query.h"

// The syntax tree of the statements that define indexes.
namespace tessera::ast {

struct IndexElement {
  // Empty if the element is `expression`.
  std::string column_name;
  std::optional<Expression> expression;
  std::string operator_class;
  // Empty for the default collation.
  std::string collation{};
  bool is_descending = false;
  bool has_nulls_first = false;
  bool tests_overlap = false;
};

// The subject of CREATE INDEX, or a UNIQUE or EXCLUDE constraint.
struct IndexDefinition {
  // Empty if it must be generated.
  std::string name;
  std::vector<IndexElement> elements;
  std::vector<std::string> included_columns;
  std::optional<Expression> predicate;
  bool is_unique = false;
  bool is_constraint = false;
  bool has_equal_nulls = false;
  bool is_hash = false;
  bool is_inverted = false;
  bool is_gist = false;
  bool has_global_option = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  int position = 0;
  // The names and values in WITH, except for `global`.
  std::vector<std::pair<std::string, std::string>> storage_options{};
  bool is_exclusion = false;
};

// ALTER TABLE ... ADD UNIQUE or PRIMARY KEY with USING INDEX.
struct IndexConstraint {
  // Empty if the constraint takes the index's name.
  std::string name;
  std::string index_name;
  bool is_primary_key = false;
};

struct CreateIndexStatement {
  TableName table;
  IndexDefinition index;
  bool if_not_exists = false;
  bool is_concurrent = false;
};

struct DropIndexStatement {
  std::vector<TableName> indexes;
  bool if_exists = false;
  bool is_concurrent = false;
  bool is_cascading = false;
};

// REINDEX INDEX or REINDEX TABLE.
struct ReindexStatement {
  TableName relation;
  bool is_table = false;
  bool is_concurrent = false;
};

}  // namespace tessera::ast
