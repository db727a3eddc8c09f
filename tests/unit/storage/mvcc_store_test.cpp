#include "storage/mvcc_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <fstream>

#include "common/sql_error.h"
#include "storage/key_format.h"
#include "storage/range_scan.h"
#include "storage/storage.pb.h"
#include "storage/transaction_memory.h"
#include "storage/write_buffer.h"
#include "storage/write_failure_file_system.h"
#include "unit/storage/store_fixture.h"

namespace tessera {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr TableShard kTable{16384, 7};
constexpr size_t kLargeBudget = size_t{64} << 20;

std::string make_row_key(size_t index) { return fmt::format("{:08}", index); }

size_t count_stored_versions(KeyValueStore& store) {
  const std::unique_ptr<KeyValueCursor> cursor = store.open_cursor({});
  size_t version_count = 0;
  for (cursor->seek_key(""); cursor->is_valid(); cursor->move_next()) {
    version_count += is_version_key(cursor->get_key()) ? 1 : 0;
  }
  return version_count;
}

std::vector<std::string> list_table_files(const std::string& directory) {
  std::vector<std::string> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == ".sst") paths.push_back(entry.path());
  }
  return paths;
}

class MvccStoreTest : public testing::TestWithParam<StoreKind> {
 protected:
  StoreFixture fixture_{GetParam(), /*seed=*/1, kLargeBudget};
};

TEST_P(MvccStoreTest, CollectsShadowedVersionsTombstonesAndDroppedTables) {
  MvccStore& store = fixture_.get_store();
  store.write_version(kTable, "a", 1, "old");
  store.write_version(kTable, "b", 1, "deleted");
  store.write_version({16385, 7}, "c", 1, "dropped");
  fixture_.flush_writes();
  store.write_version(kTable, "a", 2, "visible");
  store.write_version(kTable, "b", 2, std::nullopt);
  store.write_version(kTable, "a", 4, "new");
  store.drop_table({16385, 7});
  store.raise_garbage_collection_horizon(3);
  fixture_.flush_writes();
  // The tombstone goes in the compaction after the one that removes the version below it.
  fixture_.get_key_value_store().compact_entries();
  fixture_.get_key_value_store().compact_entries();

  EXPECT_EQ(count_stored_versions(fixture_.get_key_value_store()), 2);
  EXPECT_EQ(fixture_.scan_rows(kTable, {}, 3), (RowList{{"a", "visible"}}));
}

TEST_P(MvccStoreTest, ReadsAVersionThatPrecedesThePurgeOfAnOlderOne) {
  MvccStore& store = fixture_.get_store();
  const VersionHeader header{.kind = VersionKind::kInsertion, .pending_tag = {.writer_id = 9}};
  store.set_pending_writers(kTable.shard_id, {{9, {}}});
  store.write_pending_version(kTable, "a", 1, "aborted", header);
  store.write_pending_version(kTable, "b", 1, "aborted", header);
  store.write_version(kTable, "a", 5, "committed");
  fixture_.flush_writes();
  for (const char* key : {"a", "b"}) store.write_pending_version(kTable, key, 2, {}, header);
  store.set_pending_writers(kTable.shard_id, {});

  EXPECT_EQ(fixture_.run_task(store.read_stored_version(kTable, "a", 6)).commit_timestamp, 5);
  EXPECT_EQ(fixture_.scan_rows(kTable, {}, 6), (RowList{{"a", "committed"}}));
}

TEST_P(MvccStoreTest, KeepsHeadersInACopyAndCollectsMovedKeys) {
  const VersionHeader departure{.successor_key = "b"};
  const VersionHeader arrival{
      .kind = VersionKind::kReplacement, .successor_key = kRelocatedKey, .predecessor_key = "a"};
  MvccStore& store = fixture_.get_store();
  store.write_version(kTable, "a", 1, "old", {.has_update_lock = true});
  store.write_version(kTable, "a", 2, std::nullopt, departure);
  store.write_version(kTable, "b", 2, "new", arrival);
  // An ordinary update raises no bound, so a waiter for a hot row reads no headers.
  store.write_version(kTable, "b", 3, "newer");
  EXPECT_EQ(store.get_header_bounds(kTable, "a").update_lock_timestamp, 1);
  EXPECT_EQ(store.get_header_bounds(kTable, "b").row_end_timestamp, 2);

  StoreFixture target(GetParam(), 2, kLargeBudget);
  for (const std::string& chunk : fixture_.read_chunks(*store.export_shard(7)))
    target.run_task(target.get_store().import_shard_chunk(7, chunk));
  target.flush_writes();
  target.restart_process();
  for (const auto& [key, header] : {std::pair("a", departure), std::pair("b", arrival)}) {
    const StoredVersion version =
        target.run_task(target.get_store().read_stored_version(kTable, key, 2));
    EXPECT_TRUE(decode_version(version.stored_value).header == header) << key;
  }
  EXPECT_EQ(target.scan_rows(kTable, {}, 2), (RowList{{"b", "new"}}));

  target.get_store().raise_garbage_collection_horizon(3);
  target.flush_writes();
  target.get_key_value_store().compact_entries();
  target.get_key_value_store().compact_entries();
  EXPECT_EQ(count_stored_versions(target.get_key_value_store()), 1);
}

