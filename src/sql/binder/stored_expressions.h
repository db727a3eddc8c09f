#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "sql/binder/statement_state.h"

// The DEFAULT, CHECK and index expressions of a table. All functions throw SqlError.
namespace tessera {

// Returns the text to store for `expression`, which has been bound with `state`. Its date and time
// literals keep the value that they have now, in this session's time zone.
std::string format_stored_expression(StatementState& state, ast::Expression expression);

// Returns `expression` as a value of `column`.
ExpressionPtr bind_default(StatementState& state, const ColumnDescriptor& column,
                           const ast::Expression& expression);
// Returns `condition` over the columns of `relation`.
ExpressionPtr bind_check(StatementState& state, const RelationDescriptor& relation,
                         const ast::Expression& condition);

// A table's expressions, bound. They depend only on its descriptor and on the session functions.
struct StoredExpressions {
  // One for each column: null without a default.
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
  // Uses the cache of `context`, if it has one.
  static std::shared_ptr<const StoredExpressions> load_expressions(
      const BindingContext& context, const std::shared_ptr<const RelationDescriptor>& relation);

 private:
  // Descriptors are immutable, and a key keeps its address from being reused.
  absl::flat_hash_map<std::shared_ptr<const RelationDescriptor>,
                      std::shared_ptr<const StoredExpressions>>
      entries_;
};

}  // namespace tessera
