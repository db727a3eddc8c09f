#pragma once

#include <array>

#include "types/text_search/text_query.h"
#include "types/text_search/text_vector.h"

// ts_rank and ts_rank_cd. Each operation has the precision that it has in PostgreSQL, so the ranks
// are equal to the last bit, and sort alike.
namespace tessera {

struct RankOptions {
  // Indexed by weight.
  std::array<float, 4> weights = {0.1F, 0.2F, 0.4F, 1.0F};
  // The bits of the argument `normalization`.
  int64_t normalization = 0;
};

float rank_by_frequency(const TextVectorView& vector, const TextQuery& query,
                        const RankOptions& options);
float rank_by_cover_density(const TextVectorView& vector, const TextQuery& query,
                            const RankOptions& options);

}  // namespace tessera