TEST(VersionHeader, DefaultHasTheEncodingOfFormatOne) {
  EXPECT_EQ(encode_version_header({}, /*is_tombstone=*/true), "");
  EXPECT_EQ(encode_version_header({}, /*is_tombstone=*/false), "\x01");
}

TEST_P(MvccStoreTest, RejectsSnapshotBelowHorizonAfterRestartAndCopy) {
  fixture_.get_store().raise_garbage_collection_horizon(10);
  fixture_.flush_writes();
  fixture_.restart_process();
  StoreFixture target(GetParam(), 2, kLargeBudget);
  for (const std::string& chunk : fixture_.read_chunks(*fixture_.get_store().export_shard(7))) {
    target.run_task(target.get_store().import_shard_chunk(7, chunk));
  }
  const auto is_snapshot_too_old =
      testing::Throws<SqlError>(testing::Field(&SqlError::sqlstate, SqlState::kSnapshotTooOld));
  for (StoreFixture* fixture : {&fixture_, &target}) {
    EXPECT_THAT([&] { fixture->read_row(kTable, "a", 9); }, is_snapshot_too_old);
    EXPECT_THAT([&] { fixture->scan_rows(kTable, {}, 9); }, is_snapshot_too_old);
    EXPECT_EQ(fixture->read_row(kTable, "a", 10).commit_timestamp, 0);
  }
}

TEST_P(MvccStoreTest, CrashKeepsPrefixThatIncludesFlushedWrites) {
  StoreFixture fixture(GetParam(), 1, 8192);
  RowList expected;
  for (size_t index = 0; index < 1000; ++index) {
    expected.emplace_back(make_row_key(index), "value");
    fixture.get_store().write_version(kTable, make_row_key(index), 1, "value");
    if (index == 99) fixture.flush_writes();
  }
  EXPECT_TRUE(fixture.get_store().is_overloaded());
  fixture.get_simulator().run_for(3ms);
  fixture.restart_process();
  const RowList rows = fixture.scan_rows(kTable, {}, 1);
  ASSERT_THAT(rows.size(), testing::AllOf(testing::Gt(100), testing::Lt(1000)));
  expected.resize(rows.size());
  EXPECT_EQ(rows, expected);
}

TEST_P(MvccStoreTest, LoopsReadTheirShardsAmongBatchesOfOtherLoops) {
  for (size_t index = 0; index < 12; ++index) {
    fixture_.switch_loop();
    const TableShard table{16384, static_cast<ShardId>(index % 2)};
    fixture_.get_store().write_version(table, make_row_key(index), 1, "value");
    fixture_.flush_writes();
    EXPECT_EQ(fixture_.scan_rows(table, {}, 1).size(), 1 + index / 2);
    EXPECT_EQ(fixture_.read_row(table, make_row_key(index % 2), 1).value, "value");
  }
  fixture_.restart_process();
  EXPECT_EQ(fixture_.scan_rows({16384, 0}, {}, 1).size(), 6);
  EXPECT_EQ(fixture_.scan_rows({16384, 1}, {}, 1).size(), 6);
}

