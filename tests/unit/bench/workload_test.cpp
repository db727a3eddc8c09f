#include "cli/bench/workload.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cmath>
#include <span>

#include "cli/bench/statistics.h"
#include "cli/bench/workload_files.h"

namespace tessera::bench {
namespace {

using testing::HasSubstr;

TEST(Workload, WeightsMatchRunScript) {
  std::string weights;
  for (const TransactionTraits& traits :
       std::span(kTransactionTraits).first(kMarketplaceTypeCount)) {
    weights += fmt::format("{}{}@{}", weights.empty() ? "(" : " ", traits.name, traits.weight);
  }
  EXPECT_THAT(std::string(get_workload_file("run")), HasSubstr(weights + ")"));
}

TEST(Workload, SubstitutesVariablesButNotCasts) {
  const std::vector<Statement> load = read_statements("load.sql");
  ASSERT_EQ(load.size(), 3);
  EXPECT_THAT(load[2].format_text(make_variables({7, 8, 9})),
              testing::EndsWith("generate_series(0, 5::bigint * 7 - 1) AS id;"));
  const std::vector<Statement> checkout = read_scripts()[kCheckout];
  ASSERT_EQ(checkout.size(), 5);
  EXPECT_TRUE(checkout[1].sets_variables);
  EXPECT_THAT(checkout[1].parameterized_text,
              HasSubstr("sold + $2 WHERE listing_id = $3 RETURNING"));
  EXPECT_THAT(checkout[1].variables, testing::ElementsAre(kQuantity, kQuantity, kListingId));
}

TEST(Workload, DrawsTypesByWeightAndListingsByZipfLaw) {
  constexpr int kSampleCount = 1'000'000;
  constexpr int64_t kListingCount = 1'000'000;
  TransactionGenerator generator({.size = {10, kListingCount, 1}}, /*seed=*/1);
  std::array<double, kMarketplaceTypeCount> type_counts{};
  std::map<int64_t, double> listing_counts;
  for (int index = 0; index < kSampleCount; ++index) {
    const Transaction transaction = generator.generate_transaction();
    const TransactionType type = transaction.type;
    const Variables& variables = transaction.variables;
    ++type_counts[type];
    if (type == kCheckout) ++listing_counts[variables[kListingId]];
    if (type == kTransfer) ASSERT_EQ(variables[kSourceId], 1);
  }
  for (size_t type = 0; type < kMarketplaceTypeCount; ++type) {
    EXPECT_NEAR(100 * type_counts[type] / kSampleCount, kTransactionTraits[type].weight, 0.2);
  }
  EXPECT_EQ(listing_counts.begin()->first, 1);
  EXPECT_LE(listing_counts.rbegin()->first, kListingCount);
  double weight_sum = 0;
  for (int64_t rank = 1; rank <= kListingCount; ++rank) weight_sum += std::pow(rank, -1.001);
  for (const int64_t rank : {1, 2, 10}) {
    const double expected = type_counts[kCheckout] * std::pow(rank, -1.001) / weight_sum;
    EXPECT_NEAR(listing_counts[rank], expected, 4 * std::sqrt(expected)) << "rank " << rank;
  }
}

TEST(LatencyHistogram, QuantilesAreAtMostOnePercentHigh) {
  EXPECT_TRUE(rc::check([] {
    auto samples = *rc::gen::nonEmpty<std::vector<uint32_t>>();
    std::array<LatencyHistogram, 2> histograms;
    for (const uint32_t sample : samples) {
      histograms[sample % 2].record_latency(std::chrono::microseconds(sample));
    }
    histograms[0].merge_histogram(histograms[1]);
    std::ranges::sort(samples);
    for (const double fraction : {0.5, 0.99, 1.0}) {
      const auto rank =
          static_cast<size_t>(std::ceil(fraction * static_cast<double>(samples.size())));
      const double expected = samples[rank - 1] / 1000.0;
      RC_ASSERT(histograms[0].get_quantile(fraction) >= expected);
      RC_ASSERT(histograms[0].get_quantile(fraction) <= expected * (fraction == 1 ? 1 : 1.01));
    }
  }));
}

}  // namespace
}  // namespace tessera::bench
