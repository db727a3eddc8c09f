#pragma once

#include <map>

#include "sql/binder/bound_statement.h"

namespace tessera {

// PostgreSQL evaluates the argument of lag, lead, first_value, last_value and nth_value for each
// result, on the row that the function selects. For a volatile argument, the window therefore
// returns only the columns of that row, and a projection after it evaluates the argument.
class VolatileWindowArguments {
 public:
  // Makes each such call of `window` return whether it has selected a row.
  explicit VolatileWindowArguments(WindowNode& window);

  // The removed arguments, over the input of the window.
  ExpressionUses list_arguments();
  // Adds the calls that return the columns to `window`, whose arguments are columns by now. Returns
  // the result of each changed call by its index, over the window's output, in which the results of
  // calls start at `first_column`.
  std::map<uint32_t, ExpressionPtr> build_results(WindowNode& window, uint32_t first_column) const;

 private:
  struct Arguments {
    ExpressionPtr value;
    ExpressionPtr default_value;
  };
  // By the index of the call.
  std::map<uint32_t, Arguments> arguments_;
};

}  // namespace tessera
