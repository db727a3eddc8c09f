#pragma once

#include "common/ids.h"

namespace tessera {

// The coordinator and recovery derive a parallel commit's timestamp independently, and must agree.
constexpr Timestamp compute_commit_timestamp(Timestamp max_vote_timestamp) {
  return max_vote_timestamp + 1;
}

}  // namespace tessera
