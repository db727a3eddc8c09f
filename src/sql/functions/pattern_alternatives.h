#pragma once

#include <re2/re2.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

// Where groups can divide a match in several ways, RE2 takes the earliest alternative and
// PostgreSQL the longest. These functions detect the matches for which that makes a difference.
namespace tessera {

// Returns a variant of `expression` for each alternative that can be longer than an earlier one. In
// that variant, the earlier alternatives match nothing.
std::vector<std::shared_ptr<const RE2>> compile_later_alternatives(const RE2& expression);

// `groups` are those of a match of `expression` in `text`. Replaces them if PostgreSQL would prefer
// the way in which one of `variants` divides that match. Throws 0A000 instead if overlapping
// alternatives are nested, quantified or not captured.
void correct_group_division(const RE2& expression,
                            std::span<const std::shared_ptr<const RE2>> variants,
                            std::string_view text, std::span<re2::StringPiece> groups);

}  // namespace tessera
