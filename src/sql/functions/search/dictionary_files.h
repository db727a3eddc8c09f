#pragma once

#include <string_view>

namespace tessera {

// Returns one of PostgreSQL's stop word lists or its unaccent.rules, or an empty string. The build
// embeds them, so that every node computes the same lexemes.
std::string_view get_dictionary_file(std::string_view file_name);

}  // namespace tessera
