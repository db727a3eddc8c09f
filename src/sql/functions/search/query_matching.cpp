#include "sql/functions/search/query_matching.h"

#include <algorithm>
#include <iterator>

#include "runtime/computation.h"

namespace tessera {
namespace {

// Where an operand of a phrase matches.
struct PhraseMatch {
  [[nodiscard]] bool is_nowhere() const { return !is_unknown && !is_complement && ends.empty(); }

  // The last position of each match, or with `is_complement` the positions without one.
  PositionNumbers ends;
  bool is_complement = false;
  bool is_unknown = false;
  // The distance from the first position of a match to its last.
  int width = 0;
};

// Returns the positions that are in both operands, after adding the shifts to them.
PhraseMatch intersect_matches(PhraseMatch& left, int left_shift, PhraseMatch& right,
                              int right_shift) {
  for (int& end : left.ends) end += left_shift;
  for (int& end : right.ends) end += right_shift;
  PhraseMatch result{.is_complement = left.is_complement && right.is_complement};
  const auto output = std::back_inserter(result.ends);
  if (result.is_complement) {
    std::ranges::set_union(left.ends, right.ends, output);
  } else if (left.is_complement) {
    std::ranges::set_difference(right.ends, left.ends, output);
  } else if (right.is_complement) {
    std::ranges::set_difference(left.ends, right.ends, output);
  } else {
    std::ranges::set_intersection(left.ends, right.ends, output);
  }
  return result;
}

PhraseMatch match_phrase(const TextQuery& query, OperandLookup find_operand) {
  using enum TextQuery::Kind;
  PhraseMatch left;
  if (query.kind == kLexeme) {
    left.is_unknown = find_operand(query, &left.ends) && left.ends.empty();
    return left;
  }
  left = match_phrase(query.operands[0], find_operand);
  if (query.kind == kNot) {
    left.is_complement = !left.is_complement;
    return left;
  }
  const bool is_union = query.kind == kOr;
  if (!is_union && left.is_nowhere()) return {};
  PhraseMatch right = match_phrase(query.operands[1], find_operand);
  if (right.is_nowhere() && (!is_union || left.is_nowhere())) return {};
  if (left.is_unknown || right.is_unknown) return {.is_unknown = true};
  for (PhraseMatch* operand : {&left, &right}) {
    if (operand->is_nowhere()) operand->width = 0;
    operand->is_complement ^= is_union;
  }
  // The operands of & and | start at the same position.
  const bool is_phrase = query.kind == kPhrase;
  const int width =
      is_phrase ? left.width + query.distance + right.width : std::max(left.width, right.width);
  PhraseMatch result =
      intersect_matches(left, width - left.width, right, is_phrase ? 0 : width - right.width);
  result.is_complement ^= is_union;
  result.width = width;
  return result;
}

}  // namespace

bool match_text_query(const TextQuery& query, OperandLookup find_operand) {
  const auto match_operand = [&](size_t index) {
    return match_text_query(query.operands[index], find_operand);
  };
  switch (query.kind) {
    case TextQuery::Kind::kEmpty:
      return false;
    case TextQuery::Kind::kLexeme:
      return find_operand(query, nullptr);
    case TextQuery::Kind::kNot:
      return !match_operand(0);
    case TextQuery::Kind::kAnd:
      return match_operand(0) && match_operand(1);
    case TextQuery::Kind::kOr:
      return match_operand(0) || match_operand(1);
    case TextQuery::Kind::kPhrase:
      break;
  }
  const PhraseMatch match = match_phrase(query, find_operand);
  return !match.is_unknown && !match.is_nowhere();
}

bool match_text_vector(const TextVectorView& vector, const TextQuery& query) {
  return match_text_query(query, [&](const TextQuery& operand, PositionNumbers* numbers) {
    if (operand.is_prefix) Computation::throw_if_interrupted();
    const auto [first, end] = vector.find_lexemes(operand.lexeme, operand.is_prefix);
    if (numbers == nullptr && operand.weights == 0) return first < end;
    PositionNumbers found;
    for (size_t index = first; index < end; ++index) {
      const LexemePositions positions = vector.get_positions(index);
      if (positions.empty()) return true;
      for (const auto [number, weight] : positions) {
        if (operand.accepts_weight(weight)) found.push_back(number);
      }
    }
    if (numbers != nullptr) {
      std::ranges::sort(found);
      std::ranges::unique_copy(found, std::back_inserter(*numbers));
    }
    return !found.empty();
  });
}

}  // namespace tessera
