#pragma once

#include <optional>
#include <vector>

#include "sql/plan/inverted_query.h"

// What each operator implies about the tokens of its indexed operand.
namespace tessera {

// Returns a simplified query that requires `min_count` of `children`.
InvertedQuery require_count(size_t min_count, std::vector<InvertedQuery> children);
InvertedQuery require_all(std::vector<InvertedQuery> children);
InvertedQuery require_any(std::vector<InvertedQuery> children);

// One key of an inverted index.
struct IndexedOperand {
  RelationId index_id;
  TokenEncoder encoder;
  OperatorClass operator_class;
};

// `value` is the other operand, and not NULL.
using OperatorQuery = InvertedQuery (*)(const IndexedOperand& key, const Value& value,
                                        const SearchSettings& settings);

// Returns null unless `operator_class` supports the operator `symbol` with the key on that side.
OperatorQuery find_operator_query(OperatorClass operator_class, std::string_view symbol,
                                  bool is_key_left);

}  // namespace tessera
