#pragma once

#include <boost/align/aligned_allocator.hpp>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "replication/log/log_entry.h"
#include "replication/replication.pb.h"

// The byte format of the shared log. A segment is a sequence of aligned frames, and a frame's body
// is a sequence of records. Parsers throw std::runtime_error on corrupt input.
namespace tessera {

// Frames never share a disk block, so a torn write cannot damage an earlier frame.
inline constexpr size_t kFrameAlignment = 4096;
using FrameBuffer = std::basic_string<char, std::char_traits<char>,
                                      boost::alignment::aligned_allocator<char, kFrameAlignment>>;

// The unit of one write and one sync.
struct LogFrame {
  // Counts the frames of all segments, without gaps.
  uint64_t sequence = 0;
  // The highest timestamp ceiling that the worker has granted.
  Timestamp timestamp_ceiling = 0;
  std::string_view body;
  // The frame's bytes, including its header and padding.
  std::string_view encoded;
};

// Replaces `output` with a frame whose body is the concatenation of `body_parts`. `salt` is unique
// to one use of a segment file, which invalidates the earlier contents of a recycled file.
void encode_frame(uint64_t salt, uint64_t sequence, Timestamp timestamp_ceiling,
                  std::span<const std::string> body_parts, FrameBuffer& output);

// Returns the valid frames at the start of `segment`. A frame is written only after its predecessor
// has been synced, so an invalid frame that precedes a valid one is corruption, not a torn write.
std::vector<LogFrame> parse_segment(uint64_t salt, std::string_view segment);

// The fields of a proto::LogRecord that has entries. It is stored as that message.
struct EntryRecord {
  uint64_t sequence = 0;
  Epoch epoch = 0;
  LogIndex commit_index = 0;
  LogIndex first_index = 0;
  bool is_incomplete = false;
  EntryList entries{};
};

void append_record(ShardId shard_id, const proto::LogRecord& record, std::string& output);
void append_record(ShardId shard_id, const EntryRecord& record, std::string& output);

// Calls `visitor(shard_id, encoded_record)` for each record of `records`.
void split_records(std::string_view records,
                   const std::function<void(ShardId, std::string_view)>& visitor);

// `encoded_record` comes from split_records.
proto::LogRecord parse_record(std::string_view encoded_record);
// Returns parse_record(encoded_record).sequence(), without parsing the other fields.
uint64_t parse_record_sequence(std::string_view encoded_record);

}  // namespace tessera
