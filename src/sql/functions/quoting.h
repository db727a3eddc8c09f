#pragma once

#include <span>
#include <string>
#include <string_view>

namespace tessera {

struct Keyword {
  // The characters are those of pg_get_keywords().catcode.
  enum class Category : char {
    kUnreserved = 'U',
    kColumnName = 'C',
    kTypeOrFunctionName = 'T',
    kReserved = 'R',
  };

  std::string_view word;
  Category category = Category::kUnreserved;
  // It can be a column label without AS.
  bool is_bare_label = false;
};

// The keywords of the grammar, in alphabetical order.
std::span<const Keyword> get_keywords();

// Adds double quotes if `name` would not be read back as the same identifier without them.
std::string quote_identifier(std::string_view name);
// Returns a string literal that means `text` whatever standard_conforming_strings is.
std::string quote_literal(std::string_view text);

}  // namespace tessera
