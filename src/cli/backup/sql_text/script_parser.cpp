#include "cli/backup/sql_text/script_parser.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>

#include "sql/parser/comments.h"
#include "sql/parser/scanner.h"

namespace tessera::backup {
namespace {

// Runs the server's lexer. Skips psql's backslash commands, whose arguments need not be SQL.
std::vector<SqlToken> scan_script(std::string text) {
  while (true) {
    ScannedText scanned = scan_text(text);
    const auto backslash = std::ranges::find(
        scanned.tokens, '\\', [&](const SqlToken& token) { return text[token.start]; });
    if (!scanned.error_offset && backslash == scanned.tokens.end())
      return std::move(scanned.tokens);
    const size_t start =
        scanned.error_offset ? text.rfind('\n', *scanned.error_offset) + 1 : backslash->start;
    if (text[start] != '\\') {
      throw std::runtime_error(
          fmt::format("invalid SQL at offset {}: {}", scanned.error_offset.value_or(0),
                      scanned.error_message.substr(0, scanned.error_message.find(" at or near "))));
    }
    const size_t length = std::min(text.find('\n', start), text.size()) - start;
    text.replace(start, length, length, ' ');
  }
}

// Returns the ranges of the comma-separated elements in the parentheses that open at `start`.
std::vector<std::pair<size_t, size_t>> list_elements(const TokenList& tokens, size_t start) {
  std::vector<std::pair<size_t, size_t>> ranges;
  const size_t end = tokens.find_token(++start, tokens.get_count(), {")"});
  for (; start < end; start = ranges.back().second + 1)
    ranges.emplace_back(start, tokens.find_token(start, end, {","}));
  return ranges;
}

// Returns the index of the token that starts the body in the definition of a routine.
size_t find_routine_body(const TokenList& tokens) {
  return tokens.find_token(tokens.find_token(0, tokens.get_count(), {"("}), tokens.get_count(),
                           {"AS", "BEGIN", "RETURN"});
}

}  // namespace

TokenList::TokenList(std::string_view text) {
  for (const SqlToken& token : scan_script(std::string(text))) {
    const std::string_view content = text.substr(token.start, token.end - token.start);
    // kGlobalOptionComment is not skipped, because a statement ends at its last token.
    if (!token.is_comment() || content == kGlobalOptionComment) tokens_.push_back(content);
  }
}

bool TokenList::has_tokens(size_t start, std::initializer_list<std::string_view> tokens) const {
  return std::ranges::all_of(tokens,
                             [&](std::string_view token) { return get_token(start++) == token; });
}

size_t TokenList::find_token(size_t start, size_t end,
                             std::initializer_list<std::string_view> tokens) const {
  int depth = 0;
  for (size_t index = start; index < end; ++index) {
    const std::string_view token = get_token(index);
    if (depth == 0 && std::ranges::count(tokens, token) > 0) return index;
    if (token == "(" || token == "[") ++depth;
    if (token == ")" || token == "]") --depth;
  }
  return end;
}

std::string TokenList::get_text(size_t start, size_t end) const {
  if (start >= end) return {};
  return {tokens_.at(start).begin(), tokens_.at(end - 1).end()};
}

std::vector<ScriptStatement> parse_script(std::string_view script) {
  const TokenList tokens(script);
  std::vector<ScriptStatement> statements;
  std::string grantor;
  for (size_t start = 0, end = 0; start < tokens.get_count(); start = end + 1) {
    end = tokens.find_token(start, tokens.get_count(), {";"});
    if (size_t index = tokens.find_token(start, end, {"BEGIN"});
        tokens.has_tokens(index, {"BEGIN", "ATOMIC"})) {
      for (++index; index < tokens.get_count() && tokens.get_token(index + 1) != "END";)
        index = tokens.find_token(index + 1, tokens.get_count(), {";"});
      end = std::min(index + 2, tokens.get_count());
    }
    if (tokens.has_tokens(start + 1, {"SESSION", "AUTHORIZATION"})) {
      // RESET has no role.
      grantor = tokens.get_text(start + 3, end);
    } else if (start < end && tokens.get_token(start) != "SET" &&
               !tokens.has_tokens(start, {"SELECT", "pg_catalog", ".", "set_config"}) &&
               !tokens.has_tokens(start, {"CREATE", "DATABASE"})) {
      statements.push_back({tokens.get_text(start, end), grantor});
    }
  }
  return statements;
}

// Release 0.2 printed nextval('name'::text), which each call resolves, as
// nextval('name'::regclass). Only such a name lacks a schema, because pg_dump has an empty
// search_path.
void upgrade_statement(ScriptStatement& statement) {
  const std::string text = statement.text;
  const TokenList tokens(text);
  for (size_t index = tokens.get_count(); index-- > 0;) {
    const std::string_view literal = tokens.get_token(index + 2);
    if ((tokens.has_tokens(index, {"nextval", "("}) ||
         tokens.has_tokens(index, {"currval", "("})) &&
        literal.ends_with('\'') && literal.find('.') == std::string_view::npos &&
        tokens.has_tokens(index + 3, {"::", "regclass", ")"})) {
      statement.text.insert(literal.data() + literal.size() - text.data(), "::text");
    }
  }
}

std::vector<std::string> list_ambiguous_defaults(const ScriptStatement& statement) {
  const TokenList tokens(statement.text);
  std::vector<std::string> columns;
  for (const auto& [start, end] :
       list_elements(tokens, tokens.find_token(0, tokens.get_count(), {"("}))) {
    const size_t index = tokens.find_token(start, end, {"DEFAULT"});
    if (tokens.get_token(start + 1) == "interval" && index > start + 4 &&
        tokens.has_tokens(index - 2, {"[", "]", "DEFAULT"}) &&
        tokens.find_token(start + 2, index, {"second", "("}) == index &&
        tokens.get_token(index + 1).find(':') != std::string_view::npos) {
      columns.push_back(tokens.get_text(start, end));
    }
  }
  return columns;
}

std::vector<std::string> list_body_settings(const ScriptStatement& statement,
                                            bool includes_search_path) {
  const TokenList tokens(statement.text);
  const size_t end = find_routine_body(tokens);
  std::vector<std::string> settings;
  if (tokens.get_token(end) == "AS") return settings;
  for (size_t start = tokens.find_token(0, end, {"SET"}); start < end;) {
    const std::string_view name = tokens.get_token(++start);
    const size_t value_end = tokens.find_token(start, end, {"SET"});
    if (name == R"("TimeZone")" || name == R"("DateStyle")" || name == R"("IntervalStyle")" ||
        (includes_search_path && name == "search_path"))
      settings.push_back(tokens.get_text(start, value_end));
    start = value_end;
  }
  return settings;
}

// pg_dump prints ALTER ... OWNER TO directly after each definition.
void assign_body_owners(std::span<ScriptStatement> statements) {
  for (size_t index = 1; index < statements.size(); ++index) {
    if (!make_routine_stub(statements[index - 1])) continue;
    const TokenList tokens(statements[index].text);
    if (tokens.has_tokens(tokens.get_count() - 3, {"OWNER", "TO"}))
      statements[index - 1].body_owner = tokens.get_token(tokens.get_count() - 1);
  }
}

std::optional<ScriptStatement> make_routine_stub(const ScriptStatement& statement) {
  if (!is_routine_definition(statement)) return std::nullopt;
  const TokenList tokens(statement.text);
  const size_t body_start = find_routine_body(tokens);
  if (tokens.get_token(body_start) == "AS") return std::nullopt;
  return ScriptStatement{tokens.get_text(0, body_start) + " AS ''"};
}

bool is_routine_definition(const ScriptStatement& statement) {
  return statement.text.starts_with("CREATE FUNCTION ") ||
         statement.text.starts_with("CREATE PROCEDURE ");
}

bool is_view_definition(const ScriptStatement& statement) {
  return statement.text.starts_with("CREATE VIEW ") ||
         statement.text.starts_with("CREATE OR REPLACE VIEW ");
}

bool adds_row_constraint(const ScriptStatement& statement) {
  if (is_routine_definition(statement)) return false;
  const TokenList tokens(statement.text);
  const size_t index = tokens.find_token(0, tokens.get_count(), {"ADD"});
  const std::string_view kind = tokens.get_token(index + 3);
  return tokens.has_tokens(index, {"ADD", "CONSTRAINT"}) && (kind == "FOREIGN" || kind == "CHECK");
}

std::string find_granted_schema(const ScriptStatement& statement) {
  const TokenList tokens(statement.text);
  const size_t index = tokens.find_token(0, tokens.get_count(), {"."});
  return index == tokens.get_count() ? "" : std::string(tokens.get_token(index - 1));
}

// A column is: name type [DEFAULT expression | GENERATED ... STORED] [NOT NULL] [COLLATE name].
std::vector<ScriptStatement> split_table_definition(const ScriptStatement& statement,
                                                    bool keeps_generation) {
  const TokenList tokens(statement.text);
  const size_t name_start = tokens.get_token(1) == "UNLOGGED" ? 3 : 2;
  if (tokens.get_token(0) != "CREATE" || tokens.get_token(name_start - 1) != "TABLE") return {};
  const size_t name_end = tokens.find_token(0, tokens.get_count(), {"("});
  std::vector<ScriptStatement> statements(1);
  const auto add_action = [&](const std::string& action) {
    statements.push_back(
        {fmt::format("ALTER TABLE {} {}", tokens.get_text(name_start, name_end), action)});
  };
  std::vector<std::string> columns;
  for (const auto& [start, end] : list_elements(tokens, name_end)) {
    if (tokens.get_token(start) == "CONSTRAINT") {
      add_action("ADD " + tokens.get_text(start, end));
      continue;
    }
    size_t value_end = tokens.find_token(start, end, {"COLLATE"});
    if (tokens.has_tokens(value_end - 2, {"NOT", "NULL"})) value_end -= 2;
    const size_t value_start =
        tokens.find_token(start, value_end, {"DEFAULT", keeps_generation ? "" : "GENERATED"});
    if (tokens.get_token(value_start) == "DEFAULT") {
      add_action(fmt::format("ALTER COLUMN {} SET {}", tokens.get_token(start),
                             tokens.get_text(value_start, value_end)));
    }
    columns.push_back(tokens.get_text(start, value_start) + ' ' + tokens.get_text(value_end, end));
  }
  const size_t options_start = tokens.find_token(name_end, tokens.get_count(), {"WITH"}) + 1;
  for (const auto& [start, end] : list_elements(tokens, options_start))
    add_action(fmt::format("SET ({})", tokens.get_text(start, end)));
  statements.front().text =
      fmt::format("{} ({})", tokens.get_text(0, name_end), fmt::join(columns, ", "));
  return statements;
}

// The options are: SEQUENCE NAME schema.name [LOGGED | UNLOGGED] START WITH ...
std::vector<ScriptStatement> split_domain_definition(const ScriptStatement& statement) {
  const TokenList tokens(statement.text);
  if (!tokens.has_tokens(0, {"CREATE", "DOMAIN"})) return {};
  const size_t end = tokens.get_count();
  const std::string name = tokens.get_text(2, tokens.find_token(2, end, {"AS"}));
  size_t start = tokens.find_token(2, end, {"DEFAULT", "CONSTRAINT"});
  std::vector<ScriptStatement> statements{{tokens.get_text(0, start)}};
  while (start < end) {
    const size_t next_start = tokens.find_token(start + 1, end, {"CONSTRAINT"});
    statements.push_back({fmt::format("ALTER DOMAIN {} {} {}", name,
                                      tokens.get_token(start) == "DEFAULT" ? "SET" : "ADD",
                                      tokens.get_text(start, next_start))});
    start = next_start;
  }
  return statements;
}

std::vector<ScriptStatement> split_identity_definition(const ScriptStatement& statement) {
  if (!statement.text.starts_with("ALTER TABLE ")) return {};
  const TokenList tokens(statement.text);
  const size_t end = tokens.get_count();
  const size_t index = tokens.find_token(0, end, {"IDENTITY"});
  if (!tokens.has_tokens(index, {"IDENTITY", "(", "SEQUENCE", "NAME"})) return {};
  const size_t name_start = index + 4;
  const size_t name_end = name_start + 3;
  const size_t options_start = tokens.find_token(name_end, end, {"START"});
  if (options_start == end) return {};
  return {
      {tokens.get_text(0, options_start) + ')'},
      {fmt::format("ALTER SEQUENCE {} AS bigint {} RESTART", tokens.get_text(name_start, name_end),
                   tokens.get_text(options_start, end - 1))}};
}

// A `*` in the user's own query is printed as a list of columns.
std::optional<ScriptStatement> unwrap_view_definition(const ScriptStatement& statement) {
  if (!is_view_definition(statement)) return std::nullopt;
  const TokenList tokens(statement.text);
  const size_t end = tokens.get_count();
  const size_t name_end = tokens.find_token(0, end, {"WITH", "AS"});
  const size_t options_end = tokens.find_token(name_end, end, {"AS"});
  if (!tokens.has_tokens(options_end, {"AS", "SELECT", "*", "FROM", "("})) return std::nullopt;
  const size_t query_start = options_end + 5;
  const size_t query_end = tokens.find_token(query_start, end, {")"});
  if (!tokens.has_tokens(query_end, {")", tokens.get_token(name_end - 1), "("}) ||
      tokens.find_token(query_end + 3, end, {")"}) != end - 1)
    return std::nullopt;
  return ScriptStatement{fmt::format(
      "{} {} {} AS {}", tokens.get_text(0, name_end), tokens.get_text(query_end + 2, end),
      tokens.get_text(name_end, options_end), tokens.get_text(query_start, query_end))};
}

}  // namespace tessera::backup
