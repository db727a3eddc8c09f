#include "sql/functions/pattern_alternatives.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <string>

#include "common/sql_error.h"

namespace tessera {
namespace {

constexpr std::string_view kNeverMatching = R"([^\s\S])";
constexpr size_t kMaxTotalVariantSize = size_t{1} << 20;
constexpr size_t kMaxCombinationCount = 64;

using Alternatives = std::vector<std::string_view>;
using Groups = std::vector<re2::StringPiece>;

void check_variant_count(size_t variant_count, const std::string& pattern) {
  if (variant_count * pattern.size() <= kMaxTotalVariantSize) return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "capturing groups with more than {} overlapping alternatives are not supported",
                 variant_count);
}

// Returns the alternatives of each group of the valid `pattern`, and of the pattern itself.
std::vector<Alternatives> list_alternations(std::string_view pattern) {
  static const RE2 kToken(R"((?s)(\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*\]|\\.|\(\?[a-z]*:|.))");
  std::vector<Alternatives> closed_groups;
  std::vector<Alternatives> open_groups = {{pattern}};
  re2::StringPiece input(pattern.data(), pattern.size());
  for (re2::StringPiece token; RE2::Consume(&input, kToken, &token);) {
    const std::string_view remainder(input.data(), input.size());
    if (token[0] == '(') open_groups.push_back({remainder});
    if (token != "|" && token != ")") continue;
    open_groups.back().back().remove_suffix(remainder.size() + 1);
    if (token == "|") {
      open_groups.back().push_back(remainder);
    } else {
      closed_groups.push_back(std::move(open_groups.back()));
      open_groups.pop_back();
    }
  }
  closed_groups.push_back(std::move(open_groups.back()));
  return closed_groups;
}

// False only if `later` cannot match more characters than `earlier` at the same position.
bool can_extend(std::string_view earlier, std::string_view later) {
  const auto is_ascii_literal = [](std::string_view text) {
    return text.find_first_of("\\.[({*+?^$") == std::string_view::npos &&
           std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
  };
  return !is_ascii_literal(earlier) || !is_ascii_literal(later) ||
         absl::StartsWithIgnoreCase({later.data(), later.size()}, {earlier.data(), earlier.size()});
}

// The offsets in a pattern of the alternatives that a variant disables.
using Exclusion = std::vector<size_t>;

// Returns an element for each of `alternatives` that can be longer than an earlier one.
std::vector<Exclusion> list_exclusions(const std::string& pattern,
                                       const Alternatives& alternatives) {
  std::vector<Exclusion> exclusions;
  for (size_t index = 1; index < alternatives.size(); ++index) {
    const auto earlier_alternatives = std::span(alternatives).first(index);
    if (std::ranges::none_of(earlier_alternatives, [&](std::string_view earlier) {
          return can_extend(earlier, alternatives[index]);
        })) {
      continue;
    }
    check_variant_count(exclusions.size(), pattern);
    Exclusion& exclusion = exclusions.emplace_back();
    for (const std::string_view earlier : earlier_alternatives)
      exclusion.push_back(earlier.data() - pattern.data());
  }
  return exclusions;
}

std::shared_ptr<const RE2> compile_variant(const RE2& expression, Exclusion exclusion) {
  std::string variant = expression.pattern();
  std::ranges::sort(exclusion, std::greater());
  for (const size_t offset : exclusion) variant.insert(offset, kNeverMatching);
  return std::make_shared<const RE2>(variant, expression.options());
}

// Returns how `variant` divides the match of `groups`, or nothing.
Groups divide_match(const RE2& variant, std::string_view text,
                    std::span<const re2::StringPiece> groups) {
  const size_t start = groups[0].data() - text.data();
  Groups division(groups.size());
  if (!variant.Match({text.data(), text.size()}, start, start + groups[0].size(), RE2::ANCHOR_BOTH,
                     division.data(), static_cast<int>(division.size()))) {
    return {};
  }
  return division;
}

// The first difference decides: each part takes as much as it can, from left to right.
bool is_preferred(std::span<const re2::StringPiece> division,
                  std::span<const re2::StringPiece> other_division) {
  for (size_t index = 1; index < division.size(); ++index) {
    const std::pair extent(division[index].data(), division[index].size());
    const std::pair other_extent(other_division[index].data(), other_division[index].size());
    if (extent.first != nullptr && other_extent.first != nullptr && extent != other_extent)
      return extent > other_extent;
  }
  return false;
}

// Whether `alternatives` are those of a capturing group that matches exactly once and contains no
// group. Only then do the groups of a match show how much the alternation has taken.
bool is_plain_group(std::string_view pattern, std::span<const Alternatives> alternations,
                    const Alternatives& alternatives) {
  const char* start = alternatives.front().data();
  const char* end = alternatives.back().end();
  // The last alternation is the pattern itself.
  const auto overlaps = [&](const Alternatives& other) {
    return other.front().data() <= end && other.back().end() >= start;
  };
  return start != pattern.data() && start[-1] == '(' &&
         std::ranges::count_if(alternations, overlaps) == 2 && alternations.back().size() == 1 &&
         pattern.substr(end + 1 - pattern.data()).find_first_of("*+?{") != 0;
}

// Returns every combination of the exclusions of different groups.
std::vector<Exclusion> combine_exclusions(const std::string& pattern) {
  const std::vector<Alternatives> alternations = list_alternations(pattern);
  std::vector<Exclusion> combinations(1);
  for (const Alternatives& alternatives : alternations) {
    const size_t earlier_count = combinations.size();
    for (const Exclusion& exclusion : list_exclusions(pattern, alternatives)) {
      if (!is_plain_group(pattern, alternations, alternatives) ||
          combinations.size() > kMaxCombinationCount) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       "capturing groups are not supported where a later alternative matches more "
                       "characters than an earlier one")
            .with_hint("Put the longer alternative first.");
      }
      for (size_t index = 0; index < earlier_count; ++index) {
        Exclusion combination = combinations[index];
        combination.insert(combination.end(), exclusion.begin(), exclusion.end());
        combinations.push_back(std::move(combination));
      }
    }
  }
  return combinations;
}

}  // namespace

std::vector<std::shared_ptr<const RE2>> compile_later_alternatives(const RE2& expression) {
  const std::string& pattern = expression.pattern();
  std::vector<std::shared_ptr<const RE2>> variants;
  if (expression.NumberOfCapturingGroups() == 0) return variants;
  for (const Alternatives& alternatives : list_alternations(pattern)) {
    for (Exclusion& exclusion : list_exclusions(pattern, alternatives)) {
      check_variant_count(variants.size(), pattern);
      variants.push_back(compile_variant(expression, std::move(exclusion)));
    }
  }
  return variants;
}

void correct_group_division(const RE2& expression,
                            std::span<const std::shared_ptr<const RE2>> variants,
                            std::string_view text, std::span<re2::StringPiece> groups) {
  if (std::ranges::none_of(variants, [&](const auto& variant) {
        return is_preferred(divide_match(*variant, text, groups), groups);
      })) {
    return;
  }
  for (Exclusion& exclusion : combine_exclusions(expression.pattern())) {
    if (exclusion.empty()) continue;
    Groups division =
        divide_match(*compile_variant(expression, std::move(exclusion)), text, groups);
    if (is_preferred(division, groups)) std::ranges::copy(division, groups.begin());
  }
}

}  // namespace tessera
