#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/parser/ast.h"
#include "sql/parser/parser.h"
#include "sql/procedural/routine_parser.h"

namespace tessera::procedural {
namespace {

constexpr size_t kMaxTargetCount = 1024;

bool is_at_routine_definition(const TokenStream& tokens) {
  const size_t distance = tokens.peek_token(1).spelling == "or" ? 3 : 1;
  return tokens.is_at("create") && tokens.peek_token(distance).is_one_of({"function", "procedure"});
}

}  // namespace

EmbeddedSql RoutineParser::read_unchecked_sql(Spellings terminators, bool is_expression) {
  const Token& first = tokens_.peek_token();
  for (int depth = 0; depth > 0 || !tokens_.peek_token().is_one_of(terminators);) {
    const Token& token = tokens_.peek_token();
    if (token.is_one_of({"(", "["})) ++depth;
    if (token.is_one_of({")", "]"})) --depth;
    const bool ends_statement = token.kind == Token::Kind::kEnd || token.spelling == ";";
    if (depth < 0 || (depth > 0 && ends_statement))
      tokens_.throw_syntax_error("mismatched parentheses");
    if (ends_statement) {
      throw_syntax_error_at(token, R"(missing "{}" at end of SQL {})",
                            absl::AsciiStrToUpper(std::string(*terminators.begin())),
                            is_expression ? "expression" : "statement");
    }
    tokens_.take_token();
  }
  if (&tokens_.peek_token() == &first)
    tokens_.throw_syntax_error(is_expression ? "missing expression" : "missing SQL statement");
  return {std::string(tokens_.get_text(first.start, tokens_.get_previous_token().end)),
          is_expression, get_scope(), static_cast<int>(first.start) + 1};
}

void RoutineParser::check_grammar(const EmbeddedSql& sql) {
  try {
    parse_embedded_sql(sql);
  } catch (SqlError& error) {
    error.position = sql.position + std::max(error.position - 1, 0);
    throw;
  }
}

EmbeddedSql RoutineParser::read_expression(Spellings terminators) {
  EmbeddedSql sql = read_unchecked_sql(terminators, true);
  check_grammar(sql);
  return sql;
}

EmbeddedSql RoutineParser::read_statement(Spellings terminators) {
  EmbeddedSql sql = read_unchecked_sql(terminators, false);
  check_grammar(sql);
  return sql;
}

std::vector<EmbeddedSql> RoutineParser::read_expression_list(Spellings terminators) {
  std::vector<EmbeddedSql> expressions;
  do {
    expressions.push_back(read_expression(terminators));
  } while (tokens_.accept_token(","));
  return expressions;
}

Query RoutineParser::parse_query(std::string_view terminator) {
  if (!tokens_.accept_token("execute")) return read_statement({terminator});
  DynamicSql sql{.text = read_expression({terminator, "using"})};
  if (tokens_.accept_token("using")) sql.parameters = read_expression_list({terminator, ","});
  return sql;
}

Assignment RoutineParser::parse_assignment() {
  const Token& name = tokens_.take_token();
  const ResolvedVariable resolved = get_assignable_variable(name);
  Assignment assignment{.variable = resolved.variable};
  const auto append_fields = [&](std::span<const std::string> fields) {
    for (const std::string& field : fields) assignment.path.push_back({.field = field});
  };
  append_fields(std::span(name.names).subspan(resolved.name_count));
  while (!tokens_.accept_one_of({":=", "="})) {
    if (tokens_.accept_token("[")) {
      assignment.path.push_back(parse_subscript());
      continue;
    }
    tokens_.expect_token(".");
    // A reserved keyword can name a field, as in `period.end := 1`.
    if (const Token& field = tokens_.peek_token();
        field.kind == Token::Kind::kOther &&
        std::ranges::all_of(field.spelling, absl::ascii_islower)) {
      assignment.path.push_back({.field = tokens_.take_token().spelling});
    } else {
      append_fields(tokens_.expect_name().names);
    }
  }
  // Each element becomes one level of an expression.
  if (assignment.path.size() > kMaxExpressionDepth) {
    throw_at(name, SqlError(SqlState::kStatementTooComplex, "stack depth limit exceeded")
                       .with_detail(fmt::format("A target can have {} fields and subscripts.",
                                                kMaxExpressionDepth)));
  }
  assignment.value = read_expression({";"});
  return assignment;
}

Indirection RoutineParser::parse_subscript() {
  Indirection subscript;
  if (!tokens_.is_at(":")) subscript.upper_bound = read_expression({"]", ":"});
  subscript.is_slice = tokens_.accept_token(":");
  if (subscript.is_slice) {
    subscript.lower_bound.swap(subscript.upper_bound);
    if (!tokens_.is_at("]")) subscript.upper_bound = read_expression({"]"});
  }
  tokens_.expect_token("]");
  return subscript;
}

TargetList RoutineParser::parse_targets() {
  const Token& first = tokens_.expect_name();
  TargetList targets = {get_target(first)};
  if (tokens_.is_at(",") && is_row_target(targets[0]))
    throw_syntax_error_at(first, "record variable cannot be part of multiple-item INTO list");
  while (tokens_.accept_token(",")) {
    if (targets.size() == kMaxTargetCount) {
      throw_at(tokens_.get_previous_token(),
               SqlError(SqlState::kProgramLimitExceeded, "too many INTO variables specified"));
    }
    targets.push_back(get_scalar_target(tokens_.expect_name()));
  }
  return targets;
}

IntoClause RoutineParser::parse_into_clause() {
  const bool is_strict = tokens_.accept_token("strict");
  return {parse_targets(), is_strict};
}

// Starts at the statement's first keyword.
SqlCommand RoutineParser::parse_sql_command() {
  const Token& first = tokens_.peek_token();
  if (first.is_unreserved_keyword() && !first.is_one_of({"insert", "merge", "import"}))
    tokens_.throw_syntax_error();
  const bool is_routine_definition = is_at_routine_definition(tokens_);
  tokens_.expect_name();
  SqlCommand command;
  size_t into_start = first.start;
  size_t into_size = 0;
  // CREATE RULE has semicolons in parentheses, and CREATE FUNCTION between BEGIN ATOMIC and END.
  for (int depth = 0; depth > 0 || !tokens_.is_at(";");) {
    const Token& previous = tokens_.get_previous_token();
    const Token& token = tokens_.peek_token();
    if (token.kind == Token::Kind::kEnd)
      tokens_.throw_syntax_error("unexpected end of function definition");
    if (token.spelling == "(" || (is_routine_definition && token.is_one_of({"begin", "case"})))
      ++depth;
    if (token.spelling == ")" || (is_routine_definition && token.spelling == "end")) --depth;
    const bool starts_targets = token.spelling == "into" && first.spelling != "import" &&
                                !previous.is_one_of({"insert", "merge"});
    if (starts_targets && command.into) tokens_.throw_syntax_error("INTO specified more than once");
    tokens_.take_token();
    if (!starts_targets) continue;
    command.into = parse_into_clause();
    into_start = token.start;
    into_size = tokens_.get_previous_token().end - into_start;
  }
  std::string text(tokens_.get_text(first.start, tokens_.get_previous_token().end));
  text.replace(into_start - first.start, into_size, into_size, ' ');
  absl::StripTrailingAsciiWhitespace(&text);
  command.sql = {std::move(text), false, get_scope(), static_cast<int>(first.start) + 1};
  check_grammar(command.sql);
  return command;
}

// Starts at PERFORM.
SqlCommand RoutineParser::parse_perform() {
  SqlCommand command{.kind = SqlCommand::Kind::kPerform, .sql = read_unchecked_sql({";"}, false)};
  command.sql.text.replace(0, std::string_view("perform").size(), "SELECT");
  // SELECT is one byte shorter.
  ++command.sql.position;
  check_grammar(command.sql);
  return command;
}

Execute RoutineParser::parse_execute() {
  Execute statement{.sql = {.text = read_expression({";", "into", "using"})}};
  while (!tokens_.is_at(";")) {
    if (!statement.into && tokens_.accept_token("into")) {
      statement.into = parse_into_clause();
    } else if (statement.sql.parameters.empty() && tokens_.accept_token("using")) {
      statement.sql.parameters = read_expression_list({";", ",", "into"});
    } else {
      tokens_.throw_syntax_error();
    }
  }
  return statement;
}

}  // namespace tessera::procedural
