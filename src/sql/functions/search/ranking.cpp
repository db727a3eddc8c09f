#include "sql/functions/search/ranking.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <tuple>

#include "runtime/computation.h"
#include "sql/functions/search/query_matching.h"
#include "sql/functions/search/tie_order_sort.h"
#include "types/data_type.h"

namespace tessera {
namespace {

constexpr int64_t kByLogLength = 1;
constexpr int64_t kByLength = 2;
constexpr int64_t kByCoverDistance = 4;
constexpr int64_t kByLexemeCount = 8;
constexpr int64_t kByLogLexemeCount = 16;
constexpr int64_t kByItselfPlusOne = 32;

using QueryOperands = absl::InlinedVector<const TextQuery*, 8>;

QueryOperands list_query_operands(const TextQuery& query) {
  QueryOperands operands;
  query.visit_nodes([&](const TextQuery& node) {
    if (node.kind == TextQuery::Kind::kLexeme) operands.push_back(&node);
  });
  return operands;
}

// `length_log_base` is the logarithm of the base for kByLogLength.
template <typename Number>
Number normalize_rank(Number rank, const TextVectorView& vector, int64_t flags,
                      double length_log_base, double cover_divisor = 1) {
  if ((flags & (kByLogLength | kByLength)) != 0) {
    size_t length = 0;
    for (size_t index = 0; index < vector.get_size(); ++index)
      length += std::max<size_t>(1, vector.get_positions(index).size());
    if ((flags & kByLogLength) != 0) rank /= std::log(length + 1) / length_log_base;
    if ((flags & kByLength) != 0) rank /= static_cast<Number>(length);
  }
  if ((flags & kByCoverDistance) != 0) rank /= cover_divisor;
  if ((flags & kByLexemeCount) != 0) rank /= static_cast<Number>(vector.get_size());
  if ((flags & kByLogLexemeCount) != 0) rank /= std::log(vector.get_size() + 1) / std::log(2.0);
  if ((flags & kByItselfPlusOne) != 0) rank /= rank + 1;
  return rank;
}

// Each further occurrence of a lexeme counts less, like the terms of a series for pi^2 / 6.
float rank_occurrences(const TextVectorView& vector, const QueryOperands& operands,
                       const RankOptions& options) {
  constexpr double kSeriesLimit = 1.64493406685;
  float rank = 0;
  for (const TextQuery* operand : operands) {
    for (auto [index, end] = vector.find_lexemes(operand->lexeme, operand->is_prefix); index < end;
         ++index) {
      LexemePositions positions = vector.get_positions(index);
      if (positions.empty()) positions.emplace_back();
      float sum = 0;
      float max_weight = -1;
      float max_term = 0;
      for (size_t number = 1; number <= positions.size(); ++number) {
        const float weight = options.weights[positions[number - 1].weight];
        const float term = weight / static_cast<float>(number * number);
        sum += term;
        if (weight > max_weight) std::tie(max_weight, max_term) = std::pair(weight, term);
      }
      rank = static_cast<float>(rank + (max_weight + sum - max_term) / kSeriesLimit);
    }
  }
  return rank / static_cast<float>(operands.size());
}

float weigh_distance(int distance) {
  if (distance > 100) return 1e-30F;
  return static_cast<float>(1.0 / (1.005 + 0.05 * std::exp(distance / 1.5 - 2)));
}

struct RankedLexeme {
  LexemePositions positions;
  bool is_stripped = false;
};

// `rank` is negative before the first pair.
void add_pair_ranks(const RankedLexeme& left, const RankedLexeme& right, const RankOptions& options,
                    float& rank) {
  for (const LexemePosition first : left.positions) {
    for (const LexemePosition second : right.positions) {
      const int distance = std::abs(first.number - second.number);
      if (distance == 0 && !left.is_stripped && !right.is_stripped) continue;
      const float product = options.weights[first.weight] * options.weights[second.weight] *
                            weigh_distance(distance == 0 ? kMaxLexemePosition : distance);
      const float pair_rank = std::sqrt(product);
      rank = rank < 0 ? pair_rank : static_cast<float>(1.0 - (1.0 - rank) * (1.0 - pair_rank));
    }
  }
}

// Of the lexemes that match a prefix, only the last one is paired with later operands.
float rank_proximity(const TextVectorView& vector, const QueryOperands& operands,
                     const RankOptions& options) {
  float rank = -1;
  absl::InlinedVector<RankedLexeme, 4> earlier_lexemes;
  for (const TextQuery* operand : operands) {
    RankedLexeme lexeme;
    for (auto [index, end] = vector.find_lexemes(operand->lexeme, operand->is_prefix); index < end;
         ++index) {
      Computation::throw_if_interrupted();
      lexeme = {vector.get_positions(index)};
      if (lexeme.positions.empty()) lexeme = {{{kMaxLexemePosition}}, /*is_stripped=*/true};
      for (const RankedLexeme& earlier : earlier_lexemes)
        add_pair_ranks(lexeme, earlier, options, rank);
    }
    earlier_lexemes.push_back(std::move(lexeme));
  }
  return rank < 0 ? 1e-20F : rank;
}

// A position of a lexeme that matches an operand of the query.
struct LexemeOccurrence {
  int number;
  uint8_t weight;
  size_t lexeme_index;

