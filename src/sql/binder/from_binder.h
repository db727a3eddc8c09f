#pragma once

#include <span>
#include <vector>

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace tessera {

// The rows that a query reads, and the names of their columns. Not movable, because the scope
// borrows those names.
class FromClause {
 public:
  // Binds the FROM clause or the VALUES list of `select`. Throws SqlError.
  FromClause(StatementState& state, const ast::SelectStatement& select, const Scope* outer_scope);
  FromClause(const FromClause&) = delete;
  FromClause& operator=(const FromClause&) = delete;

  [[nodiscard]] const Scope& get_scope() const { return scope_; }
  // Can be called once.
  BoundSource take_source() { return std::move(source_); }

 private:
  void bind_values(std::span<const std::vector<ast::Expression>> rows);
  void bind_table(const ast::TableName& name, const ast::FromItem& item);
  void bind_function(const ast::Expression& call, const ast::FromItem& item);

  StatementState& state_;
  Scope scope_;
  BoundSource source_;
  // The columns of a source that is not a table.
  std::vector<ResultColumn> columns_;
};

// Throws 42601 unless all `rows` of a VALUES list have the same size.
void validate_values_sizes(std::span<const std::vector<ast::Expression>> rows);

}  // namespace tessera
