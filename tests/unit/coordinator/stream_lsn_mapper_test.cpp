#include "coordinator/logical/stream_lsn_mapper.h"

#include <gtest/gtest.h>

namespace tessera {
namespace {

constexpr Timestamp kLegacyLimit = 1000;
constexpr Timestamp kMaxPosition = 2000;

TEST(StreamLsnMapper, KeepsLegacyLsnsBelowTheLimit) {
  const StreamLsnMapper mapper(kLegacyLimit, 1);
  EXPECT_EQ(mapper.get_final_lsn(kLegacyLimit - 1), kLegacyLimit - 1);
  EXPECT_EQ(mapper.get_end_lsn(kLegacyLimit - 1), kLegacyLimit);
  EXPECT_EQ(mapper.get_final_lsn(kLegacyLimit), get_commit_lsn(kLegacyLimit));
}

TEST(StreamLsnMapper, EndLsnPlusOneConfirmsNoCommitOfTheNextNanosecond) {
  for (Timestamp timestamp = kLegacyLimit - 3; timestamp < kLegacyLimit + 2; ++timestamp) {
    StreamLsnMapper mapper(kLegacyLimit, 1);
    mapper.register_commit(timestamp);
    mapper.register_commit(timestamp + 1);
    for (const Lsn increment : {0, 1, 1}) {
      const Lsn lsn =
          mapper.resolve_confirmation(mapper.get_end_lsn(timestamp) + increment, kMaxPosition);
      EXPECT_EQ(convert_lsn_to_position(lsn), timestamp + 1);
    }
  }
}

TEST(StreamLsnMapper, LimitsAConfirmationToTheMaxPosition) {
  StreamLsnMapper mapper(kLegacyLimit, 1);
  EXPECT_EQ(mapper.resolve_confirmation(get_commit_lsn(kMaxPosition), 500), 500);
}

}  // namespace
}  // namespace tessera
