#include "cli/backup/script_parser.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <stdexcept>

#include "sql/parser/comments.h"

namespace tessera::backup {
namespace {

bool is_word_character(char character) {
  return absl::ascii_isalnum(character) || character == '_' || !absl::ascii_isascii(character);
}

// Returns the offset after the quote that closes the one at `start`.
size_t find_quote_end(std::string_view text, size_t start, bool has_backslash_escapes) {
  const char quote = text[start];
  for (size_t offset = start + 1; offset < text.size(); ++offset) {
    if (has_backslash_escapes && text[offset] == '\\') {
      ++offset;
    } else if (text[offset] == quote && !text.substr(++offset).starts_with(quote)) {
      return offset;
    }
  }
  throw std::runtime_error(fmt::format("the quote at offset {} is not closed", start));
}

size_t find_token_end(std::string_view text, size_t start) {
  if (text.substr(start).starts_with("E'") || text.substr(start).starts_with("e'"))
    return find_quote_end(text, start + 1, /*has_backslash_escapes=*/true);
  if (text[start] == '\'' || text[start] == '"')
    return find_quote_end(text, start, /*has_backslash_escapes=*/false);
  const auto find_word_end = [&](size_t offset) -> size_t {
    return std::find_if_not(text.begin() + offset, text.end(), is_word_character) - text.begin();
  };
  if (text[start] != '$' && !is_word_character(text[start])) return start + 1;
  size_t end = find_word_end(start + 1);
  // An unquoted body of a routine also has dollar signs in parameters and identifiers.
  if (text[start] == '$' && text.substr(end).starts_with('$')) {
    const std::string_view delimiter = text.substr(start, ++end - start);
    const size_t closing_offset = text.find(delimiter, end);
    return closing_offset == std::string_view::npos ? end : closing_offset + delimiter.size();
  }
  while (text.substr(end).starts_with('$')) end = find_word_end(end + 1);
  return end;
}

// Returns the offset after the block comment at `start`, which can contain others.
size_t find_comment_end(std::string_view text, size_t start) {
  size_t offset = start + 2;
  for (int depth = 1; depth > 0 && offset < text.size(); ++offset) {
    const std::string_view characters = text.substr(offset, 2);
    if (characters != "/*" && characters != "*/") continue;
    depth += characters == "/*" ? 1 : -1;
    ++offset;
  }
  return offset;
}

// Returns the ranges of the comma-separated elements in the parentheses that open at `start`.
std::vector<std::pair<size_t, size_t>> list_elements(const TokenList& tokens, size_t start) {
  std::vector<std::pair<size_t, size_t>> ranges;
  const size_t end = tokens.find_token(++start, tokens.get_count(), {")"});
  for (; start < end; start = ranges.back().second + 1)
    ranges.emplace_back(start, tokens.find_token(start, end, {","}));
  return ranges;
}

}  // namespace

TokenList::TokenList(std::string_view text) {
  for (size_t offset = 0; offset < text.size();) {
    if (absl::ascii_isspace(text[offset])) {
      ++offset;
    } else if (text[offset] == '\\' || text.substr(offset).starts_with("--")) {
      offset = text.find('\n', offset);
    } else if (text.substr(offset).starts_with("/*") &&
               !text.substr(offset).starts_with(kGlobalOptionComment)) {
      // kGlobalOptionComment is not skipped, because a statement ends at its last token.
      offset = find_comment_end(text, offset);
    } else {
      tokens_.push_back(text.substr(offset, find_token_end(text, offset) - offset));
      offset += tokens_.back().size();
    }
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
        tokens.has_tokens(index + 3, {":", ":", "regclass", ")"})) {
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

bool is_view_definition(const ScriptStatement& statement) {
  return statement.text.starts_with("CREATE VIEW ") ||
         statement.text.starts_with("CREATE OR REPLACE VIEW ");
}

bool adds_row_constraint(const ScriptStatement& statement) {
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
std::vector<ScriptStatement> split_identity_definition(const ScriptStatement& statement) {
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
