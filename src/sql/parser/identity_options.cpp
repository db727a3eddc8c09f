#include "sql/parser/identity_options.h"

#include <absl/strings/match.h>
#include <fmt/core.h>

#include "sql/parser/scanner.h"
// Last, because of PostgreSQL's macros.
#include "sql/parser/raw_tree.h"

namespace tessera {

bool mask_identity_persistence(std::string& text) {
  const std::vector<SqlToken> tokens = scan_text(text).tokens;
  bool is_in_options = false;
  bool has_option = false;
  for (size_t index = 2; index < tokens.size(); ++index) {
    const SqlToken& token = tokens[index];
    const PgQuery__Token previous_kind = tokens[index - 1].kind;
    if (token.kind == PG_QUERY__TOKEN__ASCII_40 || token.kind == PG_QUERY__TOKEN__ASCII_41) {
      is_in_options = token.kind == PG_QUERY__TOKEN__ASCII_40 &&
                      previous_kind == PG_QUERY__TOKEN__IDENTITY_P &&
                      tokens[index - 2].kind == PG_QUERY__TOKEN__AS;
    }
    // The same words can be parts of a SEQUENCE NAME.
    if (!is_in_options || previous_kind == PG_QUERY__TOKEN__NAME_P ||
        previous_kind == PG_QUERY__TOKEN__ASCII_46 ||
        (token.kind != PG_QUERY__TOKEN__LOGGED && token.kind != PG_QUERY__TOKEN__UNLOGGED)) {
      continue;
    }
    const size_t size = token.end - token.start;
    text.replace(token.start, size, fmt::format("{:{}}", "CYCLE", size));
    has_option = true;
  }
  return has_option;
}

std::vector<ast::Option> raw_tree::Converter::convert_identity_options(const List* list) const {
  std::vector<ast::Option> options = convert_options(list);
  for (ast::Option& option : options) {
    for (const std::string word : {"logged", "unlogged"}) {
      const std::string written(source_.substr(option.position - 1 - source_offset_, word.size()));
      if (!absl::EqualsIgnoreCase(written, word)) continue;
      option.name = "persistence";
      option.value = word;
    }
  }
  return options;
}

}  // namespace tessera
