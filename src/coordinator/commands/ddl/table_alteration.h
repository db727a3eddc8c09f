#pragma once

#include "coordinator/commands/ddl/dependencies.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/events/foreign_keys/key_definition.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// Runs the actions of one ALTER TABLE on a locked table. They change a copy of its descriptor, so
// that consecutive actions share one new version or one rewrite.
class TableAlteration {
 public:
  TableAlteration(SessionContext& session, DescriptorPtr table)
      : session_(session), stored_(std::move(table)), table_(*stored_) {}

  // `actions` are in the order of their kinds.
  Task<> run_actions(std::span<const ast::AlterAction> actions);

 private:
  // An SQL condition that no row may satisfy.
  struct RowTest {
    std::string condition;
    SqlError error;
    // Writers already reject such rows, so the test need not exclude them.
    bool is_enforced = false;
  };

  // alter_table.cpp
  Task<> run_action(const ast::AlterAction& action);
  Task<> change_persistence(ast::AlterAction::Kind kind);
  // Stores the changes so far, and tests the rows.
  Task<> store_changes();
  // Continues from the stored descriptor, which another function has changed after store_changes.
  Task<> reload_table();
  Task<> test_rows(const RowTest& test);
  [[nodiscard]] uint32_t get_column_index(const std::string& name) const;

  // alter_column.cpp
  Task<> add_column(const ast::AlterAction& action);
  Task<> drop_column(const ast::AlterAction& action);
  Task<> drop_column_dependents(uint32_t index, DropCascade& cascade);
  Task<> drop_column_sequences(std::vector<DescriptorPtr> sequences, DropCascade& cascade);
  Task<> change_column_type(const ast::AlterAction& action);
  // Repeats the checks of CREATE INDEX for the indexes over `retyped_columns_`.
  void validate_retyped_indexes(const BindingContext& context) const;
  Task<> check_type_change(uint32_t index);
  Task<> change_default(const ast::AlterAction& action);
  void set_not_null(uint32_t index);
  void drop_not_null(uint32_t index);
  void drop_expression(const ast::AlterAction& action);
  Task<> add_identity(const ast::AlterAction& action);
  Task<> change_identity(const ast::AlterAction& action);

  // alter_constraint.cpp
  Task<> add_constraints(const ast::TableConstraints& constraints);
  Task<> add_index_constraint(const ast::IndexConstraint& constraint);
  Task<> drop_constraint(const ast::AlterAction& action);
  Task<> drop_primary_key(bool is_cascading);
  Task<> drop_index(std::string name, bool is_cascading);
  Task<> change_constraint(const ast::AlterAction& action);
  void add_check_test(const CheckConstraint& check, bool is_enforced);

  SessionContext& session_;
  DescriptorPtr stored_;
  RelationDescriptor table_;
  // What the next store_changes must do.
  bool needs_rewrite_ = false;
  ColumnValues new_values_;
  std::vector<uint32_t> retyped_columns_;
  std::vector<RowTest> row_tests_;
  // Those of new columns, which are added after all columns.
  std::vector<const ast::TableConstraints*> column_constraints_;
  // See StatementContext::command_snapshot.
  std::optional<StatementSnapshot> function_snapshot_;
};

SqlError make_undefined_constraint_error(const RelationDescriptor& table, std::string_view name);

}  // namespace tessera
