#include "types/text_search/lexeme_syntax.h"

#include "types/byte_order.h"
#include "types/character_classes.h"
#include "types/letter_case.h"
#include "types/text_scanning.h"
#include "types/utf8.h"

namespace tessera {
namespace {

std::string_view consume_bytes(std::string_view& bytes, size_t byte_count) {
  if (byte_count > bytes.size())
    throw SqlError(SqlState::kProtocolViolation, "insufficient data left in message");
  const std::string_view prefix = bytes.substr(0, byte_count);
  bytes.remove_prefix(byte_count);
  return prefix;
}

bool is_lexeme_end(std::string_view input, LexemeSyntax syntax) {
  return input.empty() || input[0] == ':' || starts_with_white_space(input) ||
         (syntax != LexemeSyntax::kVector && is_query_operator(input[0])) ||
         (syntax == LexemeSyntax::kWebSearch && input[0] == '"');
}

}  // namespace

void throw_search_syntax_error(LexemeSyntax syntax, std::string_view text) {
  throw SqlError(SqlState::kSyntaxError, R"(syntax error in {}: "{}")",
                 syntax == LexemeSyntax::kVector ? "tsvector" : "tsquery", text);
}

void check_lexeme_size(std::string_view lexeme) {
  if (lexeme.size() <= kMaxLexemeSize) return;
  throw SqlError(SqlState::kProgramLimitExceeded, "word is too long ({} bytes, max {} bytes)",
                 lexeme.size(), kMaxLexemeSize);
}

bool starts_with_white_space(std::string_view text) {
  return !text.empty() && is_white_space(consume_code_point(text));
}

void skip_white_space(std::string_view& input) {
  while (starts_with_white_space(input)) consume_first_character(input);
}

std::string consume_lexeme(std::string_view& input, LexemeSyntax syntax, std::string_view text) {
  const bool has_escapes = syntax != LexemeSyntax::kWebSearch;
  const bool is_quoted = has_escapes && consume_character(input, '\'');
  std::string lexeme;
  while (true) {
    if (!is_quoted && !lexeme.empty() && is_lexeme_end(input, syntax)) break;
    if (is_quoted && consume_character(input, '\'')) {
      if (!input.starts_with('\'')) break;
    } else if (has_escapes) {
      consume_character(input, '\\');
    }
    if (input.empty()) throw_search_syntax_error(syntax, text);
    lexeme += consume_first_character(input);
  }
  if (lexeme.empty()) throw_search_syntax_error(syntax, text);
  return lexeme;
}

void append_quoted_lexeme(std::string_view lexeme, std::string& output) {
  output += '\'';
  for (const char byte : lexeme) output.append(byte == '\'' || byte == '\\' ? 2 : 1, byte);
  output += '\'';
}

uint32_t consume_binary_integer(std::string_view& bytes, size_t byte_count) {
  return read_big_endian(consume_bytes(bytes, byte_count));
}

std::string_view consume_binary_lexeme(std::string_view& bytes) {
  const std::string_view lexeme = consume_bytes(bytes, bytes.find('\0'));
  bytes.remove_prefix(1);
  validate_utf8(lexeme);
  check_lexeme_size(lexeme);
  return lexeme;
}

}  // namespace tessera
