#pragma once

#include <vector>

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"

namespace tessera {

// Adds the queries of a WITH clause to StatementState::ctes, and holds their names.
class WithScope {
 public:
  // `outer_scope` is null only for the clause of the outermost statement. Throws SqlError.
  WithScope(StatementState& state, const ast::WithClause& clause, const Scope* outer_scope);
  WithScope(const WithScope&) = delete;
  WithScope& operator=(const WithScope&) = delete;

  [[nodiscard]] const Scope& get_scope() const { return scope_; }

 private:
  void bind_query(CommonTableName& name, bool is_recursive);

  StatementState& state_;
  Scope scope_;
  std::vector<CommonTableName> names_;
};

// Returns the source of a FROM item that refers to `name`. Throws SqlError.
BoundSource bind_common_table_reference(StatementState& state, CommonTableName& name);

// Sets the columns of `name` to `columns`, with its aliases. Throws 42P10 if it has too many.
void set_common_table_columns(CommonTableName& name, std::vector<ResultColumn> columns);

// An uncorrelated subquery runs before the statement, so this removes the side effects of those in
// WITH queries that nothing reads.
void clear_unused_subqueries(StatementState& state);
// Sets RelationUse::is_unread. Call it after binding the whole statement.
void mark_unread_relations(StatementState& state);

}  // namespace tessera
