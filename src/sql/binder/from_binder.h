#pragma once

#include <forward_list>
#include <span>
#include <vector>

#include "sql/binder/modification_target.h"
#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace tessera {

// The rows that a query reads, and the names of their columns. Not movable, because the scope
// borrows those names.
class FromClause {
 public:
  FromClause(StatementState& state, const Scope* outer_scope)
      : state_(state), scope_(outer_scope) {}
  FromClause(const FromClause&) = delete;
  FromClause& operator=(const FromClause&) = delete;

  // Call one of these two, once. They throw SqlError.
  // Binds the FROM clause, the VALUES list or the set operation of `select`. With `is_locked`, the
  // locking clause of an enclosing query applies to it.
  BoundSource bind_source(const ast::SelectStatement& select, bool is_locked = false);
  // Binds the table that UPDATE or DELETE modifies, and returns the join of `items`, if any.
  std::optional<BoundFromItem> bind_target(const ModificationTarget& target, std::string_view alias,
                                           std::span<const ast::FromItem> items);

  [[nodiscard]] const Scope& get_scope() const { return scope_; }
  [[nodiscard]] bool has_subquery() const { return has_subquery_; }

 private:
  BoundSource bind_values(std::span<const std::vector<ast::Expression>> rows);
  BoundFromItem bind_items(std::span<const ast::FromItem> items);
  BoundFromItem bind_item(const ast::FromItem& item);
  [[nodiscard]] bool is_item_locked(const ast::FromItem& item) const;
  BoundSource bind_table(const ast::TableName& name, const ast::FromItem& item);
  // Implemented in from_function.cpp.
  BoundSource bind_function(const ast::Expression& call, const ast::FromItem& item,
                            const Scope& lateral_scope);
  BoundFromItem bind_join(const ast::Join& join);
  // Replaces the columns of USING or NATURAL in the scope, and returns the join condition.
  ExpressionPtr merge_columns(const ast::Join& join, Scope::Mark start, Scope::Mark middle);
  // Throws 42P10 if LATERAL has used a column from `first_column` to before `end_column`.
  void reject_lateral_uses(uint32_t first_column, uint32_t end_column, size_t first_use) const;
  std::span<const ResultColumn> store_columns(std::vector<ResultColumn> columns) {
    return columns_.emplace_front(std::move(columns));
  }

  StatementState& state_;
  Scope scope_;
  // The columns of each source that is not a table.
  std::forward_list<std::vector<ResultColumn>> columns_;
  ExpressionList lateral_uses_;
  bool has_subquery_ = false;
  bool is_locked_ = false;
  const ast::LockingClause* locking_ = nullptr;
};

// Throws 42601 unless all `rows` of a VALUES list have the same size.
void validate_values_sizes(std::span<const std::vector<ast::Expression>> rows);

}  // namespace tessera