  auto operator<=>(const LexemeOccurrence&) const = default;
};

using Cover = std::span<const LexemeOccurrence>;

// Finds the runs of occurrences that match a query.
class CoverFinder {
 public:
  CoverFinder(const TextVectorView& vector, const TextQuery& query) : query_(query) {
    for (const TextQuery* operand : list_query_operands(query)) {
      Computation::throw_if_interrupted();
      std::vector<LexemeOccurrence>& matches = matches_[operand];
      for (auto [index, end] = vector.find_lexemes(operand->lexeme, operand->is_prefix);
           index < end; ++index) {
        for (const auto [number, weight] : vector.get_positions(index)) {
          if (operand->accepts_weight(weight)) matches.push_back({number, weight, index});
        }
      }
      std::ranges::sort(matches);
      occurrences_.insert(occurrences_.end(), matches.begin(), matches.end());
      check_value_size(occurrences_.size() * sizeof(LexemeOccurrence));
    }
    std::ranges::sort(occurrences_);
    occurrences_.erase(std::ranges::unique(occurrences_).begin(), occurrences_.end());
  }

  // Returns the shortest cover that ends first and starts after the previous one, or an empty one.
  Cover find_next_cover() {
    const Cover rest = Cover(occurrences_).subspan(next_index_);
    for (size_t end = 1; end <= rest.size(); ++end) {
      if (!is_cover(rest.first(end))) continue;
      size_t size = 1;
      while (size < end && !is_cover(rest.first(end).last(size))) ++size;
      next_index_ += end - size + 1;
      return rest.first(end).last(size);
    }
    return {};
  }

 private:
  [[nodiscard]] bool is_cover(Cover cover) const {
    Computation::throw_if_interrupted();
    return match_text_query(query_, [&](const TextQuery& operand, PositionNumbers* numbers) {
      const std::vector<LexemeOccurrence>& matches = matches_.at(&operand);
      for (auto match = std::ranges::lower_bound(matches, cover.front());
           match != matches.end() && *match <= cover.back(); ++match) {
        if (numbers == nullptr) return true;
        if (numbers->empty() || numbers->back() != match->number) numbers->push_back(match->number);
      }
      return numbers != nullptr && !numbers->empty();
    });
  }

  const TextQuery& query_;
  // Both are ascending: those of each operand, and those of all.
  absl::flat_hash_map<const TextQuery*, std::vector<LexemeOccurrence>> matches_;
  std::vector<LexemeOccurrence> occurrences_;
  size_t next_index_ = 0;
};

}  // namespace

float rank_by_frequency(const TextVectorView& vector, const TextQuery& query,
                        const RankOptions& options) {
  QueryOperands operands = list_query_operands(query);
  if (vector.get_size() == 0 || operands.empty()) return 0;
  // The order decides whether `a` or `a:*` counts in a query that has both.
  sort_with_postgres_tie_order(std::span(operands), &TextQuery::lexeme);
  operands.erase(std::ranges::unique(operands, {}, &TextQuery::lexeme).begin(), operands.end());
  const bool requires_all = operands.size() > 1 && (query.kind == TextQuery::Kind::kAnd ||
                                                    query.kind == TextQuery::Kind::kPhrase);
  const float rank = (requires_all ? rank_proximity : rank_occurrences)(vector, operands, options);
  return normalize_rank(rank, vector, options.normalization, std::log(2.0));
}

float rank_by_cover_density(const TextVectorView& vector, const TextQuery& query,
                            const RankOptions& options) {
  if (vector.get_size() == 0) return 0;
  CoverFinder finder(vector, query);
  double rank = 0;
  double inverse_distance_sum = 0;
  double previous_center = 0;
  int cover_count = 0;
  for (Cover cover = finder.find_next_cover(); !cover.empty(); cover = finder.find_next_cover()) {
    double inverse_weight_sum = 0;
    for (const LexemeOccurrence& occurrence : cover)
      inverse_weight_sum += 1.0 / options.weights[occurrence.weight];
    const int gap_count = static_cast<int>(cover.size()) - 1;
    int noise_count = cover.back().number - cover.front().number - gap_count;
    if (noise_count < 0) noise_count = gap_count / 2;
    rank += (gap_count + 1) / inverse_weight_sum / (1 + noise_count);
    const double center = (cover.front().number + cover.back().number) / 2.0;
    if (cover_count++ > 0 && center > previous_center)
      inverse_distance_sum += 1.0 / (center - previous_center);
    previous_center = center;
  }
  return static_cast<float>(
      normalize_rank(rank, vector, options.normalization, 1,
                     inverse_distance_sum > 0 ? cover_count / inverse_distance_sum : 1));
}

}  // namespace tessera
