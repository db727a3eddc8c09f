#include "sql/plan/operator_queries.h"

#include <algorithm>
#include <cmath>

#include "sql/functions/search/required_literals.h"
#include "sql/functions/search/trigrams.h"
#include "types/array.h"
#include "types/json_path.h"
#include "types/key_codec.h"
#include "types/text_search/text_query.h"

namespace tessera {
namespace {

using Queries = std::vector<InvertedQuery>;

// Further tokens of a conjunction cost more than the rows that they exclude.
constexpr size_t kMaxConjunctCount = 64;

// Requires a token that starts with `prefix`.
InvertedQuery require_token(const IndexedOperand& key, std::string prefix) {
  std::string end = get_prefix_successor(prefix);
  return {.index_id = key.index_id, .tokens = {std::move(prefix), std::move(end)}};
}

Queries list_token_queries(const IndexedOperand& key, OperatorClass operator_class,
                           const Value& value) {
  std::vector<std::string> tokens;
  key.encoder.append_tokens(operator_class, value, tokens);
  std::ranges::sort(tokens);
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
  Queries queries;
  for (std::string& token : tokens) queries.push_back(require_token(key, std::move(token)));
  return queries;
}

InvertedQuery require_all_tokens(const IndexedOperand& key, const Value& value,
                                 const SearchSettings& /*settings*/) {
  return require_all(list_token_queries(key, key.operator_class, value));
}

template <bool kIsUpperBound>
InvertedQuery require_bound(const IndexedOperand& key, const Value& value,
                            const SearchSettings& /*settings*/) {
  InvertedQuery query = require_token(key, key.encoder.encode_tag(TokenTag::kValue));
  const std::string token = key.encoder.encode_value(value);
  (kIsUpperBound ? query.tokens.end : query.tokens.start) =
      kIsUpperBound ? get_prefix_successor(token) : token;
  return query;
}

template <InvertedQuery (*kCombine)(Queries)>
InvertedQuery require_elements(const IndexedOperand& key, const Value& array,
                               const SearchSettings& /*settings*/) {
  return kCombine(ArrayView(array).get_size() == 0
                      ? Queries()
                      : list_token_queries(key, OperatorClass::kArray, array));
}

InvertedQuery require_subset(const IndexedOperand& key, const Value& array,
                             const SearchSettings& settings) {
  return require_any({require_elements<require_any>(key, array, settings),
                      require_token(key, key.encoder.encode_tag(TokenTag::kEmptyArray))});
}

InvertedQuery require_member(const IndexedOperand& key, const Value& name,
                             const SearchSettings& /*settings*/) {
  return require_token(key, key.encoder.encode_value(name));
}

// Member names are far more common than paths with values, so they are the last resort.
InvertedQuery require_document(const IndexedOperand& key, const Value& part,
                               const SearchSettings& /*settings*/) {
  Queries paths = list_token_queries(key, OperatorClass::kJsonbPath, part);
  return require_all(paths.empty() ? list_token_queries(key, key.operator_class, part)
                                   : std::move(paths));
}

// Finds the comparisons of a jsonpath whose operands are a chain of members and a literal.
class PathAnalysis {
 public:
  // Empty if the path of the items is not known.
  using PathHash = std::optional<uint64_t>;

  explicit PathAnalysis(const IndexedOperand& key) : key_(key) {}

  [[nodiscard]] InvertedQuery require_item(const PathNode& node, PathHash current) const {
    Queries filters;
    follow_path(node, current, filters);
    return require_all(std::move(filters));
  }

  [[nodiscard]] InvertedQuery require_true(const PathNode& node, PathHash current) const {
    using enum PathNode::Kind;
    if (node.kind == kExists) return require_item(node.children[0], current);
    Queries parts;
    if (node.kind == kAnd || node.kind == kOr) {
      for (const PathNode& child : node.children) parts.push_back(require_true(child, current));
      if (node.kind == kOr) return require_any(std::move(parts));
    } else if (node.kind == kComparison && node.text == "==") {
      for (size_t side = 0; side < 2; ++side) {
        const PathNode& other = node.children[1 - side];
        const PathHash path = follow_path(node.children[side], current, parts);
        if (!path || other.kind != kLiteral) continue;
        parts.push_back(
            require_token(key_, key_.encoder.encode_path(*path, JsonbView(other.literal))));
      }
    }
    return require_all(std::move(parts));
  }

