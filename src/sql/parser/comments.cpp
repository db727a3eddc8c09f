#include "sql/parser/comments.h"

#include <algorithm>

#include "sql/parser/scanner.h"

namespace tessera {

bool contains_comment(std::string_view text, std::string_view comment) {
  if (text.find(comment) == std::string_view::npos) return false;
  return std::ranges::any_of(scan_text(std::string(text)).tokens, [&](const SqlToken& token) {
    return token.is_comment() && text.substr(token.start, token.end - token.start) == comment;
  });
}

bool erase_comments(std::string& text) {
  if (text.find("/*") == std::string::npos && text.find("--") == std::string::npos) return false;
  bool has_comment = false;
  bool follows_string = false;
  for (const SqlToken& token : scan_text(text).tokens) {
    if (!token.is_comment()) {
      follows_string = token.kind == PG_QUERY__TOKEN__SCONST;
      continue;
    }
    // Without it, a string on the next line would continue that string.
    if (follows_string && token.kind == PG_QUERY__TOKEN__C_COMMENT) continue;
    std::fill(text.data() + token.start, text.data() + token.end, ' ');
    has_comment = true;
  }
  return has_comment;
}

}  // namespace tessera
