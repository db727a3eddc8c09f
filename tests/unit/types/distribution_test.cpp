#include "types/distribution.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "types/value_io.h"

namespace tessera {
namespace {

using enum TypeId;

// A change to these hashes would make stored rows unreachable.
TEST(Distribution, KeepsItsHashes) {
  struct TestCase {
    std::vector<std::pair<TypeId, std::string>> equal_values;
    uint64_t expected_hash;
    ShardId expected_shard;
  };
  const TestCase test_cases[] = {
      {{{kInt2, "7"}, {kInt4, "7"}, {kInt8, "7"}, {kNumeric, "7.000"}}, 0x81671E58D6B596AF, 1035},
      {{{kInt4, "-7"}, {kNumeric, "-7.0000000000000000000000"}}, 0xCDEDDD5C08597FB4, 1647},
      {{{kInt8, "-9223372036854775808"}, {kNumeric, "-9223372036854775808.0"}},
       0x828F2476789A0E5F,
       1044},
      {{{kNumeric, "12.5"}, {kNumeric, "12.500"}}, 0xA31962A4849E729E, 1304},
      {{{kFloat4, "0"}, {kFloat8, "-0"}}, 0x5ED9351268211059, 758},
      {{{kText, "buyer"}, {kVarchar, "buyer"}, {kBpchar, "buyer  "}}, 0xB241E3BC7F096FFF, 1426},
      {{{kUuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}}, 0x55DF69482C6D3767, 686},
      {{{kDate, "2000-01-02"}, {kBool, "true"}}, 0x2FBC593564DB792E, 381},
      {{{kTimestamptz, "2000-01-01 01:00:01+01"}}, 0x2C27AC0713086960, 353},
      {{{kInterval, "1 day"}, {kInterval, "24 hours"}}, 0xB77082459B50A9FF, 1467},
  };
  for (const auto& [equal_values, expected_hash, expected_shard] : test_cases) {
    for (const auto& [type, text] : equal_values) {
      const Value value = parse_text_value(text, type, {});
      EXPECT_EQ(hash_value(value), expected_hash) << text;
      EXPECT_EQ(get_shard_for_value(value, 2048), expected_shard) << text;
    }
  }
}

TEST(Distribution, SpreadsSequentialKeysEvenly) {
  for (const int64_t stride : {1, 2048}) {
    std::vector<int> row_counts(100);
    for (int64_t index = 0; index < 100'000; ++index) {
      ++row_counts.at(get_shard_for_value(Value::from_integer(index * stride), 100));
    }
    EXPECT_GT(std::ranges::min(row_counts), 850);
    EXPECT_LT(std::ranges::max(row_counts), 1150);
  }
}

}  // namespace
}  // namespace tessera
