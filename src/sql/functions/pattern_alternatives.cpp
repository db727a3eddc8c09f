#include "sql/functions/pattern_alternatives.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <ranges>
#include <string>

#include "common/sql_error.h"

namespace tessera {
namespace {

constexpr std::string_view kNeverMatching = R"([^\s\S])";
constexpr size_t kMaxTotalVariantSize = size_t{1} << 20;

using Alternatives = std::vector<std::string_view>;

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

}  // namespace

std::vector<std::shared_ptr<const RE2>> compile_later_alternatives(const RE2& expression) {
  const std::string& pattern = expression.pattern();
  std::vector<std::shared_ptr<const RE2>> variants;
  if (expression.NumberOfCapturingGroups() == 0) return variants;
  for (const Alternatives& alternatives : list_alternations(pattern)) {
    for (size_t index = 1; index < alternatives.size(); ++index) {
      const auto earlier_alternatives = std::span(alternatives).first(index);
      if (std::ranges::none_of(earlier_alternatives, [&](std::string_view earlier) {
            return can_extend(earlier, alternatives[index]);
          })) {
        continue;
      }
      if (variants.size() * pattern.size() > kMaxTotalVariantSize) {
        throw SqlError(
            SqlState::kFeatureNotSupported,
            "capturing groups with more than {} overlapping alternatives are not supported",
            variants.size());
      }
      std::string variant = pattern;
      for (const std::string_view earlier : std::views::reverse(earlier_alternatives)) {
        variant.insert(earlier.data() - pattern.data(), kNeverMatching);
      }
      variants.push_back(std::make_shared<const RE2>(variant, expression.options()));
    }
  }
  return variants;
}

void check_group_division(std::span<const std::shared_ptr<const RE2>> variants,
                          std::string_view text, std::span<const re2::StringPiece> groups) {
  const size_t start = groups[0].data() - text.data();
  for (const auto& variant : variants) {
    std::vector<re2::StringPiece> other_groups(groups.size());
    if (!variant->Match({text.data(), text.size()}, start, start + groups[0].size(),
                        RE2::ANCHOR_BOTH, other_groups.data(),
                        static_cast<int>(other_groups.size()))) {
      continue;
    }
    // The first difference decides: each part takes as much as it can, from left to right.
    for (size_t index = 1; index < groups.size(); ++index) {
      const std::pair extent(groups[index].data(), groups[index].size());
      const std::pair other_extent(other_groups[index].data(), other_groups[index].size());
      if (extent.first == nullptr || other_extent.first == nullptr || extent == other_extent)
        continue;
      if (other_extent < extent) break;
      throw SqlError(SqlState::kFeatureNotSupported,
                     "capturing groups are not supported where a later alternative matches more "
                     "characters than an earlier one")
          .with_hint("Put the longer alternative first.");
    }
  }
}

}  // namespace tessera
