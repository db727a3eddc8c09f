#include <fmt/core.h>
#include <gtest/gtest.h>

#include <chrono>
#include <random>
#include <thread>

#include "common/metrics.h"
#include "storage/key_format.h"
#include "unit/storage/store_fixture.h"

namespace tessera {
namespace {

constexpr TableShard kTable{16384, 7};
constexpr TableShard kNeighborTable{16384, 8};
constexpr size_t kBudget = size_t{64} << 20;

// The values are incompressible, and take 10 kB each.
void write_rows(StoreFixture& fixture, TableShard table, size_t row_count, Timestamp timestamp) {
  std::mt19937_64 random(timestamp);
  std::vector<uint64_t> words(1250);
  for (size_t index = 0; index < row_count; ++index) {
    std::ranges::generate(words, std::ref(random));
    fixture.get_store().write_version(
        table, fmt::format("{:08}", index), timestamp,
        std::string_view(reinterpret_cast<const char*>(words.data()), 8 * words.size()));
  }
}

// Returns false if the directory still has `byte_count` bytes or more after a minute.
bool wait_until_smaller(const std::string& directory, uintmax_t byte_count) {
  for (int count = 0; count < 6000; ++count) {
    uintmax_t size = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      std::error_code error;
      const uintmax_t file_size = entry.file_size(error);
      if (!error) size += file_size;
    }
    if (size < byte_count) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

class ShardCopyTest : public testing::TestWithParam<StoreKind> {};

TEST_P(ShardCopyTest, LargeImportIsCompleteAndDurable) {
  StoreFixture source(GetParam(), 1, kBudget);
  StoreFixture target(GetParam(), 2, kBudget);
  write_rows(source, kTable, 1000, 1);
  write_rows(source, kTable, 500, 2);
  write_rows(target, kTable, 1200, 3);
  target.run_task(target.get_store().clear_shard(kTable.shard_id));
  for (const std::string& chunk : source.read_chunks(*source.get_store().export_shard(7))) {
    target.run_task(target.get_store().import_shard_chunk(7, chunk));
  }
  target.flush_writes();
  target.restart_process();
  for (const Timestamp snapshot : {1, 3}) {
    EXPECT_TRUE(target.scan_rows(kTable, {}, snapshot) == source.scan_rows(kTable, {}, snapshot));
  }
  const auto sizes = target.run_task(target.get_store().estimate_shard_sizes({7, 8}, {}));
  EXPECT_GE(sizes[0], 15000000);
  EXPECT_LT(sizes[1], 100000);
}

TEST_P(ShardCopyTest, SnapshotOutlivesTheDeletionOfItsShard) {
  StoreFixture fixture(GetParam(), 1, size_t{1} << 20);
  write_rows(fixture, kTable, 300, 1);
  fixture.flush_writes();
  write_rows(fixture, kTable, 10, 2);
  const RowList expected = fixture.scan_rows(kTable, {}, 2);
  MvccStore& store = fixture.get_store();
  const std::shared_ptr<ShardSnapshot> snapshot = store.create_shard_snapshot(7);
  fixture.run_task(store.clear_shard(7));
  fixture.flush_writes();
  fixture.get_key_value_store().compact_entries();
  ASSERT_TRUE(fixture.scan_rows(kTable, {}, 2).empty());

  RowBuffer rows;
  for (std::optional<std::string> start = ""; start;) {
    const KeyRange range{.start = *start};
    start = fixture.run_task(store.scan_shard_snapshot(*snapshot, kTable, range, 2, 100, rows));
  }
  ASSERT_EQ(rows.get_row_count(), expected.size());
  for (size_t index = 0; index < expected.size(); ++index) {
    EXPECT_TRUE(rows.get_value(index) == expected[index].second) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Stores, ShardCopyTest,
                         testing::Values(StoreKind::kSimulated, StoreKind::kRocksDb));

TEST(RocksDbIngestion, PutsOnlyRunsOfNewKeysBelowLevel0) {
  StoreFixture fixture(StoreKind::kRocksDb, 1, kBudget);
  const auto flush_rows = [&](TableShard table, Timestamp timestamp) {
    const prometheus::Gauge& gauge =
        get_gauge("store_level0_files", "Table files in RocksDB's level 0.");
    const double file_count = gauge.Value();
    write_rows(fixture, table, 500, timestamp);
    fixture.flush_writes();
    return gauge.Value() - file_count;
  };
  EXPECT_EQ(flush_rows(kTable, 1), 0);
  // This file has only the engine record.
  EXPECT_EQ(flush_rows(kNeighborTable, 2), 1);
  EXPECT_EQ(std::ranges::count(std::filesystem::directory_iterator(fixture.get_directory()), ".sst",
                               [](const auto& entry) { return entry.path().extension().string(); }),
            4);
  EXPECT_EQ(flush_rows(kTable, 3), 1);
  fixture.restart_process();
  EXPECT_EQ(fixture.scan_rows(kTable, {}, 1).size(), 500);
  EXPECT_EQ(fixture.scan_rows(kNeighborTable, {}, 3).size(), 500);
}

TEST(RocksDbSpace, IsReclaimedAfterClearingAShardOrDroppingATable) {
  for (const bool is_drop : {false, true}) {
    StoreFixture fixture(StoreKind::kRocksDb, 1, kBudget);
    write_rows(fixture, kTable, 8000, 1);
    write_rows(fixture, kNeighborTable, 100, 1);
    fixture.flush_writes();
    fixture.get_key_value_store().compact_entries();
    if (is_drop) {
      fixture.get_store().drop_table(kTable);
    } else {
      fixture.run_task(fixture.get_store().clear_shard(kTable.shard_id));
    }
    fixture.flush_writes();
    EXPECT_TRUE(wait_until_smaller(fixture.get_directory(), 5000000)) << "is_drop=" << is_drop;
    EXPECT_EQ(fixture.scan_rows(kNeighborTable, {}, 1).size(), 100);
  }
}

}  // namespace
}  // namespace tessera
