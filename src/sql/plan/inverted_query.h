#pragma once

#include <vector>

#include "sql/plan/inverted_tokens.h"

namespace tessera {

// A test of a row's tokens that every row passes for which a condition is true.
struct InvertedQuery {
  // Whether every row passes.
  [[nodiscard]] bool is_unrestricted() const { return index_id == 0 && min_count == 0; }
  [[nodiscard]] bool is_conjunction() const { return min_count == children.size(); }

  // If not 0, the row has a token of this index that is in `tokens`.
  RelationId index_id = 0;
  KeyRange tokens{};
  // Otherwise it passes at least `min_count` of `children`.
  std::vector<InvertedQuery> children{};
  size_t min_count = 0;
  // The executor's estimate of the matches on one shard, from the shards that it has searched.
  size_t match_count = 0;
};

// Whether `index` can narrow the rows for a part of `condition`, given that all of `indexes` are
// available. That can also depend on values that are not known before the execution.
bool is_index_searchable(const Expression& condition, const BoundIndex& index,
                         const IndexList& indexes);

// Evaluates the row-independent operands of `condition`. Their errors are left to the filter.
InvertedQuery derive_inverted_query(const Expression& condition, const IndexList& indexes,
                                    EvaluationContext& context);

}  // namespace tessera
