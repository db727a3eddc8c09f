#include <gtest/gtest.h>

#include "simulation/cluster/escrow_workload.h"

namespace tessera {
namespace {

TEST(EscrowFaults, EveryIncrementCountsOnceInEverySnapshot) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& random) {
        const int account_count = static_cast<int>(2 + random() % 6);
        return std::make_unique<EscrowWorkload>(cluster, account_count,
                                                /*has_large_rows=*/random() % 16 == 0);
      },
      /*default_seed_count=*/40, "acknowledged transfer",
      {"error 23514", "error 40P01", "restored and committed", "restored and aborted", "shard copy",
       "move for request: done"});
}

}  // namespace
}  // namespace tessera
