#include <algorithm>

#include "sql/procedural/routine_parser.h"

namespace tessera::procedural {

ScrollOption RoutineParser::parse_scroll_option() {
  if (tokens_.accept_token("scroll")) return ScrollOption::kScroll;
  if (!tokens_.accept_token("no")) return ScrollOption::kDefault;
  tokens_.expect_token("scroll");
  return ScrollOption::kNoScroll;
}

VariableIndex RoutineParser::parse_cursor_declaration(const Token& name) {
  BoundCursor cursor{.scroll_option = parse_scroll_option()};
  tokens_.expect_token("cursor");
  const ScopeIndex level =
      add_scope_entry({.kind = ScopeEntry::Kind::kCursor, .name = name.names[0]});
  if (tokens_.accept_token("(")) {
    do {
      const Token& parameter = expect_new_name();
      cursor.parameters.push_back(
          declare_variable({.name = parameter.names[0],
                            .origin = Variable::Origin::kCursorParameter,
                            .type = parse_type(),
                            .line_number = tokens_.get_line_number(parameter)}));
    } while (tokens_.accept_token(","));
    tokens_.expect_token(")");
  }
  tokens_.expect_one_of({"for", "is"});
  cursor.query = read_statement({";"});
  leave_level(level);
  return declare_variable({.name = name.names[0],
                           .type = {.kind = TypeReference::Kind::kName, .text = "refcursor"},
                           .cursor = std::move(cursor),
                           .line_number = tokens_.get_line_number(name)});
}

VariableIndex RoutineParser::parse_cursor_variable() {
  const Token& name = tokens_.expect_name();
  const ResolvedVariable resolved = get_variable(name);
  const Variable& variable = routine_.variables[resolved.variable];
  if (resolved.name_count < name.names.size() || variable.type_class == TypeClass::kRow ||
      tokens_.is_at("[")) {
    throw_at(name,
             SqlError(SqlState::kDatatypeMismatch, "cursor variable must be a simple variable"));
  }
  if (variable.type_class == TypeClass::kScalar) {
    throw_at(name, SqlError(SqlState::kDatatypeMismatch,
                            R"(variable "{}" must be of type cursor or refcursor)", variable.name));
  }
  return resolved.variable;
}

std::vector<EmbeddedSql> RoutineParser::parse_cursor_arguments(const std::string& cursor_name,
                                                               const BoundCursor& cursor) {
  const std::vector<VariableIndex>& parameters = cursor.parameters;
  if (tokens_.is_at("(") == parameters.empty()) {
    throw_syntax_error_at(tokens_.peek_token(), R"(cursor "{}" has {}arguments)", cursor_name,
                          parameters.empty() ? "no " : "");
  }
  tokens_.accept_token("(");
  std::vector<EmbeddedSql> arguments(parameters.size());
  for (size_t ordinal = 0; ordinal < parameters.size(); ++ordinal) {
    const Token& first = tokens_.peek_token();
    size_t index = ordinal;
    if (first.is_identifier() && tokens_.peek_token(1).spelling == ":=") {
      const auto get_name = [&](VariableIndex variable) {
        return routine_.variables[variable].name;
      };
      index = std::ranges::find(parameters, first.names[0], get_name) - parameters.begin();
      if (index == parameters.size()) {
        throw_syntax_error_at(first, R"(cursor "{}" has no argument named "{}")", cursor_name,
                              first.names[0]);
      }
      tokens_.take_token();
      tokens_.expect_token(":=");
    }
    if (!arguments[index].text.empty()) {
      throw_syntax_error_at(first,
                            R"(value for parameter "{}" of cursor "{}" specified more than once)",
                            routine_.variables[parameters[index]].name, cursor_name);
    }
    arguments[index] = read_expression({")", ","});
    const Token& separator = tokens_.take_token();
    const bool is_last = ordinal + 1 == parameters.size();
    if (is_last != (separator.spelling == ")")) {
      throw_syntax_error_at(separator, R"({} arguments for cursor "{}")",
                            is_last ? "too many" : "not enough", cursor_name);
    }
  }
  return arguments;
}

Open RoutineParser::parse_open() {
  Open statement{.cursor = parse_cursor_variable()};
  if (const Variable& variable = routine_.variables[statement.cursor]; variable.cursor) {
    statement.arguments = parse_cursor_arguments(variable.name, *variable.cursor);
    return statement;
  }
  statement.scroll_option = parse_scroll_option();
  if (!tokens_.accept_token("for")) tokens_.throw_syntax_error(R"(syntax error, expected "FOR")");
  statement.query = parse_query(";");
  return statement;
}

// Also takes FROM or IN.
void RoutineParser::parse_fetch_direction(Fetch& fetch) {
  using Direction = Fetch::Direction;
  static constexpr std::pair<std::string_view, Direction> kDirections[] = {
      {"next", Direction::kForward},      {"prior", Direction::kBackward},
      {"first", Direction::kFirst},       {"last", Direction::kLast},
      {"absolute", Direction::kAbsolute}, {"relative", Direction::kRelative},
      {"forward", Direction::kForward},   {"backward", Direction::kBackward}};
  const Spellings prepositions = {"from", "in"};
  const Token& first = tokens_.peek_token();
  const std::optional<Direction> direction = tokens_.accept_keyword(kDirections);
  if (!direction && find_variable(first)) return;
  fetch.direction = direction.value_or(Direction::kForward);
  bool has_count = first.is_one_of({"absolute", "relative"});
  if (!direction || first.is_one_of({"forward", "backward"})) {
    fetch.is_all = tokens_.accept_token("all");
    has_count = !fetch.is_all && !tokens_.peek_token().is_one_of(prepositions);
  }
  if (has_count) fetch.count = read_expression(prepositions);
  if (!tokens_.accept_one_of(prepositions)) tokens_.throw_syntax_error("expected FROM or IN");
}

Fetch RoutineParser::parse_fetch() {
  const Token& keyword = tokens_.get_previous_token();
  Fetch fetch;
  parse_fetch_direction(fetch);
  fetch.cursor = parse_cursor_variable();
  if (keyword.spelling == "move") return fetch;
  tokens_.expect_token("into");
  fetch.targets = parse_targets();
  if (!tokens_.is_at(";")) tokens_.throw_syntax_error();
  const bool is_scan = fetch.direction == Fetch::Direction::kForward ||
                       fetch.direction == Fetch::Direction::kBackward;
  if (is_scan && (fetch.is_all || fetch.count)) {
    throw_at(keyword, SqlError(SqlState::kFeatureNotSupported,
                               "FETCH statement cannot return multiple rows"));
  }
  return fetch;
}

}  // namespace tessera::procedural
