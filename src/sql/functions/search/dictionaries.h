#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/functions/search/text_parser.h"
#include "types/text_search/languages.h"

namespace tessera {

// `type` is regconfig or regdictionary. Throws 42704.
const Language& get_language(int64_t oid, TypeId type = TypeId::kRegconfig);

// Applies the dictionary of `language`. Returns an empty string for a stop word.
std::string make_lexeme(const Language& language, std::string_view word);
// Returns the language whose dictionary the configuration applies to `type`, or null.
const Language* select_dictionary(const Language& configuration, TextTokenType type);
// Returns nothing for a token that takes no position, and otherwise the result of make_lexeme.
std::optional<std::string> convert_token(const Language& configuration, TextTokenType type,
                                         std::string_view token);

std::string remove_accents(std::string_view text);

}  // namespace tessera
