#include <algorithm>

#include "common/allocation_tracking.h"
#include "sql/procedural/routine_parser.h"

namespace tessera::procedural {
namespace {

constexpr std::string_view kQueryLoopTargetMessage =
    "loop variable of loop over rows must be a record variable or list of scalar variables";

// A variable can have the name of an unreserved keyword, as in `exception := 1`.
bool is_at_assignment(const TokenStream& tokens) {
  return tokens.peek_token().kind == Token::Kind::kName &&
         tokens.peek_token(1).is_one_of({":=", "=", "[", "."});
}

EndTransaction parse_end_transaction(TokenStream& tokens) {
  EndTransaction statement{.is_commit = tokens.get_previous_token().spelling == "commit"};
  if (tokens.accept_token("and")) {
    statement.is_chained = !tokens.accept_token("no");
    tokens.expect_token("chain");
  }
  return statement;
}

}  // namespace

StatementList RoutineParser::parse_statement_list() {
  if (++statement_depth_ > kMaxStatementDepth) {
    throw_at(tokens_.peek_token(),
             SqlError(SqlState::kStatementTooComplex, "stack depth limit exceeded")
                 .with_detail(fmt::format("PL/pgSQL statements can be nested {} levels deep.",
                                          kMaxStatementDepth)));
  }
  StatementList statements;
  while (is_at_assignment(tokens_) ||
         !tokens_.peek_token().is_one_of({"end", "else", "elsif", "elseif", "when", "exception"})) {
    check_allocations();
    if (!tokens_.accept_token("null")) statements.push_back(parse_statement());
    tokens_.expect_token(";");
  }
  --statement_depth_;
  return statements;
}

Statement RoutineParser::parse_statement() {
  const std::string label = parse_start_label();
  const Token& first = tokens_.peek_token();
  if (first.is_one_of({"declare", "begin"})) return parse_block(label);
  const int line_number = tokens_.get_line_number(first);
  if (first.is_one_of({"loop", "while", "for", "foreach"})) return {parse_loop(label), line_number};
  if (!label.empty()) tokens_.throw_syntax_error();
  return {parse_unlabeled_statement(), line_number};
}

Statement::Node RoutineParser::parse_unlabeled_statement() {
  if (is_at_assignment(tokens_)) return parse_assignment();
  if (tokens_.accept_token("if")) return parse_if();
  if (tokens_.accept_token("case")) return parse_case();
  if (tokens_.accept_one_of({"exit", "continue"})) return parse_exit();
  if (tokens_.accept_token("return")) return parse_return();
  if (tokens_.accept_token("raise")) return parse_raise();
  if (tokens_.accept_token("assert")) return parse_assert();
  if (tokens_.accept_token("get")) return parse_get_diagnostics();
  if (tokens_.accept_token("execute")) return parse_execute();
  if (tokens_.accept_token("open")) return parse_open();
  if (tokens_.accept_one_of({"fetch", "move"})) return parse_fetch();
  if (tokens_.accept_token("close")) return Close{parse_cursor_variable()};
  if (tokens_.accept_one_of({"commit", "rollback"})) return parse_end_transaction(tokens_);
  if (tokens_.is_at("perform")) return parse_perform();
  if (tokens_.is_at("call") || tokens_.is_at("do")) {
    const auto kind = tokens_.is_at("call") ? SqlCommand::Kind::kCall : SqlCommand::Kind::kDo;
    return SqlCommand{.kind = kind, .sql = read_statement({";"})};
  }
  return parse_sql_command();
}

std::string RoutineParser::parse_start_label() {
  if (!tokens_.accept_token("<<")) return "";
  const Token& label = tokens_.expect_identifier();
  tokens_.expect_token(">>");
  return label.names[0];
}

void RoutineParser::parse_end_label(std::string_view start_label) {
  if (!tokens_.peek_token().is_identifier()) return;
  const Token& label = tokens_.take_token();
  if (start_label.empty())
    throw_syntax_error_at(label, R"(end label "{}" specified for unlabeled block)", label.names[0]);
  if (label.names[0] != start_label) {
    throw_syntax_error_at(label, R"(end label "{}" differs from block's label "{}")",
                          label.names[0], start_label);
  }
}

Statement RoutineParser::parse_block(const std::string& label) {
  Block block{.level = add_scope_entry({.kind = ScopeEntry::Kind::kBlock, .name = label})};
  if (tokens_.is_at("declare")) block.variables = parse_declarations();
  const int line_number = tokens_.get_line_number(tokens_.peek_token());
  tokens_.expect_token("begin");
  block.body = parse_statement_list();
  if (tokens_.accept_token("exception")) parse_handlers(block);
  tokens_.expect_token("end");
  parse_end_label(label);
  leave_level(block.level);
  return {std::move(block), line_number};
}

If RoutineParser::parse_if() {
  If statement;
  do {
    EmbeddedSql condition = read_expression({"then"});
    tokens_.expect_token("then");
    statement.branches.push_back({std::move(condition), parse_statement_list()});
  } while (tokens_.accept_one_of({"elsif", "elseif"}));
  if (tokens_.accept_token("else")) statement.else_body = parse_statement_list();
  tokens_.expect_token("end");
  tokens_.expect_token("if");
  return statement;
}

Case RoutineParser::parse_case() {
  Case statement;
  const ScopeIndex level = add_scope_entry({.kind = ScopeEntry::Kind::kBlock});
  std::string prefix;
  if (!tokens_.is_at("when")) {
    statement.operand = read_expression({"when"});
    const std::string name = fmt::format("__Case__Variable_{}__", routine_.variables.size());
    statement.operand_variable =
        declare_variable({.name = name, .origin = Variable::Origin::kCaseOperand});
    prefix = fmt::format(R"("{}" IN ()", name);
  }
  while (tokens_.accept_token("when")) {
    EmbeddedSql condition = read_expression({"then"});
    if (statement.operand) {
      condition.text = fmt::format("{}{})", prefix, condition.text);
      condition.position -= static_cast<int>(prefix.size());
    }
    tokens_.expect_token("then");
    statement.branches.push_back({std::move(condition), parse_statement_list()});
  }
  if (tokens_.accept_token("else")) statement.else_body = parse_statement_list();
  tokens_.expect_token("end");
  tokens_.expect_token("case");
  leave_level(level);
  return statement;
}

Loop RoutineParser::parse_loop(const std::string& label) {
  Loop loop{.level = add_scope_entry({.kind = ScopeEntry::Kind::kLoop, .name = label})};
  if (tokens_.accept_token("while")) {
    loop.control = WhileLoop{read_expression({"loop"})};
  } else if (tokens_.accept_token("for")) {
    loop.control = parse_for_control();
  } else if (tokens_.accept_token("foreach")) {
    loop.control = parse_foreach_control();
  }
  tokens_.expect_token("loop");
  loop.body = parse_statement_list();
  tokens_.expect_token("end");
  tokens_.expect_token("loop");
  parse_end_label(label);
  leave_level(loop.level);
  return loop;
}

RoutineParser::LoopVariables RoutineParser::parse_loop_variables() {
  if (tokens_.peek_token().is_unreserved_keyword() && !find_variable(tokens_.peek_token()))
    tokens_.throw_syntax_error();
  LoopVariables variables{.first = tokens_.expect_name()};
  // Only a single identifier can declare a variable.
  if (!variables.first.is_identifier() || tokens_.is_at(","))
    std::ignore = get_variable(variables.first);
  while (tokens_.accept_token(",")) variables.others.push_back(&tokens_.expect_name());
  return variables;
}

// Throws `sqlstate` and `message` if the first name is not a variable.
TargetList RoutineParser::get_loop_targets(const LoopVariables& variables, SqlState sqlstate,
                                           std::string_view message) const {
  if (!find_variable(variables.first)) throw_at(variables.first, SqlError(sqlstate, "{}", message));
  if (variables.others.empty()) return {get_target(variables.first)};
  TargetList targets = {get_scalar_target(variables.first)};
  for (const Token* name : variables.others) targets.push_back(get_scalar_target(*name));
  return targets;
}

Loop::Control RoutineParser::parse_for_control() {
  const LoopVariables variables = parse_loop_variables();
  const auto declare_loop_variable = [&](std::string_view loop_kind, const char* type_name) {
    if (!variables.others.empty()) {
      throw_syntax_error_at(variables.first, "{} FOR loop must have only one target variable",
                            loop_kind);
    }
    return declare_builtin_variable(join_names(variables.first), Variable::Origin::kLoop,
                                    type_name);
  };
  tokens_.expect_token("in");
  if (tokens_.is_at("execute")) {
    return QueryLoop{
        get_loop_targets(variables, SqlState::kDatatypeMismatch, kQueryLoopTargetMessage),
        parse_query("loop")};
  }
  const Token& first = tokens_.peek_token();
  if (const std::optional<VariableIndex> index = find_whole_variable(first);
      index && routine_.variables[*index].type_class == TypeClass::kCursor) {
    const Variable& variable = routine_.variables[*index];
    if (!variable.cursor)
      throw_syntax_error_at(first, "cursor FOR loop must use a bound cursor variable");
    tokens_.take_token();
    CursorLoop loop{.cursor = *index,
                    .arguments = parse_cursor_arguments(variable.name, *variable.cursor)};
    loop.variable = declare_loop_variable("cursor", "record");
    return loop;
  }
  const bool is_reverse = tokens_.accept_token("reverse");
  EmbeddedSql sql = read_unchecked_sql({"loop", ".."}, true);
  sql.is_expression = tokens_.accept_token("..");
  if (is_reverse && !sql.is_expression)
    throw_syntax_error_at(first, "cannot specify REVERSE in query FOR loop");
  check_grammar(sql);
  if (!sql.is_expression) {
    return QueryLoop{get_loop_targets(variables, SqlState::kSyntaxError, kQueryLoopTargetMessage),
                     std::move(sql)};
  }
  IntegerLoop loop{
      .is_reverse = is_reverse, .first = std::move(sql), .last = read_expression({"loop", "by"})};
  if (tokens_.accept_token("by")) loop.step = read_expression({"loop"});
  loop.variable = declare_loop_variable("integer", "integer");
  return loop;
}

ArrayLoop RoutineParser::parse_foreach_control() {
  ArrayLoop loop{.targets = get_loop_targets(
                     parse_loop_variables(), SqlState::kSyntaxError,
                     "loop variable of FOREACH must be a known variable or list of variables")};
  if (tokens_.accept_token("slice")) loop.slice_dimension_count = tokens_.expect_integer();
  tokens_.expect_token("in");
  tokens_.expect_token("array");
  loop.array = read_expression({"loop"});
  return loop;
}

Exit RoutineParser::parse_exit() {
  using Kind = ScopeEntry::Kind;
  const Token& keyword = tokens_.get_previous_token();
  Exit statement{.is_continue = keyword.spelling == "continue"};
  const Token* label = tokens_.peek_token().is_identifier() ? &tokens_.take_token() : nullptr;
  const auto level =
      std::find_if(visible_entries_.rbegin(), visible_entries_.rend(), [&](ScopeIndex index) {
        const ScopeEntry& entry = routine_.scope_entries[index];
        if (label == nullptr) return entry.kind == Kind::kLoop;
        return entry.kind != Kind::kVariable && entry.name == label->names[0];
      });
  if (level == visible_entries_.rend()) {
    if (label != nullptr) {
      throw_syntax_error_at(
          *label,
          R"(there is no label "{}" attached to any block or loop enclosing this statement)",
          label->names[0]);
    }
    if (statement.is_continue)
      throw_syntax_error_at(keyword, "CONTINUE cannot be used outside a loop");
    throw_syntax_error_at(keyword, "EXIT cannot be used outside a loop, unless it has a label");
  }
  statement.level = *level;
  if (const ScopeEntry& entry = routine_.scope_entries[*level];
      statement.is_continue && entry.kind != Kind::kLoop) {
    throw_syntax_error_at(tokens_.get_previous_token(),
                          R"(block label "{}" cannot be used in CONTINUE)", entry.name);
  }
  if (tokens_.accept_token("when")) statement.condition = read_expression({";"});
  return statement;
}

std::optional<SqlError> RoutineParser::get_return_value_error(bool is_next) const {
  const auto make_error = [&](std::string_view routine_kind,
                              SqlState sqlstate = SqlState::kDatatypeMismatch) {
    return SqlError(sqlstate, "RETURN{} cannot have a parameter in {}", is_next ? " NEXT" : "",
                    routine_kind);
  };
  if (!is_next && signature_.result == Signature::Result::kSet)
    return make_error("function returning set").with_hint("Use RETURN NEXT or RETURN QUERY.");
  if (std::ranges::any_of(signature_.parameters, &Signature::Parameter::is_output))
    return make_error("function with OUT parameters");
  if (signature_.kind == Signature::Kind::kProcedure)
    return make_error("a procedure", SqlState::kSyntaxError);
  if (signature_.result == Signature::Result::kVoid ||
      signature_.kind == Signature::Kind::kEventTrigger)
    return make_error("function returning void");
  return std::nullopt;
}

Statement::Node RoutineParser::parse_return() {
  const Token& keyword = tokens_.get_previous_token();
  const bool is_query = tokens_.accept_token("query");
  Return statement{.is_next = !is_query && tokens_.accept_token("next")};
  if ((is_query || statement.is_next) && signature_.result != Signature::Result::kSet) {
    throw_at(keyword,
             SqlError(SqlState::kDatatypeMismatch, "cannot use RETURN {} in a non-SETOF function",
                      is_query ? "QUERY" : "NEXT"));
  }
  if (is_query) return ReturnQuery{parse_query(";")};
  if (std::optional<SqlError> error = get_return_value_error(statement.is_next)) {
    if (!tokens_.is_at(";")) throw_at(tokens_.peek_token(), std::move(*error));
    return statement;
  }
  if (tokens_.peek_token(1).spelling == ";")
    statement.variable = find_whole_variable(tokens_.peek_token());
  statement.value = read_expression({";"});
  return statement;
}

}  // namespace tessera::procedural
