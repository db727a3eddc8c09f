#pragma once

#include "sql/binder/relation_uses.h"
#include "sql/binder/statement_state.h"

namespace tessera {

// What INSERT, UPDATE, DELETE or COPY names: a table, or a view that selects from one table,
// possibly through other such views. All methods throw SqlError.
class ModificationTarget {
 public:
  ModificationTarget(StatementState& state, const ast::TableName& name, Privileges privileges);

  // The table whose rows change. Column indexes and expressions are those of this table.
  [[nodiscard]] const std::shared_ptr<const RelationDescriptor>& get_table() const {
    return table_;
  }
  [[nodiscard]] bool is_view() const { return named_relation_ != table_; }

  // Returns BoundUpdate::view_rows. A view with an INSTEAD OF trigger is its own "table".
  [[nodiscard]] std::unique_ptr<BoundSelect> bind_view_rows(StatementState& state) const;
  // Call it after all clauses of the statement have been bound.
  [[nodiscard]] BoundPolicies bind_policies(StatementState& state) const;
  // Whether the clauses so far read a column.
  [[nodiscard]] bool reads_rows() const {
    return column_uses_ == nullptr || std::ranges::count(column_uses_->reads, true) > 0;
  }
  // Adds the names of the columns to `scope`.
  void add_to_scope(Scope& scope, std::string_view alias) const;
  // Returns `where`, which can be null, restricted to the rows of the view.
  [[nodiscard]] ExpressionPtr restrict_condition(ExpressionPtr where) const;
  // The same for ON CONFLICT DO UPDATE, where a row outside the view is an error.
  [[nodiscard]] ExpressionPtr guard_condition(ExpressionBuilder& builder,
                                              ExpressionPtr where) const;

  // For each column of a view, whether it is one of the table's.
  [[nodiscard]] std::vector<bool> list_updatable_columns() const {
    std::vector<bool> flags;
    for (const ExpressionPtr& value : view_values_)
      flags.push_back(value->kind == ExpressionKind::kColumn);
    return flags;
  }
  // Whether the target is a view that shows this column of the table.
  [[nodiscard]] bool is_view_column(uint32_t index) const {
    return std::ranges::any_of(view_values_, [&](const ExpressionPtr& value) {
      return value->kind == ExpressionKind::kColumn && value->index == index &&
             value->type.domain == table_->columns[index].type.domain;
    });
  }
  // Requires SELECT on the whole relation.
  void record_row_read() const {
    if (column_uses_ != nullptr) column_uses_->reads.back() = true;
  }
  // Records an update of the column, or with `is_inserted` an insertion.
  [[nodiscard]] uint32_t resolve_column(const ast::ColumnName& column,
                                        bool is_inserted = false) const;
  // An empty list stands for all columns, or for the first `max_count` of a view.
  [[nodiscard]] std::vector<uint32_t> resolve_columns(std::span<const ast::ColumnName> columns,
                                                      size_t max_count = SIZE_MAX) const;

 private:
  // Sets the members from `select`, the bound query of a view.
  void flatten_view(const BoundSelect& select);

  std::shared_ptr<const RelationDescriptor> named_relation_;
  std::shared_ptr<const RelationDescriptor> table_;
  // For a view: the value of each of its columns, and its WHERE clause or null.
  ExpressionList view_values_;
  ExpressionPtr view_condition_;
  // Its `uses` are those of a new body, which include the assigned columns.
  Scope::ColumnAccess access_ = Scope::kFullAccess;
  // The view whose query names `table_`, or null.
  const RelationDescriptor* reading_view_ = nullptr;
  Privileges privileges_;
  // See RelationUse. It is null without BindingContext::relation_uses.
  ColumnUses* column_uses_ = nullptr;
};

}  // namespace tessera
