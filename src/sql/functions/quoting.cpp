#include "sql/functions/quoting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

namespace tessera {
namespace {

// The list is an X macro of the grammar that libpg_query contains.
// NOLINTBEGIN(*-macro-usage)
#define UNRESERVED_KEYWORD Keyword::Category::kUnreserved
#define COL_NAME_KEYWORD Keyword::Category::kColumnName
#define TYPE_FUNC_NAME_KEYWORD Keyword::Category::kTypeOrFunctionName
#define RESERVED_KEYWORD Keyword::Category::kReserved
#define BARE_LABEL true
#define AS_LABEL false
#define PG_KEYWORD(word, token, category, is_bare_label) {word, category, is_bare_label},
// NOLINTEND(*-macro-usage)
constexpr Keyword kKeywords[] = {
#include <postgresql/15/server/parser/kwlist.h>
};

bool is_plain_character(char byte) {
  return absl::ascii_islower(byte) || absl::ascii_isdigit(byte) || byte == '_';
}

}  // namespace

std::span<const Keyword> get_keywords() { return kKeywords; }

std::string quote_identifier(std::string_view name) {
  const auto* keyword = std::ranges::lower_bound(kKeywords, name, {}, &Keyword::word);
  const bool is_reserved = keyword != std::end(kKeywords) && keyword->word == name &&
                           keyword->category != Keyword::Category::kUnreserved;
  std::string text(name);
  if (!name.empty() && !absl::ascii_isdigit(name[0]) && !is_reserved &&
      std::ranges::all_of(name, is_plain_character)) {
    return text;
  }
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string quote_literal(std::string_view text) {
  return (text.find('\\') == std::string_view::npos ? "'" : "E'") +
         absl::StrReplaceAll(std::string(text), {{"'", "''"}, {"\\", "\\\\"}}) + '\'';
}

}  // namespace tessera
