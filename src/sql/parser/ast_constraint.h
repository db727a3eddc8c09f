#pragma once

#include "sql/parser/ast_query.h"

// The syntax tree of foreign keys, SET CONSTRAINTS and LOCK TABLE.
namespace tessera::ast {

struct ForeignKeyConstraint {
  // Empty without CONSTRAINT.
  std::string name;
  std::vector<std::string> columns;
  TableName referenced_table;
  // Empty for the primary key.
  std::vector<std::string> referenced_columns;
  // As in pg_constraint.confupdtype and confdeltype.
  char on_update = 'a';
  char on_delete = 'a';
  std::vector<std::string> delete_set_columns;
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_not_valid = false;
};

struct SetConstraintsStatement {
  // Empty for ALL.
  std::vector<TableName> constraints;
  bool is_deferred = false;
};

struct LockTableStatement {
  std::vector<TableName> tables;
  LockPolicy policy;
};

}  // namespace tessera::ast
