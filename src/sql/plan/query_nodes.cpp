#include "sql/plan/query_nodes.h"

#include <cmath>

namespace tessera {

// Hashed rows rarely put more than three standard deviations above its share on a source.
double PagedReadNode::get_source_limit(double row_count) const {
  const double share = row_count / source_count;
  return share + 3 * std::sqrt(share) + 4;
}

}  // namespace tessera
