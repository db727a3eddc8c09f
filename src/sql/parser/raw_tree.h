#pragma once

// The adapter between libpg_query's raw parse tree and ast.h. Private to this directory.
// PostgreSQL's headers define macros with common names, so this header is included last.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/sql_error.h"
#include "sql/parser/ast.h"

extern "C" {
#include <pg_query.h>
#include <pg_query/pg_query_internal.h>
// Requires postgres.h, which the previous header includes.
#include <nodes/parsenodes.h>
}

namespace tessera::raw_tree {

// Returns `node` as `Type` if its tag is `tag`, and null otherwise.
template <typename Type>
const Type* get_if_tagged(const void* node, NodeTag tag) {
  return node != nullptr && nodeTag(node) == tag ? static_cast<const Type*>(node) : nullptr;
}

template <typename Type>
const Type& cast_node(const void* node) {
  return *static_cast<const Type*>(node);
}

// Returns the cells of `list`, which is null if empty.
inline std::span<const ListCell> get_cells(const void* list) {
  if (list == nullptr) return {};
  return {cast_node<List>(list).elements, static_cast<size_t>(cast_node<List>(list).length)};
}

inline std::string_view get_string(const ListCell& cell) {
  return cast_node<String>(cell.ptr_value).sval;
}

// Returns an empty string for a table without an alias.
std::string get_alias_name(const RangeVar& table);

inline std::string copy_optional_string(const char* text) { return text != nullptr ? text : ""; }

// `location` is PostgreSQL's zero-based byte offset, or -1.
[[noreturn]] void throw_at(SqlError error, int location);
// Throws 0A000 for `construct`.
[[noreturn]] void throw_unsupported(std::string_view construct, int location = -1);

// Returns the last part of a function, operator or type name, which can only be in pg_catalog.
std::string get_builtin_name(const List* qualified_name, int location);
std::vector<std::string> convert_names(const List* names);
std::vector<ast::Option> convert_options(const List* list);
// Converts [schema.]name.
ast::TableName convert_qualified_name(std::span<const ListCell> parts);
ast::TableName convert_table_name(const RangeVar& table);

// convert_foreign_key.cpp. `columns` are those of a column constraint.
ast::ForeignKeyConstraint convert_foreign_key(const Constraint& node,
                                              std::vector<std::string> columns);
// Applies the DEFERRABLE and INITIALLY clauses at the start of `clauses`, and returns their number.
size_t apply_timing_clauses(std::span<const ListCell> clauses, bool& is_key_deferrable,
                            bool& is_initially_deferred);
ast::SetConstraintsStatement convert_set_constraints(const ConstraintsSetStmt& node);
ast::LockTableStatement convert_lock_table(const LockStmt& node);

// Converts one statement. Every method throws SqlError for a field that the AST cannot represent.
class Converter {
 public:
  // `source` is the statement's text, which starts at `source_offset` of the parsed text.
  Converter(std::string_view source, size_t source_offset,
            const VariableResolver* resolver = nullptr)
      : source_(source), source_offset_(source_offset), resolver_(resolver) {}

  ast::Statement convert_statement(const Node* node);
  ast::Expression convert_expression(const void* node);
  ast::TypeName convert_type_name(const TypeName& type);
  // LOGGED and UNLOGGED become the option "persistence".
  [[nodiscard]] std::vector<ast::Option> convert_identity_options(const List* list) const;

 private:
  // Adds to the nesting depth while it exists. Throws 54001 past kMaxExpressionDepth.
  class DepthGuard {
   public:
    DepthGuard(Converter& converter, int level_count);
    DepthGuard(const DepthGuard&) = delete;
    DepthGuard& operator=(const DepthGuard&) = delete;
    ~DepthGuard() { depth_ -= level_count_; }

   private:
    int& depth_;
    int level_count_;
  };

  // Converts a WITH clause, which can be null. While it exists, its names are not table references.
  class WithScope {
   public:
    WithScope(Converter& converter, const WithClause* node, ast::WithClause& clause);
    WithScope(const WithScope&) = delete;
    WithScope& operator=(const WithScope&) = delete;
    ~WithScope() { names_.resize(outer_name_count_); }

   private:
    std::vector<std::string_view>& names_;
    size_t outer_name_count_;
  };

