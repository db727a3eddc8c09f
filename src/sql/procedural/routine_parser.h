#pragma once

// Private to this directory.

#include "sql/procedural/parser.h"
#include "sql/procedural/token_stream.h"

namespace tessera::procedural {

// A recursive descent parser for one body. The method for a statement starts after the statement's
// first keyword, and stops before its semicolon.
class RoutineParser {
 public:
  RoutineParser(std::string_view body, const Signature& signature,
                const TypeClassifier& classify_type)
      : tokens_(body), signature_(signature), classify_type_(classify_type) {}

  Routine parse_body() &&;

 private:
  // The name after FOR or FOREACH, which is either declared by the loop or an existing target.
  struct LoopVariables {
    const Token& first;
    std::vector<const Token*> others;
  };

  // parser.cpp
  void parse_directive();
  void declare_implicit_variables();

  // scopes.cpp
  [[nodiscard]] ScopeIndex get_scope() const { return visible_entries_.back(); }
  ScopeIndex add_scope_entry(ScopeEntry entry);
  void leave_level(ScopeIndex level);
  VariableIndex declare_variable(Variable variable);
  VariableIndex declare_builtin_variable(std::string name, Variable::Origin origin,
                                         std::string type_name);
  // Takes an identifier that the innermost level has not declared.
  const Token& expect_new_name();
  [[nodiscard]] std::optional<ResolvedVariable> find_variable(const Token& name) const;
  // Returns nothing if `name` also selects a field.
  [[nodiscard]] std::optional<VariableIndex> find_whole_variable(const Token& name) const;
  [[nodiscard]] ResolvedVariable get_variable(const Token& name) const;
  [[nodiscard]] ResolvedVariable get_assignable_variable(const Token& name) const;
  [[nodiscard]] Target get_target(const Token& name) const;
  [[nodiscard]] Target get_scalar_target(const Token& name) const;
  [[nodiscard]] bool is_row_target(const Target& target) const;

  // parse_declarations.cpp
  std::vector<VariableIndex> parse_declarations();
  void parse_alias(const Token& name);
  VariableIndex parse_variable_declaration(const Token& name);
  TypeReference parse_type();
  [[nodiscard]] TypeClass classify_type(const TypeReference& type) const;

  // parse_control_flow.cpp
  StatementList parse_statement_list();
  Statement parse_statement();
  Statement::Node parse_unlabeled_statement();
  std::string parse_start_label();
  void parse_end_label(std::string_view start_label);
  Statement parse_block(const std::string& label);
  If parse_if();
  Case parse_case();
  Loop parse_loop(const std::string& label);
  LoopVariables parse_loop_variables();
  [[nodiscard]] TargetList get_loop_targets(const LoopVariables& variables, SqlState sqlstate,
                                            std::string_view message) const;
  Loop::Control parse_for_control();
  ArrayLoop parse_foreach_control();
  Exit parse_exit();
  Statement::Node parse_return();
  // Returns the error for a value after RETURN or RETURN NEXT, or nothing if a value is required.
  [[nodiscard]] std::optional<SqlError> get_return_value_error(bool is_next) const;

  // parse_embedded_sql.cpp. The text ends before the first of `terminators` outside parentheses.
  EmbeddedSql read_unchecked_sql(Spellings terminators, bool is_expression);
  EmbeddedSql read_expression(Spellings terminators);
  EmbeddedSql read_statement(Spellings terminators);
  static void check_grammar(const EmbeddedSql& sql);
  // `terminators` includes the comma.
  std::vector<EmbeddedSql> read_expression_list(Spellings terminators);
  Query parse_query(std::string_view terminator);
  Assignment parse_assignment();
  Indirection parse_subscript();
  TargetList parse_targets();
  IntoClause parse_into_clause();
  SqlCommand parse_sql_command();
  SqlCommand parse_perform();
  Execute parse_execute();

  // parse_cursors.cpp
  VariableIndex parse_cursor_declaration(const Token& name);
  ScrollOption parse_scroll_option();
  VariableIndex parse_cursor_variable();
  std::vector<EmbeddedSql> parse_cursor_arguments(const std::string& cursor_name,
                                                  const BoundCursor& cursor);
  Open parse_open();
  void parse_fetch_direction(Fetch& fetch);
  Fetch parse_fetch();

  // parse_errors.cpp
  void parse_handlers(Block& block);
  std::vector<SqlState> parse_condition();
  Raise parse_raise();
  void parse_raise_format(Raise& raise);
  Assert parse_assert();
  GetDiagnostics parse_get_diagnostics();

  TokenStream tokens_;
  const Signature& signature_;
  const TypeClassifier& classify_type_;
  Routine routine_;
  // The current scope, outermost entry first.
  std::vector<ScopeIndex> visible_entries_;
  int statement_depth_ = 0;
};

template <typename... Arguments>
[[noreturn]] void throw_syntax_error_at(const Token& token, fmt::format_string<Arguments...> format,
                                        Arguments&&... arguments) {
  throw_at(token, SqlError(SqlState::kSyntaxError, format, std::forward<Arguments>(arguments)...));
}

// Returns the identifiers of `name` with dots between them.
std::string join_names(const Token& name);

}  // namespace tessera::procedural
