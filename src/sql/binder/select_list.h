#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/binder/expression_binder.h"

namespace tessera {

struct SelectList {
  ExpressionList outputs;
  std::vector<ResultColumn> columns;
};

// Binds the items of SELECT or RETURNING, and expands `*`. Outputs can have the type kUnknown.
SelectList bind_select_list(StatementState& state, const Scope& scope, const ClauseRules& rules,
                            std::span<const ast::SelectItem> items);

// Gives the outputs of type kUnknown the type text, and copies all types to `columns`.
void resolve_output_types(ExpressionBuilder& builder, ExpressionList& outputs,
                          std::vector<ResultColumn>& columns);

// Returns PostgreSQL's name for the column of `expression`, which has been bound, without an alias.
std::string derive_column_name(const StatementState& state, const ast::Expression& expression);

// Throws 54011 if `output_count` exceeds kMaxOutputCount.
void validate_output_count(size_t output_count);

// Returns the node whose name, if it has one, `expression` inherits.
const ast::Expression& get_naming_node(const ast::Expression& expression);

}  // namespace tessera
