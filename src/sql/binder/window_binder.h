#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/binder/expression_binder.h"

namespace tessera {

// Collects the windows of one query and the calls over them. All methods throw SqlError.
class WindowBinder {
 public:
  // `definitions` is the WINDOW clause, and `aggregates` receives those in the windows' keys.
  WindowBinder(StatementState& state, const Scope& scope,
               std::span<const ast::WindowDefinition> definitions,
               std::vector<AggregateCall>& aggregates)
      : state_(state), scope_(scope), definitions_(definitions), aggregates_(aggregates) {}

  // Returns a kWindowCall of `type`.
  ExpressionPtr add_call(WindowCall call, DataType type, const ast::WindowDefinition& over_clause);
  // Returns the arguments and the filter of the kWindowCall with `index`.
  [[nodiscard]] ExpressionList list_operands(uint32_t index) const;
  // Checks the unused definitions too, and returns all windows.
  std::vector<WindowNode> finish_windows();

 private:
  // Searches the first `definition_count` definitions.
  [[nodiscard]] size_t find_definition(std::string_view name, size_t definition_count) const;
  // Returns `syntax` with the clauses that it copies from the first `definition_count` definitions.
  [[nodiscard]] ast::WindowDefinition expand_definition(const ast::WindowDefinition& syntax,
                                                        size_t definition_count) const;
  // Returns the index in `windows_`.
  uint32_t add_window(const ast::WindowDefinition& syntax);
  FrameBound bind_frame_bound(const ast::FrameBound& syntax, const WindowNode& window);

  StatementState& state_;
  const Scope& scope_;
  std::span<const ast::WindowDefinition> definitions_;
  std::vector<AggregateCall>& aggregates_;
  std::vector<WindowNode> windows_;
  // Parallel to `windows_`.
  std::vector<std::string> window_texts_;
};

// Returns the function that is called `name` and only exists as a window function, if there is one.
std::optional<WindowFunction> find_window_function(std::string_view name);

// Coerces the arguments of `call`, adds the default ones, and returns the result type.
DataType resolve_window_call(ExpressionBuilder& builder, WindowCall& call);

}  // namespace tessera
