#pragma once

#include "sql/planner/pipeline.h"

// Divides the expressions of a window between the projection below its sort and its operator.

namespace tessera {

// Computes each distinct volatile key of the windows of `select` once for each row. As in
// PostgreSQL, every equal expression in an output, an argument or another key uses that value.
void compute_volatile_window_keys(BoundSelect& select, Pipeline& pipeline);

// Whether `output` has a call of a window of `select` with a volatile argument or filter. The
// volatility of `output` does not include those.
bool has_volatile_window_call(const BoundSelect& select, const Expression& output);

// Below a sort, PostgreSQL evaluates equal window calls once, even if their operands are volatile,
// except within a sort key. Those of the sort keys run first.
void merge_equal_window_calls(BoundSelect& select);

struct WindowInputOptions {
  // The reader uses the result of every row.
  bool is_fully_read = false;
  // A call in the statement can change what a session function or a subquery returns.
  bool has_side_effects = false;
};

// Computes the keys of `window`, and the operands whose early evaluation cannot be observed, in one
// projection. It keeps the columns that `later_uses` and the other operands need.
void compute_window_inputs(WindowNode& window, ExpressionUses later_uses,
                           WindowInputOptions options, Pipeline& pipeline);

// Returns the order that the input of `window` must have.
std::vector<SortKey> list_sort_keys(const WindowNode& window);
bool is_key_prefix(std::span<const SortKey> prefix, std::span<const SortKey> keys);

}  // namespace tessera