TEST_P(MvccStoreTest, ScansManyRowsAcrossRunsOfTombstones) {
  RowList expected;
  for (size_t index = 0; index < 30000; ++index) {
    fixture_.get_store().write_version(kTable, make_row_key(index), 1, std::string(100, 'v'));
  }
  fixture_.flush_writes();
  for (size_t index = 0; index < 30000; ++index) {
    if (index == 15000) fixture_.flush_writes();
    if (index % 10000 < 3000) {
      expected.emplace_back(make_row_key(index), std::string(100, 'v'));
    } else {
      fixture_.get_store().write_version(kTable, make_row_key(index), 2, std::nullopt);
    }
  }
  EXPECT_EQ(fixture_.scan_rows(kTable, {}, 2), expected);
  EXPECT_EQ(fixture_.scan_rows(kTable, {}, 2, /*max_row_count=*/100), expected);
  RowBuffer rows;
  const KeyRange range;
  EXPECT_TRUE(fixture_.run_task(fixture_.get_store().scan_rows(kTable, range, 1, SIZE_MAX, rows)));
  EXPECT_LT(rows.get_byte_count(), 300 << 10);
}

// The importer receives the versions of a row newest first, and compacts between the chunks.
TEST_P(MvccStoreTest, ImportsRowThatSpansChunks) {
  for (const bool is_deleted : {false, true}) {
    StoreFixture source(GetParam(), 2, kLargeBudget);
    StoreFixture target(GetParam(), 3, kLargeBudget);
    for (Timestamp timestamp = 1; timestamp <= 50; ++timestamp) {
      source.get_store().write_version(kTable, "a", timestamp, std::string(100000, 'v'));
    }
    const auto last_value = is_deleted ? std::nullopt : std::optional<std::string>("last");
    source.get_store().write_version(kTable, "a", 51, last_value);
    const std::vector<std::string> chunks = source.read_chunks(*source.get_store().export_shard(7));
    ASSERT_GT(chunks.size(), 1);
    target.get_store().raise_garbage_collection_horizon(60);
    for (const std::string& chunk : chunks) {
      target.flush_writes();
      target.get_key_value_store().compact_entries();
      target.get_key_value_store().compact_entries();
      target.run_task(target.get_store().import_shard_chunk(7, chunk));
    }
    EXPECT_TRUE(target.read_row(kTable, "a", 60).value == last_value) << is_deleted;
  }
}

TEST_P(MvccStoreTest, RejectsOtherFormatVersionsAndMalformedChunks) {
  const auto import_chunk = [&](const std::string& chunk) {
    fixture_.run_task(fixture_.get_store().import_shard_chunk(7, chunk));
  };
  EXPECT_THAT([&] { import_chunk("\xff"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("malformed")));
  proto::ShardChunk chunk;
  chunk.set_format_version(99);
  const auto names_version = ThrowsMessage<std::runtime_error>(HasSubstr("format version 99"));
  EXPECT_THAT([&] { import_chunk(chunk.SerializeAsString()); }, names_version);

  proto::StorageEngineRecord record;
  record.set_format_version(99);
  auto batch = fixture_.get_key_value_store().create_batch(/*writer_id=*/0);
  batch->write_entry(make_engine_record_key(0), record.SerializeAsString());
  batch->commit_batch();
  batch.reset();
  EXPECT_THAT([&] { fixture_.restart_process(); }, names_version);
}

INSTANTIATE_TEST_SUITE_P(Stores, MvccStoreTest,
                         testing::Values(StoreKind::kSimulated, StoreKind::kRocksDb));

class CountingCursor final : public KeyValueCursor {
 public:
  explicit CountingCursor(const WriteBuffer& buffer) : cursor_(buffer) {}
  void seek_key(std::string_view key) override {
    ++move_count;
    cursor_.seek_key(key);
  }
  void seek_backward(std::string_view key) override { cursor_.seek_backward(key); }
  void move_next() override {
    ++move_count;
    cursor_.move_next();
  }
  [[nodiscard]] bool is_valid() const override { return cursor_.is_valid(); }
  [[nodiscard]] bool is_incomplete() const override { return false; }
  [[nodiscard]] std::string_view get_key() const override { return cursor_.get_key(); }
  [[nodiscard]] std::string_view get_value() const override { return cursor_.get_value(); }

  size_t move_count = 0;

 private:
  WriteBuffer::Cursor cursor_;
};

TEST(RangeScan, SkipsVersionsOfHotRowInConstantMoves) {
  WriteBuffer buffer;
  std::string key;
  for (Timestamp timestamp = 1; timestamp <= 50000; ++timestamp) {
    assign_version_key(key, kTable, "a", timestamp);
    buffer.write_entry(key, std::to_string(timestamp));
  }
  assign_version_key(key, kTable, "b", 1);
  buffer.write_entry(key, "next");
  CountingCursor cursor(buffer);
  const ScanResult result =
      scan_cursor(cursor, {make_table_prefix(kTable), "", "", 25000}, {10, 1000});
  ASSERT_EQ(result.entries.get_row_count(), 2);
  EXPECT_EQ(get_payload(result.entries.get_value(0)), "25000");
  EXPECT_LT(cursor.move_count, 30);
}

TEST(RocksDbStore, NamesDirectoryThatIsInUse) {
  const StoreFixture fixture(StoreKind::kRocksDb, 1, kLargeBudget);
  EXPECT_THAT([&] { open_rocksdb_store(fixture.get_directory(), {}); },
              ThrowsMessage<std::runtime_error>(HasSubstr(fixture.get_directory() + "/LOCK")));
}

TEST(RocksDbStore, ReadsRowsAfterPageCacheEviction) {
  StoreFixture fixture(StoreKind::kRocksDb, 1, kLargeBudget);
  for (size_t index = 0; index < 50000; ++index) {
    fixture.get_store().write_version(kTable, make_row_key(index), 1, std::to_string(index));
  }
  fixture.flush_writes();
  for (size_t index = 0; index < 49000; index += 997) {
    for (const std::string& path : list_table_files(fixture.get_directory())) {
      const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
      ASSERT_EQ(posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED), 0);
      close(descriptor);
    }
    if (index % 2 == 0) {
      EXPECT_EQ(fixture.read_row(kTable, make_row_key(index), 1).value, std::to_string(index));
    } else {
      const KeyRange range{make_row_key(index), make_row_key(index + 500)};
      EXPECT_EQ(fixture.scan_rows(kTable, range, 1, /*max_row_count=*/50).size(), 500);
    }
  }
}

