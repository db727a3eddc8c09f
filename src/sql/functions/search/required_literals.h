#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tessera {

// What every text that matches a regular expression has, apart from the letter case.
struct RequiredLiterals {
  struct Alternative {
    std::string like_pattern;
    // All of these hold too.
    std::vector<RequiredLiterals> groups;
  };
  // One of these holds.
  std::vector<Alternative> alternatives;
};

// Returns nothing if `pattern` has a construct that the analysis does not know.
std::optional<RequiredLiterals> find_required_literals(std::string_view pattern, bool ignores_case);

}  // namespace tessera
