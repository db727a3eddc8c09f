#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <stdexcept>

#include "common/corruption_error.h"
#include "replication/log/log_format.h"
#include "replication/log/segment_files.h"
#include "simulation/runtime/simulated_disk.h"

namespace tessera {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr ShardId kShardId = 7;
const ReplicationOptions kOptions{.segment_size = 4 * kFrameAlignment,
                                  .checkpoint_interval_bytes = 16 * kFrameAlignment};

class SegmentFilesTest : public ::testing::Test {
 protected:
  // Reopens the log and returns the sequence numbers of its records.
  std::vector<uint64_t> reopen_log() {
    recovered_ = {};
    files_.reset();
    files_.emplace(disk_, kOptions, ++open_count_, recovered_);
    std::vector<uint64_t> sequences;
    split_records(recovered_.shard_records[kShardId], [&](ShardId, std::string_view record) {
      sequences.push_back(parse_record(record).sequence());
    });
    return sequences;
  }

  // Writes one frame with one record, and returns its segment number.
  uint64_t write_record(uint64_t sequence, size_t payload_size = 10) {
    proto::LogRecord record;
    record.set_sequence(sequence);
    record.add_entries()->set_payload(std::string(payload_size, 'x'));
    std::string body;
    append_record(kShardId, record, body);
    if (!files_->has_spare_file()) files_->create_spare_file();
    return files_->write_frame({&body, 1}, /*timestamp_ceiling=*/100 * sequence).segment_number;
  }

  std::string get_segment_path(size_t segment_index) {
    std::vector<std::string> names = disk_.list_directory("log");
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".segment"); });
    return "log/" + names.at(segment_index);
  }

  void corrupt_byte(size_t segment_index, size_t offset) {
    const std::unique_ptr<File> file = disk_.open_file(get_segment_path(segment_index));
    char byte = 0;
    file->read_at(offset, {&byte, 1});
    file->write_at(offset, std::string(1, static_cast<char>(~byte)));
  }

  SimulatedDisk disk_{1};
  RecoveredLog recovered_;
  std::optional<SegmentFiles> files_;
  uint64_t open_count_ = 0;
};

TEST_F(SegmentFilesTest, RecoversRecordsAndCeilingAfterPowerLoss) {
  reopen_log();
  for (uint64_t sequence = 1; sequence <= 6; ++sequence) write_record(sequence, sequence * 3000);
  disk_.simulate_power_loss();
  EXPECT_THAT(reopen_log(), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(recovered_.timestamp_ceiling, 600);
}

TEST_F(SegmentFilesTest, DropsTornLastFrameAndContinues) {
  reopen_log();
  write_record(1);
  write_record(2, 6000);
  corrupt_byte(0, 2 * kFrameAlignment + 100);
  EXPECT_THAT(reopen_log(), ElementsAre(1));
  write_record(3);
  EXPECT_THAT(reopen_log(), ElementsAre(1, 3));
}

TEST_F(SegmentFilesTest, KeepsFrameThatWasReadAfterItsSyncFailed) {
  reopen_log();
  write_record(1);
  disk_.set_sync_failure_probability(1);
  EXPECT_THROW(write_record(2), std::system_error);
  disk_.set_sync_failure_probability(0);
  EXPECT_THAT(reopen_log(), ElementsAre(1, 2));
  disk_.simulate_power_loss();
  EXPECT_THAT(reopen_log(), ElementsAre(1, 2));
}

TEST_F(SegmentFilesTest, DetectsCorruptionBeforeTheLastFrame) {
  reopen_log();
  for (uint64_t sequence = 1; sequence <= 7; ++sequence) write_record(sequence);
  const SimulatedDisk::Image image = disk_.save_image();
  for (size_t frame_index = 0; frame_index < 6; ++frame_index) {
    for (const size_t offset : {0, 8, 24, 60}) {
      SCOPED_TRACE(testing::Message() << "frame_index=" << frame_index << " offset=" << offset);
      disk_.restore_image(image);
      corrupt_byte(frame_index / 4, frame_index % 4 * kFrameAlignment + offset);
      EXPECT_THAT([&] { reopen_log(); },
                  ThrowsMessage<CorruptionError>(HasSubstr("log segment log/")));
    }
  }
}

TEST_F(SegmentFilesTest, DetectsMissingSegment) {
  reopen_log();
  for (uint64_t sequence = 1; sequence <= 9; ++sequence) write_record(sequence);
  disk_.remove_file(get_segment_path(1));
  EXPECT_THAT([&] { reopen_log(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("found frame 9; expected frame 5")));
}

TEST_F(SegmentFilesTest, DetectsMissingNewestSegments) {
  reopen_log();
  for (uint64_t sequence = 1; sequence <= 9; ++sequence) write_record(sequence);
  for (const size_t segment_index : {2, 1, 0}) {
    disk_.remove_file(get_segment_path(segment_index));
    EXPECT_THAT([&] { reopen_log(); },
                ThrowsMessage<CorruptionError>(HasSubstr("log segment 3 is missing")));
  }
}

TEST_F(SegmentFilesTest, DetectsMissingSegmentBeforeAnEmptyOne) {
  reopen_log();
  for (uint64_t sequence = 1; sequence <= 5; ++sequence) write_record(sequence);
  reopen_log();
  for (const size_t segment_index : {1, 0}) {
    disk_.remove_file(get_segment_path(segment_index));
    EXPECT_THROW(reopen_log(), CorruptionError);
  }
}

TEST_F(SegmentFilesTest, RecoversTheLastSequenceOfReleasedRecords) {
  reopen_log();
  for (uint64_t sequence = 1; sequence <= 4; ++sequence) write_record(sequence);
  for (int count = 0; count < 2; ++count) {
    files_->release_segments(files_->write_frame({}, /*timestamp_ceiling=*/0).segment_number);
    EXPECT_THAT(reopen_log(), ElementsAre());
    EXPECT_EQ(recovered_.last_sequences[kShardId], 4);
  }
}

TEST_F(SegmentFilesTest, IgnoresEarlierContentsOfRecycledSegment) {
  reopen_log();
  for (uint64_t sequence = 1; sequence <= 4; ++sequence) write_record(sequence);
  files_->release_segments(write_record(5));
  ASSERT_TRUE(files_->has_spare_file());
  for (uint64_t sequence = 6; sequence <= 9; ++sequence) write_record(sequence);
  EXPECT_EQ(disk_.list_directory("log").size(), 2);
  EXPECT_THAT(reopen_log(), ElementsAre(5, 6, 7, 8, 9));
}

}  // namespace
}  // namespace tessera
