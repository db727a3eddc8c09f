#include "metadata/id_block_allocator.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>
#include <vector>

namespace tessera {
namespace {

TEST(IdBlockAllocator, RequestsTheNextBlockAtHalfUseAndNeverLeavesItsBlocks) {
  IdBlockAllocator allocator(2);
  EXPECT_TRUE(allocator.needs_block());
  EXPECT_THROW(allocator.allocate_id(), SqlError);

  allocator.add_block(5);
  EXPECT_EQ(allocator.allocate_id(), 20);
  EXPECT_FALSE(allocator.needs_block());
  EXPECT_EQ(allocator.allocate_id(), 21);
  ASSERT_TRUE(allocator.needs_block());

  allocator.add_block(9);
  for (const uint64_t expected : {22, 23, 36, 37, 38, 39}) {
    EXPECT_EQ(allocator.allocate_id(), expected);
  }
  EXPECT_THROW(allocator.allocate_id(), SqlError);
}

TEST(IdBlockAllocator, GivesUniqueIdsToConcurrentThreads) {
  constexpr size_t kThreadCount = 3;
  constexpr size_t kIdsPerThread = 5000;
  IdBlockAllocator allocator(8);
  std::vector<std::vector<uint64_t>> results(kThreadCount);
  std::atomic<size_t> finished_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (std::vector<uint64_t>& ids : results) {
    threads.emplace_back([&] {
      while (ids.size() < kIdsPerThread) {
        try {
          ids.push_back(allocator.allocate_id());
        } catch (const SqlError&) {
          std::this_thread::yield();
        }
      }
      ++finished_count;
    });
  }
  for (uint64_t block = 1; finished_count < kThreadCount; std::this_thread::yield()) {
    if (allocator.needs_block()) allocator.add_block(block++);
  }
  threads.clear();

  std::set<uint64_t> unique_ids;
  for (const std::vector<uint64_t>& ids : results) unique_ids.insert(ids.begin(), ids.end());
  EXPECT_EQ(unique_ids.size(), kThreadCount * kIdsPerThread);
}

}  // namespace
}  // namespace tessera
