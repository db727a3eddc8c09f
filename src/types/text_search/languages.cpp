#include "types/text_search/languages.h"

#include <algorithm>
#include <vector>

#include "types/text_scanning.h"

namespace tessera {
namespace {

constexpr std::string_view kStemmedLanguageNames[] = {
    "arabic",  "armenian", "basque",     "catalan", "danish",    "dutch",      "english",
    "finnish", "french",   "german",     "greek",   "hindi",     "hungarian",  "indonesian",
    "irish",   "italian",  "lithuanian", "nepali",  "norwegian", "portuguese", "romanian",
    "russian", "serbian",  "spanish",    "swedish", "tamil",     "turkish",    "yiddish"};

std::string normalize_identifier(std::string_view text) {
  text = trim_whitespace(text);
  return text.size() >= 2 && text.starts_with('"') && text.ends_with('"')
             ? std::string(text.substr(1, text.size() - 2))
             : convert_to_ascii_lowercase(text);
}

// Returns an empty string if `name` has a schema in which there is no such object. The dictionary
// unaccent is in that of its extension.
std::string remove_schema(std::string_view name) {
  const size_t dot_index = name.find('.');
  std::string object_name = normalize_identifier(name.substr(dot_index + 1));
  const bool is_found = dot_index == std::string_view::npos || object_name == "unaccent" ||
                        normalize_identifier(name.substr(0, dot_index)) == "pg_catalog";
  return is_found ? object_name : "";
}

uint32_t get_oid(const Language& language, TypeId type) {
  return type == TypeId::kRegconfig ? language.configuration_oid : language.dictionary_oid;
}

std::string get_name(const Language& language, TypeId type) {
  return type == TypeId::kRegconfig ? std::string(language.name) : language.get_dictionary_name();
}

}  // namespace

std::span<const Language> get_languages() {
  static const std::vector<Language> kLanguages = [] {
    std::vector<Language> languages = {{"simple", 3748, 3765}};
    for (uint32_t oid = 13151; const std::string_view name : kStemmedLanguageNames) {
      languages.push_back({name, oid + 1, oid});
      oid += 2;
    }
    return languages;
  }();
  return kLanguages;
}

const Language* find_language(std::string_view name) {
  const auto found = std::ranges::find(get_languages(), remove_schema(name), &Language::name);
  return found == get_languages().end() ? nullptr : &*found;
}

const Language* find_language(int64_t oid, TypeId type) {
  for (const Language& language : get_languages()) {
    if (get_oid(language, type) == oid) return &language;
  }
  return nullptr;
}

uint32_t parse_search_object_name(std::string_view name, TypeId type) {
  const std::string object_name = remove_schema(name);
  if (type == TypeId::kRegdictionary && object_name == "unaccent") return kUnaccentDictionaryOid;
  for (const Language& language : get_languages()) {
    if (get_name(language, type) == object_name) return get_oid(language, type);
  }
  throw SqlError(SqlState::kUndefinedObject, R"(text search {} "{}" does not exist)",
                 type == TypeId::kRegconfig ? "configuration" : "dictionary", name);
}

std::string format_search_object_name(int64_t oid, TypeId type) {
  if (const Language* language = find_language(oid, type)) return get_name(*language, type);
  if (type == TypeId::kRegdictionary && oid == kUnaccentDictionaryOid) return "unaccent";
  return oid == 0 ? "-" : std::to_string(oid);
}

}  // namespace tessera
