#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "sql/binder/bound_statement.h"

// The analysis of conditions, for moving them within a query.
namespace tessera {

// A kColumn for each index.
using ColumnSet = absl::btree_map<uint32_t, ExpressionPtr>;

// `expression` can be null.
void collect_columns(const ExpressionPtr& expression, ColumnSet& columns);
// Replaces each kColumn with the result of `replacer`.
ExpressionPtr replace_columns(const ExpressionPtr& expression,
                              absl::FunctionRef<ExpressionPtr(const Expression&)> replacer);
// Adds `offset` to the index of each kColumn.
ExpressionPtr shift_columns(const ExpressionPtr& expression, int64_t offset);

// Appends the operands of the nested ANDs of `condition`, which can be null.
void append_conjuncts(const ExpressionPtr& condition, ExpressionList& conjuncts);
// Appends `conjunct` to `condition`, which can be null.
void add_conjunct(ExpressionPtr conjunct, ExpressionPtr& condition);

// Whether `expression` calls a session function or a subplan for each row, which only a Values,
// Filter, Project or join condition on the coordinator can do.
bool needs_coordinator(const Expression& expression);
// Whether `expression` can be evaluated anywhere, and any number of times.
bool is_movable(const Expression& expression);

// Returns the index of the first of `expressions` that equals `expression`, or their count.
size_t find_equal_expression(const ExpressionList& expressions, const Expression& expression);

// Replaces each node of `kind` for which `find_index` returns a value with that column.
void replace_calls(const ExpressionUses& uses, ExpressionKind kind,
                   absl::FunctionRef<std::optional<uint32_t>(uint32_t)> find_index);

// Whether `select` computes one row from each row that passes its WHERE, and locks none.
bool has_row_per_source_row(const BoundSelect& select);

// Makes the `arguments` of an aggregate NULL for the rows that its `filter`, which can be null,
// rejects, so that projecting them raises no error there. Throws 0A000 for a volatile `filter`.
void guard_filtered_arguments(ExpressionList& arguments, const ExpressionPtr& filter);

// Returns the keys of ORDER BY, with the expressions of their outputs.
std::vector<SortKey> list_sort_keys(const BoundSelect& select);

// Returns the kColumn that `expression` is, except for casts that keep its value, or nullptr.
const Expression* find_plain_column(const Expression& expression);
bool is_equality_test(const Expression& condition);
// If `condition` compares its first operand, or its second, with row-independent values only,
// returns the index of that operand.
std::optional<size_t> find_tested_operand(const Expression& condition);
// The same for an equality of a column with a row-independent value, such as a variable.
std::optional<size_t> find_key_operand(const Expression& condition);
// Returns the conjuncts of `condition` that qualify for VirtualTableNode::lookup_conditions.
ExpressionList list_lookup_conditions(const ExpressionPtr& condition);
// Whether `expression` is NULL if all columns of `item` are.
bool propagates_nulls(const Expression& expression, const BoundFromItem& item);
// Whether `condition` cannot be TRUE if all columns of `item` are NULL.
bool rejects_nulls(const Expression& condition, const BoundFromItem& item);

// Returns the further conditions that follow from `facts`, which test a column against
// row-independent values, through the column equalities among `conditions`. For example, a.x = 7
// and a.x = b.y give b.y = 7. Only columns for which `is_target` holds get new conditions.
ExpressionList propagate_equalities(const ExpressionList& facts, const ExpressionList& conditions,
                                    absl::FunctionRef<bool(uint32_t)> is_target);

}  // namespace tessera
