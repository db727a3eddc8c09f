#include "sql/parser/normalization.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "sql/parser/scanner.h"

namespace tessera {
namespace {

bool is_number(const SqlToken& token) {
  return token.kind == PG_QUERY__TOKEN__ICONST || token.kind == PG_QUERY__TOKEN__FCONST;
}

bool is_constant(const SqlToken& token) {
  return is_number(token) || token.kind == PG_QUERY__TOKEN__SCONST ||
         token.kind == PG_QUERY__TOKEN__USCONST || token.kind == PG_QUERY__TOKEN__BCONST ||
         token.kind == PG_QUERY__TOKEN__XCONST;
}

bool is_parameter(const SqlToken& token) { return token.kind == PG_QUERY__TOKEN__PARAM; }

// Whether the token at `index` is the minus sign of a negative number.
bool is_sign(std::string_view text, const std::vector<SqlToken>& tokens, size_t index) {
  if (tokens[index].kind != PG_QUERY__TOKEN__ASCII_45 || index == 0 || index + 1 == tokens.size() ||
      !(is_number(tokens[index + 1]) || is_parameter(tokens[index + 1]))) {
    return false;
  }
  const SqlToken& previous = tokens[index - 1];
  if (previous.is_reserved_keyword) return previous.kind != PG_QUERY__TOKEN__END_P;
  return std::string_view("([,=<>+-*/").find(text[previous.start]) != std::string_view::npos;
}

// Returns the complete tokens at the start of `text`, without comments and a final semicolon.
std::vector<SqlToken> scan_prefix(std::string_view text) {
  std::string prefix(text.substr(0, kMaxNormalizedInputSize));
  ScannedText scanned = scan_text(prefix);
  // The error is at the start of a token that the cut has left unterminated, or inside that token.
  while (scanned.error_offset && !prefix.empty()) {
    prefix.resize(std::min(*scanned.error_offset, prefix.size() - 1));
    scanned = scan_text(prefix);
  }
  std::vector<SqlToken>& tokens = scanned.tokens;
  // The lexer reports a wrong end for U&'...' and U&"...".
  for (size_t index = 0; index < tokens.size(); ++index) {
    SqlToken& token = tokens[index];
    if (token.kind != PG_QUERY__TOKEN__USCONST && token.kind != PG_QUERY__TOKEN__UIDENT) continue;
    token.end = index + 1 < tokens.size() ? tokens[index + 1].start : prefix.size();
    while (token.end > token.start && absl::ascii_isspace(prefix[token.end - 1])) --token.end;
  }
  if (prefix.size() < text.size() && !tokens.empty()) tokens.pop_back();
  std::erase_if(tokens, [](const SqlToken& token) {
    return token.is_comment() || token.kind == PG_QUERY__TOKEN__ASCII_59;
  });
  return std::move(tokens);
}

uint64_t find_max_parameter_number(std::string_view text, const std::vector<SqlToken>& tokens) {
  uint32_t max_number = 0;
  for (const SqlToken& token : tokens) {
    uint32_t number = 0;
    if (is_parameter(token)) std::from_chars(&text[token.start + 1], text.end(), number);
    max_number = std::max(max_number, number);
  }
  return max_number;
}

}  // namespace

NormalizedStatement normalize_statement(std::string_view text) {
  const std::vector<SqlToken> tokens = scan_prefix(text);
  uint64_t parameter_number = find_max_parameter_number(text, tokens);
  NormalizedStatement normalized;
  std::string hash_input;
  bool is_full = false;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const bool follows_space = index > 0 && tokens[index - 1].end < tokens[index].start;
    std::string spelling = follows_space ? " " : "";
    if (is_sign(text, tokens, index) && is_parameter(tokens[++index])) spelling += '-';
    const SqlToken& token = tokens[index];
    const std::string_view original = text.substr(token.start, token.end - token.start);
    if (is_constant(token) || is_parameter(token)) {
      spelling +=
          is_constant(token) ? fmt::format("${}", ++parameter_number) : std::string(original);
      hash_input += '$';
    } else {
      spelling += original;
      const bool is_quoted = original.ends_with('"');
      for (const char byte : original) hash_input += is_quoted ? byte : absl::ascii_tolower(byte);
    }
    hash_input += '\0';
    is_full = is_full || normalized.text.size() + spelling.size() > kMaxNormalizedTextSize;
    if (!is_full) normalized.text += spelling;
  }
  if (is_full || text.size() > kMaxNormalizedInputSize) normalized.text += " ...";
  normalized.query_id = std::max<uint64_t>(XXH3_64bits(hash_input.data(), hash_input.size()), 1);
  return normalized;
}

}  // namespace tessera
