#include <fmt/core.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "common/corruption_error.h"
#include "storage/manifest_digest.h"
#include "storage/rocksdb_store.h"

namespace tessera {
namespace {

namespace fs = std::filesystem;

// A closed store with kBatchCount table files.
class DamagedFiles : public testing::Test {
 protected:
  static constexpr int kBatchCount = 3;
  static constexpr int kKeyCount = 300;
  static constexpr int kCorrupt = -1;

  void SetUp() override {
    std::string root = testing::TempDir() + "damaged_files_test.XXXXXX";
    ASSERT_NE(mkdtemp(root.data()), nullptr);
    root_ = root;
    const auto store = open_rocksdb_store(root_ / "intact", {});
    for (int index = 0; index < kKeyCount;) {
      const auto batch = store->create_batch(0);
      for (int count = 0; count < kKeyCount / kBatchCount; ++count) {
        batch->write_entry(fmt::format("key {:04}", index++), std::string(100, 'x'));
      }
      batch->commit_batch();
    }
  }
  void TearDown() override { fs::remove_all(root_); }

  [[nodiscard]] fs::path find_file(bool (*predicate)(const fs::path&)) const {
    const fs::directory_iterator entries(root_ / "intact");
    return std::find_if(begin(entries), end(entries), predicate)->path().filename();
  }

  [[nodiscard]] std::string read_file(const fs::path& name) const {
    return (std::ostringstream() << std::ifstream(root_ / "intact" / name).rdbuf()).str();
  }

  // Returns the number of keys, or kCorrupt, in a copy whose file `name` has `contents`.
  [[nodiscard]] int count_keys_with(const fs::path& name, const std::string& contents) const {
    const fs::path directory = root_ / "damaged";
    fs::remove_all(directory);
    fs::copy(root_ / "intact", directory);
    std::ofstream(directory / name) << contents;
    try {
      const auto store = open_rocksdb_store(directory, {});
      const auto cursor = store->open_cursor({});
      int key_count = 0;
      for (cursor->seek_key(""); cursor->is_valid(); cursor->move_next()) ++key_count;
      return key_count;
    } catch (const CorruptionError&) {
      return kCorrupt;
    }
  }

  [[nodiscard]] int count_keys_with_flipped_bits(const fs::path& name, size_t offset_from_end,
                                                 int mask) const {
    std::string contents = read_file(name);
    char& byte = contents[contents.size() - offset_from_end];
    byte = static_cast<char>(byte ^ mask);
    return count_keys_with(name, contents);
  }

  fs::path root_;
};

TEST_F(DamagedFiles, WrongVersionOrChecksumTypeInAFooterIsCorruption) {
  const fs::path name = find_file([](const fs::path& path) { return path.extension() == ".sst"; });
  EXPECT_EQ(count_keys_with_flipped_bits(name, 12, 0), kKeyCount);
  // Version 5 becomes 1, and XXH3 becomes no checksum.
  EXPECT_EQ(count_keys_with_flipped_bits(name, 12, 4), kCorrupt);
  EXPECT_EQ(count_keys_with_flipped_bits(name, 53, 4), kCorrupt);
}

TEST_F(DamagedFiles, ChangeOfASyncedManifestRecordIsCorruption) {
  const fs::path name = find_file(is_manifest_path);
  const std::string contents = read_file(name);
  for (size_t offset = 1; offset <= 150; ++offset) {
    ASSERT_EQ(count_keys_with_flipped_bits(name, offset, 0x40), kCorrupt) << offset;
  }
  EXPECT_EQ(count_keys_with(name, contents.substr(0, contents.size() - 1)), kCorrupt);
}

TEST_F(DamagedFiles, TornManifestRecordIsDropped) {
  const fs::path name = find_file(is_manifest_path);
  // A checksum, the length 4, the type of a whole record, and a payload that was not written.
  const std::string record("abcd\4\0\1\0\0\0\0", 11);
  EXPECT_EQ(count_keys_with(name, read_file(name) + record), kKeyCount);
}

TEST_F(DamagedFiles, TornDigestIsIgnored) {
  const fs::path name = get_digest_path(find_file(is_manifest_path));
  EXPECT_EQ(count_keys_with(name, ""), kKeyCount);
  EXPECT_EQ(count_keys_with_flipped_bits(name, 16, 0x40), kKeyCount);
}

TEST_F(DamagedFiles, MissingManifestIsCorruption) {
  EXPECT_EQ(count_keys_with("CURRENT", "MANIFEST-900000\n"), kCorrupt);
}

}  // namespace
}  // namespace tessera
