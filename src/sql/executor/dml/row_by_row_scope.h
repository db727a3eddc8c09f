#pragma once

#include <utility>

#include "sql/executor/execution_context.h"

namespace tessera {

// Sets ExecutionContext::writes_row_by_row while an operator reads its input.
class [[nodiscard]] RowByRowScope {
 public:
  RowByRowScope(ExecutionContext& context, bool writes_row_by_row)
      : context_(context),
        outer_value_(std::exchange(context.writes_row_by_row, writes_row_by_row)) {}
  RowByRowScope(const RowByRowScope&) = delete;
  RowByRowScope& operator=(const RowByRowScope&) = delete;
  ~RowByRowScope() { context_.writes_row_by_row = outer_value_; }

 private:
  ExecutionContext& context_;
  const bool outer_value_;
};

}  // namespace tessera
