// The statements that raise, catch and inspect errors.

#include <absl/strings/ascii.h>

#include "sql/procedural/conditions.h"
#include "sql/procedural/routine_parser.h"

namespace tessera::procedural {
namespace {

using Level = Raise::Level;
using OptionKind = Raise::OptionKind;
using ItemKind = GetDiagnostics::ItemKind;

constexpr std::pair<std::string_view, Level> kLevels[] = {
    {"debug", Level::kDebug},   {"log", Level::kLog},         {"info", Level::kInfo},
    {"notice", Level::kNotice}, {"warning", Level::kWarning}, {"exception", Level::kException}};

constexpr std::pair<std::string_view, OptionKind> kRaiseOptions[] = {
    {"errcode", OptionKind::kErrorCode}, {"message", OptionKind::kMessage},
    {"detail", OptionKind::kDetail},     {"hint", OptionKind::kHint},
    {"column", OptionKind::kColumn},     {"constraint", OptionKind::kConstraint},
    {"datatype", OptionKind::kDataType}, {"table", OptionKind::kTable},
    {"schema", OptionKind::kSchema}};

constexpr std::pair<std::string_view, ItemKind> kDiagnosticsItems[] = {
    {"row_count", ItemKind::kRowCount},
    {"pg_context", ItemKind::kContext},
    {"returned_sqlstate", ItemKind::kSqlState},
    {"message_text", ItemKind::kMessage},
    {"pg_exception_detail", ItemKind::kDetail},
    {"pg_exception_hint", ItemKind::kHint},
    {"pg_exception_context", ItemKind::kExceptionContext},
    {"column_name", ItemKind::kColumn},
    {"constraint_name", ItemKind::kConstraint},
    {"pg_datatype_name", ItemKind::kDataType},
    {"table_name", ItemKind::kTable},
    {"schema_name", ItemKind::kSchema}};

std::vector<std::string> split_format(std::string_view format) {
  std::vector<std::string> parts(1);
  for (size_t index = 0; index < format.size(); ++index) {
    if (format[index] != '%') {
      parts.back() += format[index];
    } else if (format.substr(index).starts_with("%%")) {
      parts.back() += format[++index];
    } else {
      parts.emplace_back();
    }
  }
  return parts;
}

}  // namespace

void RoutineParser::parse_handlers(Block& block) {
  block.sqlstate_variable = declare_builtin_variable("sqlstate", Variable::Origin::kError, "text");
  block.sqlerrm_variable = declare_builtin_variable("sqlerrm", Variable::Origin::kError, "text");
  tokens_.expect_token("when");
  do {
    std::vector<SqlState> conditions;
    do {
      if (const Token& name = tokens_.peek_token();
          name.is_identifier() && name.names[0] == "others") {
        tokens_.take_token();
        conditions.push_back(kOthersCondition);
      } else {
        for (const SqlState sqlstate : parse_condition()) conditions.push_back(sqlstate);
      }
    } while (tokens_.accept_token("or"));
    tokens_.expect_token("then");
    block.handlers.push_back({std::move(conditions), parse_statement_list()});
  } while (tokens_.accept_token("when"));
}

// Parses a condition's name or SQLSTATE 'code', and returns at least one code.
std::vector<SqlState> RoutineParser::parse_condition() {
  if (tokens_.accept_token("sqlstate")) {
    const Token& literal = tokens_.peek_token();
    const std::optional<SqlState> sqlstate = parse_sqlstate(tokens_.expect_string());
    if (!sqlstate) {
      throw_syntax_error_at(literal, R"(invalid SQLSTATE code at or near "{}")",
                            tokens_.get_text(literal.start, literal.end));
    }
    return {*sqlstate};
  }
  const Token& name = tokens_.expect_identifier();
  std::vector<SqlState> codes = find_condition_codes(name.names[0]);
  if (codes.empty()) {
    throw_at(name, SqlError(SqlState::kUndefinedObject, R"(unrecognized exception condition "{}")",
                            name.names[0]));
  }
  return codes;
}

void RoutineParser::parse_raise_format(Raise& raise) {
  const Token& format = tokens_.peek_token();
  raise.message_parts = split_format(tokens_.expect_string());
  if (tokens_.accept_token(",")) raise.arguments = read_expression_list({";", ",", "using"});
  if (!tokens_.peek_token().is_one_of({";", "using"})) tokens_.throw_syntax_error();
  if (raise.arguments.size() + 1 != raise.message_parts.size()) {
    throw_syntax_error_at(format, "too {} parameters specified for RAISE",
                          raise.arguments.size() < raise.message_parts.size() ? "few" : "many");
  }
}

Raise RoutineParser::parse_raise() {
  Raise raise;
  if (tokens_.is_at(";")) return raise;
  raise.level = tokens_.accept_keyword(kLevels).value_or(Level::kException);
  if (const Token& first = tokens_.peek_token(); first.kind == Token::Kind::kString) {
    parse_raise_format(raise);
  } else if (first.spelling != "using") {
    const bool is_code = first.spelling == "sqlstate";
    if (!is_code && find_variable(first)) tokens_.throw_syntax_error();
    raise.sqlstate = parse_condition().front();
    raise.condition_name = is_code ? format_sqlstate(*raise.sqlstate) : first.names[0];
  }
  if (!tokens_.accept_token("using")) return raise;
  do {
    const std::optional<OptionKind> kind = tokens_.accept_keyword(kRaiseOptions);
    if (!kind) tokens_.throw_syntax_error("unrecognized RAISE statement option");
    if (!tokens_.accept_one_of({"=", ":="}))
      tokens_.throw_syntax_error(R"(syntax error, expected "=")");
    raise.options.push_back({*kind, read_expression({";", ","})});
  } while (tokens_.accept_token(","));
  return raise;
}

Assert RoutineParser::parse_assert() {
  Assert statement{.condition = read_expression({";", ","})};
  if (tokens_.accept_token(",")) statement.message = read_expression({";"});
  return statement;
}

GetDiagnostics RoutineParser::parse_get_diagnostics() {
  const Token& keyword = tokens_.get_previous_token();
  GetDiagnostics statement{.is_stacked = tokens_.is_at("stacked")};
  tokens_.accept_one_of({"stacked", "current"});
  tokens_.expect_token("diagnostics");
  do {
    Target target = get_scalar_target(tokens_.expect_name());
    tokens_.expect_one_of({"=", ":="});
    const std::optional<ItemKind> kind = tokens_.accept_keyword(kDiagnosticsItems);
    if (!kind) tokens_.throw_syntax_error("unrecognized GET DIAGNOSTICS item");
    if (*kind != ItemKind::kContext && (*kind == ItemKind::kRowCount) == statement.is_stacked) {
      throw_syntax_error_at(keyword, "diagnostics item {} is not allowed in GET {} DIAGNOSTICS",
                            absl::AsciiStrToUpper(tokens_.get_previous_token().spelling),
                            statement.is_stacked ? "STACKED" : "CURRENT");
    }
    statement.items.push_back({std::move(target), *kind});
  } while (tokens_.accept_token(","));
  return statement;
}

}  // namespace tessera::procedural
