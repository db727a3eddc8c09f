#include "controller/stored_state.h"

#include <gtest/gtest.h>

#include <random>

namespace tessera {
namespace {

TEST(StoredState, ChangesOfAnySizeFitTheWriteLimitAndAreAtomic) {
  std::mt19937 random(1);
  MetadataRecords store;
  MetadataRecords expected_records;
  StoredState state("a/");
  size_t staged_change_count = 0;
  for (int change_index = 0; change_index < 60; ++change_index) {
    MetadataRecords records = expected_records;
    for (size_t count = random() % 12; count > 0; --count) {
      records["a/" + std::to_string(random() % 12)].assign(400'000,
                                                           static_cast<char>(change_index));
    }
    const std::vector<MetadataRecords> writes = state.plan_writes(records);
    staged_change_count += writes.size() > 1 ? 1 : 0;
    const bool is_interrupted = random() % 3 == 0;
    const size_t write_count = is_interrupted ? random() % writes.size() : writes.size();
    for (size_t index = 0; index < write_count; ++index) {
      ASSERT_TRUE(StoredState("a/").load_records(store) == expected_records);
      size_t write_size = 0;
      for (const auto& [key, value] : writes[index]) {
        store[key] = value;
        write_size += key.size() + value.size();
      }
      ASSERT_LE(write_size, kMaxMetadataWriteSize);
    }
    if (is_interrupted) {
      state.load_records(store);
    } else {
      expected_records = records;
    }
    ASSERT_TRUE(StoredState("a/").load_records(store) == expected_records);
  }
  EXPECT_GT(staged_change_count, 10);
}

}  // namespace
}  // namespace tessera
