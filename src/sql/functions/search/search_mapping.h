#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/functions/search/text_parser.h"
#include "types/text_search/languages.h"

namespace tessera {

// The dictionaries of a user-defined text search configuration. Its code is the regconfig that
// plans pass to the functions, so workers need no catalog. The code is stored.
class SearchMapping {
 public:
  struct Dictionaries {
    bool removes_accents = false;
    // Null if the token type has no mapping.
    const Language* language = nullptr;
  };

  SearchMapping() = default;
  explicit SearchMapping(int64_t code) : code_(code) {}
  // Throws 0A000 for a built-in configuration with two stemmers.
  static SearchMapping copy_configuration(const Language& configuration);
  static bool is_code(int64_t value) { return value >= kCodeFlag; }

  [[nodiscard]] int64_t get_code() const { return code_; }
  [[nodiscard]] Dictionaries get_dictionaries(TextTokenType type) const;
  // Throws 0A000 if another token type has another stemmer.
  void set_dictionaries(TextTokenType type, Dictionaries dictionaries);

 private:
  static constexpr int64_t kCodeFlag = int64_t{1} << 62;

  // Below the flag: one digit for each token type, and in the lowest bits the stemmer's language.
  int64_t code_ = kCodeFlag;
};

// The session function that returns the code of a configuration, by its name.
inline constexpr std::string_view kSearchMappingFunctionName = "tessera_get_search_mapping";

struct TokenTypeName {
  std::string_view alias;
  std::string_view description;
};
// The name of a TextTokenType is at its number minus one.
std::span<const TokenTypeName> get_token_type_names();

}  // namespace tessera
