#include <gtest/gtest.h>

#include "replication/log/log_format.h"
#include "replication/log/shard_append.h"
#include "replication/log/shard_log.h"

namespace tessera {
namespace {

class LogEntryTest : public ::testing::Test {
 protected:
  LogEntryTest() {
    proto::LogEntry membership;
    membership.set_epoch(300);
    membership.add_members(4);
    membership.set_lost_id_block(9);
    entries_ = {{1, ""}, make_log_entry(membership), {UINT64_MAX, std::string(20000, 'x')}};
    for (const LogEntry& entry : entries_) views_.push_back(entry.get_view());
  }

  std::vector<LogEntry> entries_;
  EntryList views_;
};

TEST_F(LogEntryTest, EntryRecordParsesAsTheMessage) {
  proto::LogRecord message;
  message.set_sequence(UINT64_MAX);
  message.set_epoch(2);
  message.set_commit_index(127);
  message.set_first_index(128);
  message.set_is_incomplete(true);
  for (const LogEntry& entry : entries_) *message.add_entries() = make_entry_message(entry);
  std::string records;
  for (int count = 0; count < 2; ++count)
    append_record(7, EntryRecord{UINT64_MAX, 2, 127, 128, true, views_}, records);
  size_t record_count = 0;
  split_records(records, [&](ShardId shard_id, std::string_view record) {
    ++record_count;
    EXPECT_EQ(shard_id, 7);
    EXPECT_EQ(parse_record(record).SerializeAsString(), message.SerializeAsString());
  });
  EXPECT_EQ(record_count, 2);
}

TEST_F(LogEntryTest, AppendsRoundTrip) {
  const std::vector<ShardAppend> appends{{2047, true, false, 2, 3, 4, UINT64_MAX, 6, views_},
                                         {.completes_catch_up = true}};
  std::string bytes;
  for (const ShardAppend& append : appends) encode_append(append, bytes);
  EXPECT_EQ(parse_appends(bytes), appends);
}

TEST_F(LogEntryTest, TruncatedAppendIsRejected) {
  std::string bytes;
  encode_append({.entries = views_}, bytes);
  for (size_t size = 1; size < bytes.size(); ++size)
    ASSERT_FALSE(parse_appends(std::string_view(bytes).substr(0, size))) << "size " << size;
}

TEST(ShardLogTest, EpochsFollowTruncationAndTrimming) {
  LogMemoryUsage usage;
  ShardLog log(usage);
  const auto list_epochs = [&] {
    std::vector<Epoch> epochs;
    for (LogIndex index = log.get_base_index(); index <= log.get_last_index(); ++index)
      epochs.push_back(log.get_epoch(index));
    return epochs;
  };
  for (const Epoch epoch : {1, 2, 2, 3, 3}) log.append_entry({epoch, "payload"});
  EXPECT_EQ(list_epochs(), (std::vector<Epoch>{0, 1, 2, 2, 3, 3}));
  log.truncate_entries(3);
  EXPECT_EQ(list_epochs(), (std::vector<Epoch>{0, 1, 2}));
  log.append_entry({4, "payload"});
  log.mark_next_entry_applied();
  log.trim_entries(1);
  EXPECT_EQ(list_epochs(), (std::vector<Epoch>{1, 2, 4}));
  log.truncate_entries(2);
  EXPECT_EQ(list_epochs(), (std::vector<Epoch>{1}));
  log.install_base({});
  EXPECT_EQ(list_epochs(), (std::vector<Epoch>{0}));
}

}  // namespace
}  // namespace tessera
