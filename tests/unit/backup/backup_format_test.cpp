#include <gmock/gmock.h>

#include <map>
#include <random>

#include "cli/backup/archive_layout.h"
#include "cli/backup/change_sorter.h"
#include "cli/backup/file_envelope.h"
#include "cli/backup/shard_mapping.h"

namespace tessera::backup {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(FileEnvelope, DetectsEveryChangedByteAndAnotherName) {
  for (const std::string_view key : {"", "a key of thirty-two or more bytes"}) {
    const std::string contents = seal_file("name", "payload", key);
    EXPECT_EQ(unseal_file("name", contents, key), "payload");
    EXPECT_EQ(unseal_file("name", seal_file("name", "", key), key), "");
    EXPECT_EQ(contents.find("payload") == std::string::npos, !key.empty());
    EXPECT_THROW(unseal_file("other", contents, key), std::runtime_error);
    EXPECT_THROW(unseal_file("name", contents, "another key"), std::runtime_error);
    for (size_t index = 0; index < contents.size(); ++index) {
      std::string changed = contents;
      changed[index] ^= 1;
      EXPECT_THROW(unseal_file("name", changed, key), std::runtime_error) << index;
      EXPECT_THROW(unseal_file("name", contents.substr(0, index), key), std::runtime_error);
    }
  }
}

TEST(ChangeSorter, MergesToTheLastValueOfEachKey) {
  using Rows = std::map<std::pair<RelationId, std::string>, std::string>;
  for (const size_t memory_size : {size_t{200}, size_t{20'000}, SIZE_MAX}) {
    std::mt19937 generator(memory_size);
    std::vector<Rows> expected_rows(3);
    ChangeSorter sorter(expected_rows.size(), /*thread_count=*/2, memory_size);
    for (int index = 0; index < 5000; ++index) {
      const std::string key = std::to_string(generator() % 200);
      const std::string value(generator() % 8 * 100, static_cast<char>(index));
      BlockRow row{1 + generator() % 2, static_cast<ShardId>(generator() % 3), 7, key};
      expected_rows[row.shard_id].erase({row.relation_id, key});
      if (generator() % 3 != 0)
        row.value = expected_rows[row.shard_id][{row.relation_id, key}] = value;
      sorter.add_change(row);
    }
    for (ShardId shard_id = 0; shard_id < expected_rows.size(); ++shard_id) {
      std::vector<BlockSource> runs;
      sorter.open_runs(shard_id, runs);
      std::vector<Rows::value_type> rows;
      merge_runs(std::move(runs), [&](const BlockRow& row) {
        rows.push_back({{row.relation_id, std::string(row.key)}, std::string(row.value.value())});
      });
      EXPECT_THAT(rows, testing::ElementsAreArray(expected_rows[shard_id]));
    }
  }
}

TEST(ShardMapping, CoversTheHashesAroundEachBoundary) {
  for (const uint32_t source_count : {1, 3, 7, 12, 2048, 8192}) {
    for (const uint32_t target_count : {1, 3, 5, 64, 8191}) {
      const ShardMapping mapping{source_count, target_count};
      for (const uint32_t count : {source_count, target_count}) {
        for (uint64_t step = 0; step < 3 * uint64_t{count}; ++step) {
          const uint64_t hash = static_cast<uint32_t>(((step / 3) << 32) / count + step % 3 - 1);
          const ShardId source_id = (hash * source_count) >> 32;
          const ShardId target_id = (hash * target_count) >> 32;
          const auto [first_id, end_id] = mapping.find_sources(target_id, target_id + 1);
          ASSERT_TRUE(first_id <= source_id && source_id < end_id && end_id <= source_count);
        }
      }
    }
  }
}

proto::ClockSample make_sample(Timestamp timestamp, uint64_t wall_time) {
  proto::ClockSample sample;
  sample.set_timestamp(timestamp);
  sample.set_wall_time(wall_time);
  return sample;
}

TEST(ClockSamples, TimeThatOccursTwiceIsItsLaterOccurrence) {
  const std::vector samples{make_sample(100, 1000), make_sample(200, 1100), make_sample(300, 1050),
                            make_sample(310, 1150)};
  EXPECT_EQ(convert_to_timestamp(samples, 1020), 120);
  EXPECT_EQ(convert_to_timestamp(samples, 1070), 302);
  EXPECT_EQ(convert_to_timestamp(samples, 1151), std::nullopt);
  EXPECT_EQ(convert_to_wall_time(samples, 250), 1075);
}

// A base backup if `start` equals `end`.
std::string make_name(Timestamp timeline, Timestamp start, Timestamp end) {
  proto::BackupManifest manifest;
  manifest.set_source_id(timeline);
  *manifest.mutable_start() = make_sample(start, start);
  *manifest.mutable_end() = make_sample(end, end);
  return make_manifest_name(manifest, start == end);
}

std::string make_row_name(Timestamp timeline, Timestamp start) {
  return make_row_file_prefix(timeline, start) + "ffffffffffffffff.rows";
}

TEST(ArchiveRetention, KeepsWhatTheOldestRestorableTimeNeeds) {
  const std::vector<std::string> names{
      make_name(1, 1, 1),    make_name(1, 1, 5),    make_row_name(1, 1),   make_name(10, 10, 10),
      make_name(10, 10, 15), make_row_name(10, 10), make_name(10, 15, 20), make_name(10, 15, 22),
      make_row_name(10, 15), make_name(10, 20, 20), make_row_name(10, 20), make_name(10, 22, 30),
      make_name(10, 30, 30), kArchiveHeadName};
  EXPECT_THAT(list_expired_files(names, make_sample(30, 30), /*retention=*/30), IsEmpty());
  EXPECT_THAT(list_expired_files(names, make_sample(1000, 30), 25), IsEmpty());
  EXPECT_THAT(list_expired_files(names, make_sample(30, 30), 11),
              ElementsAre(names[0], names[1], names[2]));
  EXPECT_THAT(list_expired_files(names, make_sample(30, 30), 10),
              ElementsAre(names[0], names[3], names[1], names[4], names[6], names[2], names[5]));
}

}  // namespace
}  // namespace tessera::backup
