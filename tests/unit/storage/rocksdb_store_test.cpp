#include "storage/rocksdb_store.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "common/corruption_error.h"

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

}  // namespace
}  // namespace tessera
