#include "storage/cache_page.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tessera {
namespace {

// Values grow, shrink and become tombstones, so records move and compactions drop keys.
TEST(CachePageTest, HashIndexAgreesWithModel) {
  constexpr int kKeyCount = 200;
  std::mt19937 random(1);
  CachePage page({}, "", "");
  std::map<std::string, std::optional<std::string>> model;
  for (Timestamp timestamp = 1; timestamp <= 3000; ++timestamp) {
    const std::string key = "a prefix longer than the head " + std::to_string(random() % kKeyCount);
    std::optional<std::string>& value = model[key];
    value.emplace(random() % 4 * 50, static_cast<char>(timestamp));
    if (random() % 4 == 0) value.reset();
    page.write_row({key, timestamp, value}, /*horizon=*/timestamp - 1);
    page.write_row({key, timestamp - 1, "older version"}, /*horizon=*/timestamp - 1);
    for (const auto& [model_key, expected_value] : model) {
      const std::optional<CachedRow> row = page.find_row(model_key);
      ASSERT_EQ(row.value_or(CachedRow{}).value, expected_value) << "timestamp " << timestamp;
      if (row) ASSERT_EQ(page.get_row(page.find_lower_bound(model_key)).value, expected_value);
    }
  }
  EXPECT_LE(page.get_row_count(), kKeyCount);
}

}  // namespace
}  // namespace tessera