  // convert_expression.cpp
  void append_expressions(const void* list, std::vector<ast::Expression>& expressions);
  std::optional<ast::Expression> convert_optional_expression(const Node* node);
  ast::Expression convert_call(ast::ExpressionKind kind, const List* arguments, int location);
  ast::Expression convert_unary(ast::ExpressionKind kind, const void* argument, int location);
  ast::Expression convert_operator(const A_Expr& node);
  ast::Expression convert_function(const FuncCall& node);
  ast::Expression convert_boolean_test(const BooleanTest& node);
  ast::Expression convert_case(const CaseExpr& node);
  ast::Expression convert_subquery(const SubLink& node);
  ast::Expression convert_indirection(ast::Expression operand, const List* indirection);

  // convert_grouping.cpp
  void convert_group_by(const SelectStmt& node, ast::SelectStatement& select);
  // Returns the sets of one item of GROUP BY, whose expressions it appends to `keys`.
  std::vector<std::vector<uint32_t>> expand_grouping_item(const void* node,
                                                          std::vector<ast::Expression>& keys);

  // convert_query.cpp
  ast::SelectStatement convert_select(const SelectStmt& node);
  ast::InsertStatement convert_insert(const InsertStmt& node);
  ast::OnConflictClause convert_on_conflict(const OnConflictClause& node);
  ast::UpdateStatement convert_update(const UpdateStmt& node);
  ast::DeleteStatement convert_delete(const DeleteStmt& node);
  void convert_insert_columns(const List* columns, OverridingKind overriding,
                              ast::InsertStatement& insert);
  // `selection` is a qualified kColumn or a kField.
  void reference_field(const ast::Expression& selection);
  ast::MergeStatement convert_merge(const MergeStmt& node);
  ast::MergeClause convert_merge_clause(const MergeWhenClause& node);
  std::shared_ptr<const ast::SelectStatement> convert_nested_select(const Node* node);
  std::vector<ast::SelectItem> convert_select_items(const List* targets);
  ast::SortItem convert_sort_item(const SortBy& node);
  ast::FromItem convert_from_item(const Node* node);
  std::vector<ast::FromItem> convert_from_list(const List* items);
  ast::Join convert_join(const JoinExpr& node);
  ast::SetOperation convert_set_operation(const SelectStmt& node);
  ast::WindowDefinition convert_window(const WindowDef& node);
  ast::Assignment convert_assignment(const ResTarget& target);
  // Returns `value` itself if `target` is a whole column.
  ast::Expression convert_partial_assignment(const ResTarget& target, ast::Expression value);
  ast::TableName reference_table(const RangeVar& table);

  // convert_definition.cpp
  ast::CreateTableStatement convert_create_table(const CreateStmt& node);
  ast::PartitionBound convert_partition_bound(const PartitionBoundSpec& node);
  ast::ColumnDefinition convert_column_definition(const ColumnDef& node,
                                                  std::string_view table_name,
                                                  ast::TableConstraints& constraints);
  static ast::CreateSequenceStatement convert_create_sequence(const CreateSeqStmt& node);
  static ast::TruncateStatement convert_truncate(const TruncateStmt& node);

  // convert_index.cpp
  ast::CreateIndexStatement convert_create_index(const IndexStmt& node);
  ast::IndexElement convert_index_element(const IndexElem& node);
  ast::IndexDefinition convert_unique_constraint(const Constraint& node,
                                                 std::vector<std::string> key_columns);
  static ast::DropIndexStatement convert_drop_index(const DropStmt& node);
  static ast::ReindexStatement convert_reindex(const ReindexStmt& node);

  // convert_schema_change.cpp. Returns nothing for another kind of statement.
  friend class SchemaChangeConverter;
  std::optional<ast::SchemaChangeStatement> convert_schema_change(const Node* node);

  // convert_routine.cpp
  ast::CallStatement convert_procedure_call(const FuncCall& node);

  // convert_constraint.cpp
  void add_constraint(const Constraint& node, std::vector<std::string> key_columns,
                      std::string_view table_name, ast::TableConstraints& constraints);

  // convert_statement.cpp
  void convert_statement_node(const Node* node, ast::Statement& statement);
  std::shared_ptr<const ast::Statement> convert_nested_statement(const Node* node);
  ast::CopyStatement convert_copy(const CopyStmt& node);
  [[noreturn]] void reject_statement(NodeTag tag) const;

  std::string_view source_;
  size_t source_offset_;
  // Null outside a routine.
  const VariableResolver* resolver_;
  int depth_ = 0;
  std::vector<ast::TableName> referenced_tables_;
  std::vector<std::string_view> common_table_names_;
};

}  // namespace tessera::raw_tree
