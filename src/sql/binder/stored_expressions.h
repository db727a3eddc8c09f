#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "sql/binder/statement_state.h"

// The DEFAULT, CHECK and index expressions of a table. All functions throw SqlError.
namespace tessera {

// Returns `expression` as a value of `column`.
ExpressionPtr bind_default(StatementState& state, const ColumnDescriptor& column,
                           const ast::Expression& expression);
// Returns `condition` over the columns of `relation`.
ExpressionPtr bind_check(StatementState& state, const RelationDescriptor& relation,
                         const ast::Expression& condition);

// The same for a value. `clause` names its place in errors.
ExpressionPtr bind_row_expression(StatementState& state, const RelationDescriptor& relation,
                                  const ast::Expression& expression, std::string_view clause);
// Returns the value of the generated `column`, over the other columns of `relation`.
ExpressionPtr bind_generation(StatementState& state, const RelationDescriptor& relation,
                              const ColumnDescriptor& column, const ast::Expression& expression);

// Parses the stored `text` of `table`, with the current names.
ast::Expression parse_stored_expression(const RelationDescriptor& table, std::string_view text);

// A table's expressions, bound. They depend only on its descriptor and on the session functions.
struct StoredExpressions {
  // One for each column: null without a default. That of a generated column uses the others.
  ExpressionList defaults;
  // Parallel to RelationDescriptor::check_constraints.
  ExpressionList checks;
  // The primary key, if there is one, followed by all other indexes.
  IndexList indexes;
};

// The StoredExpressions of recently modified tables. Not thread-safe: use one for each event loop,
// always with the same session functions.
class StoredExpressionCache {
 public:
  // Uses the cache of `context`, if it has one and the caller is no detached Computation.
  static std::shared_ptr<const StoredExpressions> load_expressions(
      const BindingContext& context, const std::shared_ptr<const RelationDescriptor>& relation);

 private:
  // Descriptors are immutable, and a key keeps its address from being reused.
  absl::flat_hash_map<std::shared_ptr<const RelationDescriptor>,
                      std::shared_ptr<const StoredExpressions>>
      entries_;
};

}  // namespace tessera
