#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast.h"

namespace tessera {

// The deepest nesting of expressions and subqueries. Deeper statements get 54001. The elements of
// an AND, OR, IN or VALUES list are all at one level, and a subquery counts as several levels.
inline constexpr int kMaxExpressionDepth = 1000;
// The highest parameter number, which is also the limit of the protocol's Bind message.
inline constexpr int kMaxParameterCount = 65535;

// Parses the semicolon-separated statements of `text`, which must be valid UTF-8. Empty statements
// are omitted. Throws SqlError for an error of the grammar anywhere in `text`; any other problem
// makes only its statement an ast::RejectedStatement. Thread-safe.
std::vector<ast::Statement> parse_statements(std::string_view text,
                                             const VariableResolver& resolver = {});

// Parses a result of format_expression. Throws SqlError.
ast::Expression parse_expression(std::string_view text);

// Parses an expression of PL/pgSQL, which is a SELECT without that keyword. Errors are reported as
// by parse_statements.
ast::Statement parse_procedural_expression(std::string_view text,
                                           const VariableResolver& resolver = {});

// Throws SqlError.
ast::TypeName parse_type_name(std::string_view text);

// Returns the SQLSTATE for a `message` of the grammar or the lexer.
SqlState classify_grammar_error(std::string_view message);

// Changes to a syntax tree that are made while it is formatted. Each function can be empty.
struct FormatHooks {
  // Returns the text that replaces a node, or an empty string to keep it.
  std::function<std::string(const ast::Expression&)> replace_expression;
  // Changes a copy of each FROM item whose source is a TableName.
  std::function<void(ast::FromItem&)> change_table;
  // Returns the text that replaces a type's name, without the brackets of an array.
  std::function<std::string(const ast::TypeName&)> replace_type{};
  // Returns the ON condition that replaces USING or NATURAL, or an empty string to keep them.
  std::function<std::string(const ast::Join&)> replace_using{};
  // Returns the select list of a subquery to write around a join, or an empty string for none.
  std::function<std::string(const ast::Join&)> format_join_outputs{};
  // Returns the text that replaces an output and its alias, or an empty string to keep them.
  std::function<std::string(const ast::SelectItem&)> replace_item{};
  // Changes a copy of each FROM item whose source is an Expression. The source can change only to
  // another kind.
  std::function<void(ast::FromItem&)> change_function{};
  // Returns the text that replaces the name of a called function.
  std::function<std::string(const ast::Expression&)> replace_function_name{};
  // Changes a copy of the table of INSERT, UPDATE, DELETE or MERGE.
  std::function<void(ast::TableName&)> change_target{};
  // Returns the USING list that replaces NATURAL, or null to keep it.
  std::function<const std::vector<std::string>*(const ast::Join&)> find_natural_columns{};
};

// Returns `name` in double quotes.
std::string format_name(std::string_view name);
// Return SQL text that parses to the same tree. Trees that differ only in their positions have the
// same text. A subquery's text is in parentheses.
std::string format_expression(const ast::Expression& expression, const FormatHooks& hooks = {});
// Without the parentheses.
std::string format_query(const ast::SelectStatement& select, const FormatHooks& hooks);
// For SELECT, INSERT, UPDATE or DELETE. Throws SqlError for another statement.
std::string format_statement(const ast::Statement& statement, const FormatHooks& hooks);
std::string format_subquery(const ast::SelectStatement& select);
// The same for a window, without its name.
std::string format_window(const ast::WindowDefinition& window);

}  // namespace tessera
