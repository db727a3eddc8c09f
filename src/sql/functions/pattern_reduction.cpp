#include "sql/functions/pattern_reduction.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <set>
#include <vector>

#include "sql/functions/character_classes.h"
#include "types/utf8.h"

namespace tessera {

std::string expand_character_repetitions(const std::string& pattern) {
  constexpr size_t kMaxExpandedSize = size_t{64} << 10;
  constexpr int kMaxRepetitionCount = 255;
  static const RE2 kToken(
      R"((?s)((\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*\]|\\x..|\\.|.)(?:\{(\d{1,3})(?:,(\d{1,3}))?\}(\??))?))");
  re2::StringPiece input(pattern);
  std::string result;
  std::string token;
  std::string atom;
  std::string minimum;
  std::string maximum;
  std::string lazy_suffix;
  while (RE2::Consume(&input, kToken, &token, &atom, &minimum, &maximum, &lazy_suffix)) {
    const int min_count = minimum.empty() ? 0 : std::stoi(minimum);
    const int max_count = maximum.empty() ? min_count : std::stoi(maximum);
    if (max_count == 0 || min_count > max_count || max_count > kMaxRepetitionCount || atom == ")" ||
        result.size() + atom.size() * max_count > kMaxExpandedSize) {
      result += token;
      continue;
    }
    for (int index = 0; index < max_count; ++index)
      result.append(index < min_count ? "" : "(?:").append(atom);
    for (int index = min_count; index < max_count; ++index) result.append(")?").append(lazy_suffix);
  }
  return result;
}

std::string restrict_unicode_classes(const std::string& pattern, std::string_view text) {
  std::set<std::string_view> characters;
  while (!text.empty()) characters.insert(consume_first_character(text));
  std::vector<std::pair<std::string, std::string>> replacements = {
      {"\\pL", "A-Za-z"}, {"\\p{Nd}", "0-9"}, {"\\p{Lu}", "A-Z"}, {"\\p{Ll}", "a-z"}};
  // These occur only beside an ASCII class.
  for (const char* name : {"\\pM", "\\pN", "\\pP", "\\pS", "\\p{Cf}", "\\p{Co}", "\\p{No}",
                           "\\p{Sc}", "\\p{Sk}", "\\p{Sm}", "\\p{Zs}"})
    replacements.emplace_back(name, "");
  for (const SupplementaryClass& supplement : get_supplementary_classes())
    replacements.emplace_back(supplement.name, "");
  for (auto& [name, members] : replacements) {
    const RE2 unicode_class(expand_supplementary_classes("[" + name + "]"));
    for (const std::string_view character : characters) {
      if (character.size() > 1 &&
          RE2::FullMatch({character.data(), character.size()}, unicode_class))
        members.insert(0, character);
    }
  }
  // An escaped backslash starts no class.
  replacements.emplace_back(R"(\\)", R"(\\)");
  return absl::StrReplaceAll(pattern, replacements);
}

}  // namespace tessera
