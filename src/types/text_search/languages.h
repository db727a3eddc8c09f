#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "types/data_type.h"

namespace tessera {

// A built-in text search configuration and its dictionary. The first is "simple", which stems
// nothing. The OIDs are the stored values of regconfig and regdictionary.
struct Language {
  std::string_view name;
  uint32_t configuration_oid;
  uint32_t dictionary_oid;
  // Not 0 for a user-defined configuration, which has nothing else: see SearchMapping.
  int64_t mapping_code = 0;

  [[nodiscard]] int64_t get_id() const {
    return mapping_code != 0 ? mapping_code : configuration_oid;
  }
  [[nodiscard]] bool is_simple() const { return name == "simple"; }
  [[nodiscard]] std::string get_dictionary_name() const {
    return std::string(name) + (is_simple() ? "" : "_stem");
  }
};

inline constexpr uint32_t kDefaultParserOid = 3722;
inline constexpr uint32_t kUnaccentDictionaryOid = 13207;

std::span<const Language> get_languages();
// `name` is an SQL name, optionally with pg_catalog. Returns null if there is no such language.
const Language* find_language(std::string_view name);
// `type` is regconfig or regdictionary.
const Language* find_language(int64_t oid, TypeId type);

// The input and output of those two types. Throws 42704.
uint32_t parse_search_object_name(std::string_view name, TypeId type);
std::string format_search_object_name(int64_t oid, TypeId type);

}  // namespace tessera