 private:
  // Appends what the filters of `node` require for it to have an item.
  PathHash follow_path(const PathNode& node, PathHash current, Queries& filters) const {
    using enum PathNode::Kind;
    if (node.kind == kRoot) return 0;
    if (node.kind == kCurrent) return current;
    if (node.kind != kMember && node.kind != kFilter && node.kind != kAllElements &&
        node.kind != kElements) {
      return std::nullopt;
    }
    const PathHash path = follow_path(node.children[0], current, filters);
    if (node.kind == kFilter) filters.push_back(require_true(node.children[1], path));
    return node.kind == kMember && path ? extend_path_hash(*path, node.text) : path;
  }

  const IndexedOperand& key_;
};

template <auto kRequire>
InvertedQuery require_json_path(const IndexedOperand& key, const Value& path,
                                const SearchSettings& /*settings*/) {
  return (PathAnalysis(key).*kRequire)(parse_json_path(path.get_string()).root, std::nullopt);
}

InvertedQuery require_pattern_trigrams(const IndexedOperand& key, std::string_view pattern) {
  Queries queries;
  for (const Trigram trigram : make_pattern_trigram_set(pattern))
    queries.push_back(require_token(key, key.encoder.encode_trigram(trigram)));
  return require_all(std::move(queries));
}

InvertedQuery require_like_pattern(const IndexedOperand& key, const Value& pattern,
                                   const SearchSettings& /*settings*/) {
  return require_pattern_trigrams(key, pattern.get_string());
}

InvertedQuery require_literals(const IndexedOperand& key, const RequiredLiterals& literals) {
  Queries parts;
  for (const RequiredLiterals::Alternative& alternative : literals.alternatives) {
    Queries conjuncts{require_pattern_trigrams(key, alternative.like_pattern)};
    for (const RequiredLiterals& group : alternative.groups)
      conjuncts.push_back(require_literals(key, group));
    parts.push_back(require_all(std::move(conjuncts)));
  }
  return require_any(std::move(parts));
}

template <bool kIgnoresCase>
InvertedQuery require_regular_expression(const IndexedOperand& key, const Value& pattern,
                                         const SearchSettings& /*settings*/) {
  const auto literals = find_required_literals(pattern.get_string(), kIgnoresCase);
  return literals ? require_literals(key, *literals) : InvertedQuery{};
}

// Each similarity is at most the fraction of the trigrams of `text` that the row has.
template <double SearchSettings::* kThreshold>
InvertedQuery require_similarity(const IndexedOperand& key, const Value& text,
                                 const SearchSettings& settings) {
  if (settings.*kThreshold <= 0) return {};
  Queries trigrams = list_token_queries(key, OperatorClass::kTrigram, text);
  size_t min_count = 1;
  while (min_count < trigrams.size() &&
         static_cast<float>(min_count) / static_cast<float>(trigrams.size()) < settings.*kThreshold)
    ++min_count;
  return require_count(min_count, std::move(trigrams));
}

InvertedQuery require_lexemes(const IndexedOperand& key, const TextQuery& query) {
  using enum TextQuery::Kind;
  if (query.kind == kNot) return {};
  if (query.kind == kLexeme) {
    return require_token(key, query.is_prefix
                                  ? key.encoder.encode_string_prefix(query.lexeme)
                                  : key.encoder.encode_value(Value::from_string(query.lexeme)));
  }
  Queries operands;
  for (const TextQuery& operand : query.operands) operands.push_back(require_lexemes(key, operand));
  return query.kind == kAnd || query.kind == kPhrase ? require_all(std::move(operands))
                                                     : require_any(std::move(operands));
}

InvertedQuery require_text_query(const IndexedOperand& key, const Value& query,
                                 const SearchSettings& /*settings*/) {
  return require_lexemes(key, decode_text_query(query));
}

struct SupportedOperator {
  OperatorClass operator_class;
  // With the key as the left operand, and as the right one. Either can be empty.
  std::string_view symbol;
  std::string_view commuted_symbol;
  OperatorQuery make_query;
};

constexpr SupportedOperator kSupportedOperators[] = {
    {OperatorClass::kArray, "@>", "<@", require_elements<require_all>},
    {OperatorClass::kArray, "&&", "&&", require_elements<require_any>},
    {OperatorClass::kArray, "<@", "@>", require_subset},
    {OperatorClass::kArray, "=", "=", require_all_tokens},
    {OperatorClass::kJsonb, "?", "", require_member},
    {OperatorClass::kJsonb, "?&", "", require_elements<require_all>},
    {OperatorClass::kJsonb, "?|", "", require_elements<require_any>},
    {OperatorClass::kJsonbPath, "@>", "<@", require_document},
    {OperatorClass::kJsonbPath, "@?", "", require_json_path<&PathAnalysis::require_item>},
    {OperatorClass::kJsonbPath, "@@", "", require_json_path<&PathAnalysis::require_true>},
    {OperatorClass::kTrigram, "=", "=", require_all_tokens},
    {OperatorClass::kTrigram, "~~", "", require_like_pattern},
    {OperatorClass::kTrigram, "~~*", "", require_like_pattern},
    {OperatorClass::kTrigram, "~", "", require_regular_expression<false>},
    {OperatorClass::kTrigram, "~*", "", require_regular_expression<true>},
    {OperatorClass::kTrigram, "%", "%", require_similarity<&SearchSettings::similarity_threshold>},
    {OperatorClass::kTrigram, "%>", "<%",
     require_similarity<&SearchSettings::word_similarity_threshold>},
    {OperatorClass::kTrigram, "%>>", "<<%",
     require_similarity<&SearchSettings::strict_word_similarity_threshold>},
    {OperatorClass::kTsVector, "@@", "@@", require_text_query},
    {OperatorClass::kTsVector, "@@@", "@@@", require_text_query},
    {OperatorClass::kScalar, "=", "=", require_all_tokens},
    {OperatorClass::kScalar, "<", ">", require_bound<true>},
    {OperatorClass::kScalar, "<=", ">=", require_bound<true>},
    {OperatorClass::kScalar, ">", "<", require_bound<false>},
    {OperatorClass::kScalar, ">=", "<=", require_bound<false>},
};

}  // namespace

InvertedQuery require_count(size_t min_count, Queries children) {
  min_count -=
      std::min(min_count, std::erase_if(children, std::mem_fn(&InvertedQuery::is_unrestricted)));
  std::erase_if(children, [](const InvertedQuery& child) {
    return child.index_id == 0 && child.children.empty();
  });
  if (min_count == 0) return {};
  if (min_count > children.size()) return {.min_count = 1};
  if (children.size() == 1) return std::move(children[0]);
  return {.children = std::move(children), .min_count = min_count};
}

InvertedQuery require_all(Queries children) {
  Queries conjuncts;
  for (InvertedQuery& child : children) {
    if (child.index_id == 0 && child.is_conjunction()) {
      std::ranges::move(child.children, std::back_inserter(conjuncts));
    } else {
      conjuncts.push_back(std::move(child));
    }
  }
  if (conjuncts.size() > kMaxConjunctCount) conjuncts.resize(kMaxConjunctCount);
  const size_t count = conjuncts.size();
  return require_count(count, std::move(conjuncts));
}

InvertedQuery require_any(Queries children) {
  const auto is_disjunction = [](const InvertedQuery& query) {
    return query.index_id == 0 && query.min_count == 1;
  };
  // A long tsquery is nested to the left.
  if (children.size() == 2 && is_disjunction(children[0]) && children[1].index_id != 0 &&
      !children[0].children.empty()) {
    children[0].children.push_back(std::move(children[1]));
    return std::move(children[0]);
  }
  return require_count(1, std::move(children));
}

OperatorQuery find_operator_query(OperatorClass operator_class, std::string_view symbol,
                                  bool is_key_left) {
  for (const SupportedOperator& supported : kSupportedOperators) {
    if (supported.operator_class == operator_class &&
        symbol == (is_key_left ? supported.symbol : supported.commuted_symbol))
      return supported.make_query;
  }
  // jsonb_ops has the tokens of jsonb_path_ops too.
  return operator_class == OperatorClass::kJsonb
             ? find_operator_query(OperatorClass::kJsonbPath, symbol, is_key_left)
             : nullptr;
}

}  // namespace tessera
