#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

// What the text and binary formats of tsvector and tsquery share.
namespace tessera {

inline constexpr size_t kMaxLexemeSize = 2047;

enum class LexemeSyntax : uint8_t { kVector, kQuery, kWebSearch };

constexpr bool is_query_operator(char character) {
  return std::string_view("!&|()<").find(character) != std::string_view::npos;
}

[[noreturn]] void throw_search_syntax_error(LexemeSyntax syntax, std::string_view text);
// Throws 54000 beyond kMaxLexemeSize.
void check_lexeme_size(std::string_view lexeme);
bool starts_with_white_space(std::string_view text);
void skip_white_space(std::string_view& input);
// Removes a lexeme, which can be quoted, from the start of `input`, a suffix of `text`.
std::string consume_lexeme(std::string_view& input, LexemeSyntax syntax, std::string_view text);
void append_quoted_lexeme(std::string_view lexeme, std::string& output);

// Both throw 08P01 if `bytes` is too short. The lexeme ends with a zero byte.
uint32_t consume_binary_integer(std::string_view& bytes, size_t byte_count);
std::string_view consume_binary_lexeme(std::string_view& bytes);

}  // namespace tessera
