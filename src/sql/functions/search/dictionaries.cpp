#include "sql/functions/search/dictionaries.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <libstemmer.h>

#include <memory>
#include <new>
#include <vector>

#include "common/check.h"
#include "sql/functions/search/dictionary_files.h"
#include "sql/functions/search/search_mapping.h"
#include "types/letter_case.h"
#include "types/text_scanning.h"
#include "types/text_search/lexeme_syntax.h"

namespace tessera {
namespace {

constexpr size_t kMaxStemmedWordSize = 1000;

std::vector<std::string_view> read_dictionary_lines(std::string_view file_name) {
  std::vector<std::string_view> lines;
  for (std::string_view text = get_dictionary_file(file_name); !text.empty();
       consume_character(text, '\n')) {
    lines.push_back(consume_while(text, [](char byte) { return byte != '\n'; }));
  }
  return lines;
}

bool is_stop_word(size_t language_index, std::string_view word) {
  static const auto kStopWords = [] {
    std::vector<absl::flat_hash_set<std::string_view>> sets;
    for (const Language& language : get_languages()) {
      auto& words = sets.emplace_back();
      for (const std::string_view line :
           read_dictionary_lines(fmt::format("{}.stop", language.name)))
        words.insert(trim_whitespace(line));
    }
    return sets;
  }();
  return kStopWords[language_index].contains(word);
}

sb_stemmer& get_stemmer(size_t language_index) {
  using Stemmer =
      std::unique_ptr<sb_stemmer,
                      decltype([](sb_stemmer* stemmer) { sb_stemmer_delete(stemmer); })>;
  thread_local std::vector<Stemmer> stemmers(get_languages().size());
  Stemmer& stemmer = stemmers[language_index];
  if (!stemmer) {
    const std::string name(get_languages()[language_index].name);
    stemmer.reset(sb_stemmer_new(name.c_str(), "UTF_8"));
    TESSERA_CHECK(stemmer != nullptr, "libstemmer has no algorithm {}", name);
  }
  return *stemmer;
}

}  // namespace

const Language& get_language(int64_t oid, TypeId type) {
  if (const Language* language = find_language(oid, type)) return *language;
  throw SqlError(SqlState::kUndefinedObject, "text search {} with OID {} does not exist",
                 type == TypeId::kRegconfig ? "configuration" : "dictionary", oid);
}

std::string make_lexeme(const Language& language, std::string_view word) {
  std::string lexeme = convert_to_lowercase(word);
  if (language.is_simple() || word.size() > kMaxStemmedWordSize) return lexeme;
  const size_t language_index = &language - get_languages().data();
  if (is_stop_word(language_index, lexeme)) return {};
  sb_stemmer& stemmer = get_stemmer(language_index);
  const sb_symbol* stem = sb_stemmer_stem(
      &stemmer, reinterpret_cast<const sb_symbol*>(lexeme.data()), static_cast<int>(lexeme.size()));
  if (stem == nullptr) throw std::bad_alloc();
  if (const int size = sb_stemmer_length(&stemmer); size > 0)
    lexeme.assign(reinterpret_cast<const char*>(stem), size);
  return lexeme;
}

const Language* select_dictionary(const Language& configuration, TextTokenType type) {
  using enum TextTokenType;
  if (type == kBlank || type == kTag || type == kProtocol || type == kEntity) return nullptr;
  if (type == kWord || type == kWordPart || type == kCompound) return &configuration;
  if (type != kAsciiWord && type != kAsciiWordPart && type != kAsciiCompound)
    return &get_languages().front();
  static const Language* const kEnglish = find_language("english");
  return configuration.name == "russian" || configuration.name == "hindi" ? kEnglish
                                                                          : &configuration;
}

std::optional<std::string> convert_token(const Language& configuration, TextTokenType type,
                                         std::string_view token) {
  const auto [removes_accents, dictionary] =
      configuration.mapping_code != 0
          ? SearchMapping(configuration.mapping_code).get_dictionaries(type)
          : SearchMapping::Dictionaries{.language = select_dictionary(configuration, type)};
  if (dictionary == nullptr || token.size() > kMaxLexemeSize) return std::nullopt;
  return removes_accents ? make_lexeme(*dictionary, remove_accents(token))
                         : make_lexeme(*dictionary, token);
}

// Each rule is one character beyond ASCII, optionally followed by a tab and its replacement.
std::string remove_accents(std::string_view text) {
  static const auto kReplacements = [] {
    absl::flat_hash_map<int32_t, std::string_view> replacements;
    for (std::string_view line : read_dictionary_lines("unaccent.rules")) {
      const int32_t code_point = consume_code_point(line);
      line = trim_whitespace(line);
      // PostgreSQL skips a rule whose replacement has a space.
      if (line.find(' ') == std::string_view::npos) replacements.try_emplace(code_point, line);
    }
    return replacements;
  }();
  std::string result(consume_while(text, absl::ascii_isascii));
  for (; !text.empty(); result += consume_while(text, absl::ascii_isascii)) {
    const int32_t code_point = consume_code_point(text);
    if (const auto rule = kReplacements.find(code_point); rule != kReplacements.end()) {
      result += rule->second;
    } else {
      append_code_point(code_point, result);
    }
    check_value_size(result.size());
  }
  return result;
}

}  // namespace tessera
