#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>
#include <stdexcept>

#include "storage/key_format.h"
#include "storage/older_version_finder.h"
#include "unit/storage/store_fixture.h"

namespace tessera {
namespace {

constexpr TableShard kTable{.relation_id = 16384, .shard_id = 0};
constexpr int kRowCount = 20'000;

class SpaceReclamation : public testing::Test {
 protected:
  // Writes every `step`th row. The values are incompressible.
  void write_rows(Timestamp timestamp, int step, bool is_deletion, TableShard table = kTable) {
    for (int index = 0; index < kRowCount; index += step) {
      std::string value(200, '\0');
      for (char& byte : value) byte = static_cast<char>(random_());
      fixture_.get_store().write_version(table, fmt::format("{:08}", index), timestamp,
                                         is_deletion ? std::nullopt : std::optional(value));
    }
    fixture_.flush_writes();
  }
  void load_rows() {
    write_rows(/*timestamp=*/10, /*step=*/1, /*is_deletion=*/false);
    get_store().compact_entries();
    loaded_size_ = get_size();
  }
  Timestamp reclaim_space(Timestamp horizon, ReclaimOptions options = {}) {
    get_store().raise_garbage_collection_horizon(horizon);
    return get_store().reclaim_space(std::move(options)).get();
  }
  KeyValueStore& get_store() { return fixture_.get_key_value_store(); }
  OlderVersionFinder create_finder() {
    return OlderVersionFinder(
        [this](const auto& options) { return get_store().open_cursor(options); });
  }
  double get_size() { return static_cast<double>(get_store().estimate_size("", kKeySpaceEnd)); }
  size_t count_rows(Timestamp snapshot) { return fixture_.scan_rows(kTable, {}, snapshot).size(); }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  StoreFixture fixture_{StoreKind::kRocksDb, /*seed=*/0, size_t{64} << 20};
  double loaded_size_ = 0;
};

TEST_F(SpaceReclamation, FreesDeletedRowsOnceNoSnapshotNeedsThem) {
  load_rows();
  write_rows(20, 1, /*is_deletion=*/true);
  EXPECT_EQ(reclaim_space(19), 20);
  EXPECT_EQ(count_rows(19), kRowCount);
  fixture_.restart_process();
  EXPECT_EQ(reclaim_space(20), kMaxTimestamp);
  EXPECT_LT(get_size(), loaded_size_ / 10);
  EXPECT_EQ(count_rows(20), 0);
}

TEST_F(SpaceReclamation, FreesOldVersionsInTheLastLevel) {
  load_rows();
  write_rows(20, 1, /*is_deletion=*/false);
  get_store().compact_entries();
  const RowList rows = fixture_.scan_rows(kTable, {}, 20);
  ASSERT_GT(get_size(), 1.8 * loaded_size_);
  reclaim_space(20);
  EXPECT_LT(get_size(), 1.1 * loaded_size_);
  EXPECT_EQ(fixture_.scan_rows(kTable, {}, 20), rows);
}

TEST_F(SpaceReclamation, FreesASmallDroppedTable) {
  load_rows();
  fixture_.get_store().drop_table(kTable);
  fixture_.flush_writes();
  reclaim_space(20);
  EXPECT_LT(get_size(), loaded_size_ / 10);
}

TEST_F(SpaceReclamation, RewritesLittleGarbageOnlyOnRequest) {
  load_rows();
  write_rows(20, /*step=*/10, /*is_deletion=*/true);
  reclaim_space(20);
  EXPECT_GE(get_size(), loaded_size_);
  const std::string prefix = make_table_prefix(kTable);
  reclaim_space(20, {.rewritten_ranges = {{prefix, get_prefix_end(prefix)}}});
  EXPECT_LT(get_size(), 0.91 * loaded_size_);
  EXPECT_EQ(count_rows(20), kRowCount * 9 / 10);
}

TEST_F(SpaceReclamation, RemovesTombstonesTogetherWithTheirRows) {
  load_rows();
  write_rows(20, /*step=*/2, /*is_deletion=*/true);
  get_store().raise_garbage_collection_horizon(20);
  get_store().compact_entries();
  int version_count = 0;
  const auto cursor = get_store().open_cursor({});
  for (cursor->seek_key(make_table_prefix(kTable)); cursor->is_valid(); cursor->move_next())
    ++version_count;
  EXPECT_EQ(version_count, kRowCount / 2);
  EXPECT_EQ(count_rows(20), kRowCount / 2);
}

// The rows exceed the base level, so the tombstones are first compacted without them.
TEST_F(SpaceReclamation, KeepsTombstonesAboveTheirRows) {
  constexpr ShardId kShardCount = 12;
  for (ShardId shard_id = 1; shard_id < kShardCount; ++shard_id)
    write_rows(10, /*step=*/1, /*is_deletion=*/false, {kTable.relation_id, shard_id});
  load_rows();
  write_rows(20, /*step=*/2, /*is_deletion=*/true);
  get_store().raise_garbage_collection_horizon(20);
  get_store().compact_entries();
  fixture_.restart_process();
  EXPECT_EQ(count_rows(20), kRowCount / 2);
}

// The distances select sequential scans, point lookups and the changes between them.
TEST_F(SpaceReclamation, FindsOlderVersionsAtAnyDistance) {
  write_rows(10, /*step=*/3, /*is_deletion=*/false);
  write_rows(20, /*step=*/1, /*is_deletion=*/true);
  std::string key;
  for (const int max_distance : {1, 5, 30, 500}) {
    OlderVersionFinder finder = create_finder();
    std::uniform_int_distribution distance(1, max_distance);
    for (int index = 0; index < kRowCount; index += distance(random_)) {
      assign_version_key(key, kTable, fmt::format("{:08}", index), 20);
      ASSERT_EQ(finder.can_have_older_version(key), index % 3 == 0) << index;
    }
  }
}

TEST_F(SpaceReclamation, StopsSamplingAfterTheLastOlderVersion) {
  constexpr TableShard kNextTable{.relation_id = kTable.relation_id + 1};
  write_rows(10, /*step=*/1, /*is_deletion=*/false);
  OlderVersionFinder finder = create_finder();
  const auto count_matches = [&](TableShard table) {
    int match_count = 0;
    std::string key;
    for (int index = 0; index < kRowCount; ++index) {
      assign_version_key(key, table, fmt::format("{:08}", index), 20);
      if (finder.can_have_older_version(key)) ++match_count;
    }
    return match_count;
  };
  EXPECT_EQ(count_matches(kTable), kRowCount);
  EXPECT_LT(count_matches(kNextTable), 64);
}

// Like RocksDB's cursor at an unreadable block, it throws and is then invalid.
class FailingCursor final : public KeyValueCursor {
 public:
  void seek_key(std::string_view /*key*/) override { move_next(); }
  void seek_backward(std::string_view /*key*/) override { move_next(); }
  void move_next() override { throw std::runtime_error("injected read error"); }
  [[nodiscard]] bool is_valid() const override { return false; }
  [[nodiscard]] bool is_incomplete() const override { return false; }
  [[nodiscard]] std::string_view get_key() const override { return {}; }
  [[nodiscard]] std::string_view get_value() const override { return {}; }
};

// A compaction continues after the error, and removes each tombstone for which the result is false.
TEST(OlderVersionFinder, DoesNotTreatAReadErrorAsTheEndOfTheStore) {
  OlderVersionFinder finder([](const CursorOptions&) { return std::make_unique<FailingCursor>(); });
  std::string key;
  for (int index = 0; index < 5; ++index) {
    assign_version_key(key, kTable, std::to_string(index), 20);
    EXPECT_THROW(finder.can_have_older_version(key), std::runtime_error) << index;
  }
}

TEST_F(SpaceReclamation, LeavesYoungFilesAlone) {
  load_rows();
  write_rows(20, 1, /*is_deletion=*/true);
  reclaim_space(20, {.min_file_age = 1h});
  EXPECT_GE(get_size(), loaded_size_);
}

TEST_F(SpaceReclamation, FlushesDeletionsOfAnIdleLoop) {
  load_rows();
  fixture_.get_store().write_version(kTable, "00000000", 20, std::nullopt);
  fixture_.get_simulator().run_for(1min);
  fixture_.restart_process();
  EXPECT_EQ(count_rows(20), kRowCount - 1);
}

}  // namespace
}  // namespace tessera
