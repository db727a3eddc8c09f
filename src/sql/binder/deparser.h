#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "sql/binder/binding_context.h"
#include "sql/parser/ast.h"

// Prints stored expressions as PostgreSQL's pg_get_expr does, which is the form that ORMs parse:
// with the types of literals and with implicit casts.
namespace tessera {

struct DeparseOptions {
  // Omits the parentheses that operator precedence makes unnecessary.
  bool is_pretty = false;
  // The type that the expression is converted to, which a string literal gets.
  std::optional<DataType> target_type;
  std::function<std::string(DataType)> format_type;
  // Returns the name to print for the first argument of a sequence function.
  std::function<std::string(std::string_view)> format_relation;
  // Returns the schema and dot, if any, to print before the functions of an extension. Can be
  // empty.
  std::function<std::string(std::string_view)> format_extension_qualifier;
  // The expression is a WHEN clause, over the rows "old" and "new".
  bool is_trigger_condition = false;
  // Also prints the implicit casts in comparisons of rows, in a simple CASE, and in the operands
  // of the other forms that are printed as they were written.
  bool has_typed_comparisons = false;
};

struct DeparsedExpression {
  std::string text;
  DataType type;
  // Set if the expression is a function call.
  std::string function_name;
};

// `text` is expanded stored text of `table`. Throws SqlError.
DeparsedExpression deparse_expression(const BindingContext& context,
                                      const RelationDescriptor& table, std::string_view text,
                                      const DeparseOptions& options);

// Returns a result of format_expression with only those names in quotes that need them.
// It keeps those of `quoted_name`.
std::string remove_unneeded_quotes(std::string_view text, std::string_view quoted_name = {});

// If `call` is nextval, currval or setval of a literal, returns the literal. Otherwise returns
// null.
const std::string* find_sequence_argument(const ast::Expression& call);

}  // namespace tessera
