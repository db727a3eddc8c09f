#include "storage/rocksdb_store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "common/corruption_error.h"
#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr int kKeyCount = 1000;

std::string make_key(int index) { return fmt::format("key {:04}", index); }

void write_keys(KeyValueStore& store, std::string_view value) {
  const auto batch = store.create_batch(0);
  for (int index = 0; index < kKeyCount; ++index) batch->write_entry(make_key(index), value);
  batch->commit_batch();
}

std::set<std::filesystem::path> list_files(const std::string& directory) {
  return {std::filesystem::directory_iterator(directory), {}};
}

void evict_from_page_cache(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  ASSERT_EQ(posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED), 0);
  close(descriptor);
}

// Writes all keys above a range deletion of their older values. Returns the files of the new ones.
std::set<std::filesystem::path> replace_keys(KeyValueStore& store, const std::string& directory) {
  write_keys(store, "deleted");
  const auto deletion = store.create_batch(0);
  deletion->delete_range(make_key(0), make_key(kKeyCount));
  deletion->commit_batch();
  const auto old_paths = list_files(directory);
  write_keys(store, "current");
  auto paths = list_files(directory);
  std::erase_if(paths, [&](const auto& path) { return old_paths.contains(path); });
  return paths;
}

TEST(RocksDbStore, HasMoreTableFilesThanDescriptors) {
  constexpr int kDescriptorLimit = 128;
  constexpr int kFileCount = 80;
  std::string directory = testing::TempDir() + "rocksdb_store_test.XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const absl::Cleanup restore_limit = [limit] { setrlimit(RLIMIT_NOFILE, &limit); };
  limit.rlim_cur = kDescriptorLimit;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  for (const bool is_reopened : {false, true}) {
    const auto store = open_rocksdb_store(directory, {});
    // Files that overlap no others are moved between the levels, and never merged.
    for (int index = 0; index < kFileCount && !is_reopened; ++index) {
      const auto batch = store->create_batch(0);
      batch->write_entry(make_key(index), "value");
      batch->commit_batch();
    }
    for (int index = 0; index < kFileCount; ++index) {
      auto cursor = store->open_cursor({.may_block = false});
      cursor->seek_key(make_key(index));
      if (cursor->is_incomplete()) {
        cursor = store->open_cursor({.may_block = true});
        cursor->seek_key(make_key(index));
      }
      ASSERT_TRUE(cursor->is_valid());
      EXPECT_EQ(cursor->get_key(), make_key(index));
    }
  }
  std::filesystem::remove_all(directory);
}

// RocksDB before 8.5.2 forgets a failed read of one file when a range tombstone makes it seek again
// in an older one. This is a shard that has left a worker and come back.
TEST(RocksDbStore, NeverOmitsEntriesThatAreNotInThePageCache) {
  std::string directory = testing::TempDir() + "rocksdb_store_test.XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  {
    const auto store = open_rocksdb_store(directory, {});
    for (const auto& path : replace_keys(*store, directory)) evict_from_page_cache(path);

    const auto cursor = store->open_cursor({.may_block = false});
    cursor->seek_key("");
    EXPECT_TRUE(cursor->is_incomplete() ||
                (cursor->is_valid() && cursor->get_value() == "current"));
  }
  std::filesystem::remove_all(directory);
}

TEST(RocksDbStore, RefusedReadsFinishWithoutABlockingCursor) {
  std::string directory = testing::TempDir() + "rocksdb_store_test.XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  {
    using enum KeyValueCursor::ReadProgress;
    const auto store = open_rocksdb_store(directory, {});
    write_keys(*store, "current");
    for (const auto& path : list_files(directory)) {
      if (path.extension() == ".sst") evict_from_page_cache(path);
    }
    const auto seek_last_key = [&](bool may_block) {
      auto cursor = store->open_cursor({.may_block = may_block});
      cursor->seek_key(make_key(kKeyCount - 1));
      return cursor;
    };
    auto cursor = seek_last_key(/*may_block=*/false);
    // One round each for the index and the data block, and one for a block in two pages.
    for (int count = 0; count < 3 && cursor->is_incomplete(); ++count) {
      while (cursor->poll_reads() == kRunning) std::this_thread::yield();
      // Some file systems, such as tmpfs, refuse every non-blocking read.
      cursor = seek_last_key(/*may_block=*/cursor->poll_reads() == kNotStarted);
    }
    ASSERT_TRUE(cursor->is_valid());
    EXPECT_EQ(cursor->get_value(), "current");
  }
  std::filesystem::remove_all(directory);
}

// Each of 4 shards gets `row_count` incompressible rows of 1 KB. Returns the number of table files.
size_t count_compacted_files(int row_count) {
  std::string directory = testing::TempDir() + "rocksdb_store_test.XXXXXX";
  EXPECT_NE(mkdtemp(directory.data()), nullptr);
  {
    const auto store = open_rocksdb_store(directory, {});
    std::mt19937 random(row_count);
    const auto batch = store->create_batch(0);
    std::string key;
    std::string value(1000, '\0');
    for (ShardId shard_id = 0; shard_id < 4; ++shard_id) {
      for (int index = 0; index < row_count; ++index) {
        assign_version_key(key, {.relation_id = 1, .shard_id = shard_id}, make_key(index), 1);
        for (char& byte : value) byte = static_cast<char>(random());
        batch->write_entry(key, value);
      }
    }
    batch->commit_batch();
    store->compact_entries();
  }
  const size_t file_count = std::ranges::count(
      list_files(directory), ".sst", [](const auto& path) { return path.extension().string(); });
  std::filesystem::remove_all(directory);
  return file_count;
}

TEST(RocksDbStore, OnlyLargeShardsGetFilesOfTheirOwn) {
  EXPECT_EQ(count_compacted_files(500), 1);
  EXPECT_EQ(count_compacted_files(1500), 4);
}

TEST(RocksDbStore, NeverOmitsEntriesOfACorruptBlock) {
  std::string directory = testing::TempDir() + "rocksdb_store_test.XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  {
    const auto store = open_rocksdb_store(directory, {});
    for (const auto& path : replace_keys(*store, directory)) {
      const auto file_size = static_cast<int64_t>(std::filesystem::file_size(path));
      std::fstream(path).seekp(0) << std::string(file_size / 2, 'x');
    }
    EXPECT_THROW(store->open_cursor({})->seek_key(""), CorruptionError);
    const auto cursor = store->open_cursor({.may_block = false});
    cursor->seek_key("");
    EXPECT_TRUE(cursor->is_incomplete());
  }
  std::filesystem::remove_all(directory);
}

// A compaction that skipped the block would drop its entries, and write valid checksums.
TEST(RocksDbStore, CompactionReportsACorruptBlock) {
  std::string directory = testing::TempDir() + "rocksdb_store_test.XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  {
    std::atomic<bool> is_reported = false;
    const auto store = open_rocksdb_store(
        directory, {.corruption_handler = [&](std::string_view) { is_reported = true; }});
    for (const auto& path : replace_keys(*store, directory)) std::fstream(path).seekp(16) << "xxxx";
    EXPECT_THROW(store->compact_entries(), CorruptionError);
    EXPECT_TRUE(is_reported);
    EXPECT_THROW(store->open_cursor({})->seek_key(""), CorruptionError);
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace tessera
