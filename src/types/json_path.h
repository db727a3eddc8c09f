#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "types/value.h"

// The SQL/JSON path language. A jsonpath value is the result of format_json_path.
namespace tessera {

struct PathNode {
  enum class Kind : uint8_t {
    kLiteral,   // `literal`, a jsonb scalar
    kRoot,      // $
    kCurrent,   // @
    kLast,      // last
    kVariable,  // $`text`
    // The operand of an accessor is its first child.
    kMember,       // .`text`
    kAllMembers,   // .*
    kDescendants,  // .**{`first_level` to `last_level`}
    kAllElements,  // [*]
    kElements,     // [the other children], each an index or a kRange
    kMethod,       // .`text`()
    kFilter,       // ? (the second child)
    kRange,        // two children
    kSign,         // `text` is + or -
    kArithmetic,   // `text` is the operator
    // The remaining kinds are predicates.
    kComparison,  // `text` is the operator or "starts with"
    kLikeRegex,   // `literal` is the pattern, a string, and `text` the flags
    kAnd,
    kOr,
    kNot,
    kExists,
    kIsUnknown,
  };
  static constexpr uint32_t kLastLevel = UINT32_MAX;

  [[nodiscard]] bool is_predicate() const { return kind >= Kind::kComparison; }

  Kind kind = Kind::kRoot;
  std::string text = {};
  Value literal = {};
  std::vector<PathNode> children = {};
  uint32_t first_level = 0;
  uint32_t last_level = kLastLevel;
  // The levels of this subtree.
  int height = 1;
};

struct JsonPath {
  bool is_strict = false;
  PathNode root;
};

// Throws 42601, or 54001 if the path is nested too deeply. Implemented in json_path_parser.cpp.
JsonPath parse_json_path(std::string_view text);
// The library that compiles regular expressions installs this check of like_regex before main.
using PatternValidator = void (*)(const Value& pattern);
void set_json_path_pattern_validator(PatternValidator validator);
std::string format_json_path(const JsonPath& path);

}  // namespace tessera