TEST(RocksDbStore, ReportsFailedWrite) {
  const StoreFixture fixture(StoreKind::kRocksDb, 1, kLargeBudget);
  std::string reason;
  const auto file_system = report_write_failures(rocksdb::FileSystem::Default(),
                                                 [&](std::string_view text) { reason = text; });
  std::unique_ptr<rocksdb::FSWritableFile> file;
  ASSERT_TRUE(
      file_system->NewWritableFile(fixture.get_directory() + "/file", {}, &file, nullptr).ok());
  ASSERT_TRUE(file->Close({}, nullptr).ok());
  EXPECT_FALSE(file->Append("data", {}, nullptr).ok());
  EXPECT_THAT(reason, HasSubstr("could not write a RocksDB file"));
}

TEST(TransactionMemory, RefusesLargeChargeBeforeSmallOne) {
  SharedMemoryPool pool{size_t{64} << 20};
  TransactionMemory memory(pool, [] {});
  {
    const auto throws_out_of_memory =
        testing::Throws<SqlError>(testing::Field(&SqlError::sqlstate, SqlState::kOutOfMemory));
    // The parts of transaction 1 can have four fifths of the pool together.
    std::array<MemoryCharge, 2> parts;
    for (MemoryCharge& part : parts) part.set_size(memory, 1, size_t{25} << 20);
    EXPECT_THAT([&] { parts[1].set_size(memory, 1, size_t{27} << 20); }, throws_out_of_memory);
    MemoryCharge large_charge;
    large_charge.set_size(memory, 2, size_t{9} << 20);
    EXPECT_THAT([&] { large_charge.set_size(memory, 2, size_t{11} << 20); }, throws_out_of_memory);
    std::array<MemoryCharge, 512> small_charges;
    for (MemoryCharge& charge : small_charges) charge.set_size(memory, 3, 8192);
    EXPECT_LE(pool.get_unreserved_size(), size_t{1} << 20);
  }
  EXPECT_GT(pool.get_unreserved_size(), size_t{63} << 20);
}

TEST(RocksDbStore, TerminatesProcessOnCorruptBlock) {
  StoreFixture fixture(StoreKind::kRocksDb, 1, kLargeBudget);
  for (size_t index = 0; index < 1000; ++index) {
    fixture.get_store().write_version(kTable, make_row_key(index), 1, std::string(100, 'v'));
  }
  fixture.flush_writes();
  const std::string path = list_table_files(fixture.get_directory()).at(0);
  std::fstream(path).seekp(static_cast<int64_t>(std::filesystem::file_size(path) / 3)) << "corrupt";
  EXPECT_ANY_THROW(fixture.scan_rows(kTable, {}, 1));
  EXPECT_THAT(fixture.get_process().get_termination_reason(), HasSubstr("checksum mismatch"));
}

}  // namespace
}  // namespace tessera
