#pragma once

#include <string_view>

namespace tessera {

// The internal function (condition): the condition's value, or true if its evaluation fails or has
// failed often. A worker uses it to remove rows early, for a condition that the coordinator
// evaluates again.
inline constexpr std::string_view kPrefilterRow = "prefilter row";

}  // namespace tessera
