#include "sql/functions/search/search_mapping.h"

#include "common/sql_error.h"
#include "sql/functions/search/dictionaries.h"

namespace tessera {
namespace {

// A digit is 0 without a mapping, 1 for "simple" and 2 for the stemmer. unaccent adds 2.
constexpr int64_t kDigitBase = 5;
constexpr int64_t kLanguageBase = 64;

int64_t get_digit_weight(TextTokenType type) {
  int64_t weight = kLanguageBase;
  for (int number = 1; number < static_cast<int>(type); ++number) weight *= kDigitBase;
  return weight;
}

constexpr TokenTypeName kTokenTypeNames[] = {
    {"asciiword", "Word, all ASCII"},
    {"word", "Word, all letters"},
    {"numword", "Word, letters and digits"},
    {"email", "Email address"},
    {"url", "URL"},
    {"host", "Host"},
    {"sfloat", "Scientific notation"},
    {"version", "Version number"},
    {"hword_numpart", "Hyphenated word part, letters and digits"},
    {"hword_part", "Hyphenated word part, all letters"},
    {"hword_asciipart", "Hyphenated word part, all ASCII"},
    {"blank", "Space symbols"},
    {"tag", "XML tag"},
    {"protocol", "Protocol head"},
    {"numhword", "Hyphenated word, letters and digits"},
    {"asciihword", "Hyphenated word, all ASCII"},
    {"hword", "Hyphenated word, all letters"},
    {"url_path", "URL path"},
    {"file", "File or path name"},
    {"float", "Decimal notation"},
    {"int", "Signed integer"},
    {"uint", "Unsigned integer"},
    {"entity", "XML entity"}};

}  // namespace

std::span<const TokenTypeName> get_token_type_names() { return kTokenTypeNames; }

SearchMapping SearchMapping::copy_configuration(const Language& configuration) {
  SearchMapping mapping;
  for (size_t number = 1; number <= std::size(kTokenTypeNames); ++number) {
    const auto type = static_cast<TextTokenType>(number);
    mapping.set_dictionaries(type, {.language = select_dictionary(configuration, type)});
  }
  return mapping;
}

SearchMapping::Dictionaries SearchMapping::get_dictionaries(TextTokenType type) const {
  const int64_t digit = (code_ - kCodeFlag) / get_digit_weight(type) % kDigitBase;
  if (digit == 0) return {};
  const size_t language_index = digit % 2 == 1 ? 0 : code_ % kLanguageBase % get_languages().size();
  return {digit > 2, &get_languages()[language_index]};
}

void SearchMapping::set_dictionaries(TextTokenType type, Dictionaries dictionaries) {
  const int64_t weight = get_digit_weight(type);
  code_ -= (code_ - kCodeFlag) / weight % kDigitBase * weight;
  const Language* language = dictionaries.language;
  if (language == nullptr) return;
  for (size_t number = 1; !language->is_simple() && number <= std::size(kTokenTypeNames);
       ++number) {
    const Language* other = get_dictionaries(static_cast<TextTokenType>(number)).language;
    if (other == nullptr || other->is_simple() || other == language) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "a text search configuration with both {} and {} is not supported",
                   other->get_dictionary_name(), language->get_dictionary_name());
  }
  if (!language->is_simple())
    code_ += (language - get_languages().data()) - (code_ % kLanguageBase);
  code_ += weight * ((language->is_simple() ? 1 : 2) + (dictionaries.removes_accents ? 2 : 0));
}

}  // namespace tessera
