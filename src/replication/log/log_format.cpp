#include "replication/log/log_format.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>
#include <xxhash.h>

#include <bit>
#include <cstring>
#include <optional>
#include <stdexcept>

#include "common/corruption_error.h"
#include "replication/log/varint_buffer.h"

namespace tessera {
namespace {

static_assert(std::endian::native == std::endian::little, "headers are stored little-endian");

constexpr uint32_t kFrameMagic = 0x474F4C54;  // "TLOG"
// Releases 0.1 and 0.2 have version 1, and releases 0.3 and 0.4 version 2, with the same layout.
// They must not write upgraded data, and would misread a joint membership. Release 0.5 has version
// 3, and would ignore the descriptors' marks for the repair after an abandonment.
// Releases 0.6 to 0.8 have version 4, and would lose the pending versions of a spill.
constexpr uint32_t kMinLogFormatVersion = 1;
constexpr uint32_t kLogFormatVersion = 5;

struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint32_t version = kLogFormatVersion;
  uint64_t sequence = 0;
  uint64_t timestamp_ceiling = 0;
  uint64_t body_size = 0;
  uint64_t body_checksum = 0;
  uint64_t header_checksum = 0;
};

struct RecordHeader {
  uint32_t message_size = 0;
  uint32_t shard_id = 0;
};

using google::protobuf::internal::WireFormatLite;

constexpr uint32_t make_number_tag(int field_number) {
  return WireFormatLite::MakeTag(field_number, WireFormatLite::WIRETYPE_VARINT);
}

constexpr uint32_t make_bytes_tag(int field_number) {
  return WireFormatLite::MakeTag(field_number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
}

// Adds `entry` as an element of LogRecord.entries.
void append_entry_field(const LogEntryView& entry, std::string& output) {
  const VarintBuffer epoch(make_number_tag(proto::LogEntry::kEpochFieldNumber), entry.epoch);
  const VarintBuffer payload_header(make_bytes_tag(proto::LogEntry::kPayloadFieldNumber),
                                    entry.content.size());
  const std::string_view header = entry.is_membership ? "" : payload_header.get_bytes();
  output += VarintBuffer(make_bytes_tag(proto::LogRecord::kEntriesFieldNumber),
                         epoch.get_bytes().size() + header.size() + entry.content.size())
                .get_bytes();
  output.append(epoch.get_bytes()).append(header).append(entry.content);
}

uint64_t compute_checksum(uint64_t salt, std::string_view bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), salt);
}

uint64_t compute_header_checksum(uint64_t salt, const FrameHeader& header) {
  return XXH3_64bits_withSeed(&header, offsetof(FrameHeader, header_checksum), salt);
}

size_t get_frame_size(size_t body_size) {
  return (sizeof(FrameHeader) + body_size + kFrameAlignment - 1) / kFrameAlignment *
         kFrameAlignment;
}

std::optional<FrameHeader> parse_frame_header(uint64_t salt, std::string_view bytes) {
  FrameHeader header;
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kFrameMagic) return std::nullopt;
  if (header.header_checksum != compute_header_checksum(salt, header)) return std::nullopt;
  if (header.version < kMinLogFormatVersion || header.version > kLogFormatVersion) {
    throw std::runtime_error(
        fmt::format("log format version is {}; expected {}", header.version, kLogFormatVersion));
  }
  return header;
}

std::optional<LogFrame> parse_frame(uint64_t salt, std::string_view bytes) {
  const std::optional<FrameHeader> header = parse_frame_header(salt, bytes);
  if (!header || header->body_size > bytes.size() - sizeof(FrameHeader)) return std::nullopt;
  const std::string_view body = bytes.substr(sizeof(FrameHeader), header->body_size);
  if (header->body_checksum != compute_checksum(salt, body)) return std::nullopt;
  return LogFrame{.sequence = header->sequence,
                  .timestamp_ceiling = header->timestamp_ceiling,
                  .body = body,
                  .encoded = bytes.substr(0, get_frame_size(body.size()))};
}

}  // namespace

void encode_frame(uint64_t salt, uint64_t sequence, Timestamp timestamp_ceiling,
                  std::span<const std::string> body_parts, FrameBuffer& output) {
  output.assign(sizeof(FrameHeader), '\0');
  for (const std::string& part : body_parts) output += part;
  const std::string_view body = std::string_view(output).substr(sizeof(FrameHeader));
  FrameHeader header{.sequence = sequence,
                     .timestamp_ceiling = timestamp_ceiling,
                     .body_size = body.size(),
                     .body_checksum = compute_checksum(salt, body)};
  header.header_checksum = compute_header_checksum(salt, header);
  std::memcpy(output.data(), &header, sizeof(header));
  output.resize(get_frame_size(header.body_size));
}

std::vector<LogFrame> parse_segment(uint64_t salt, std::string_view segment) {
  std::vector<LogFrame> frames;
  size_t end_offset = 0;
  while (const std::optional<LogFrame> frame = parse_frame(salt, segment.substr(end_offset))) {
    frames.push_back(*frame);
    end_offset += frame->encoded.size();
  }
  for (size_t offset = end_offset + kFrameAlignment; offset < segment.size();
       offset += kFrameAlignment) {
    if (parse_frame_header(salt, segment.substr(offset))) {
      throw CorruptionError(
          fmt::format("the frame at offset {} is corrupt: a later frame exists at offset {}",
                      end_offset, offset));
    }
  }
  return frames;
}

void append_record(ShardId shard_id, const proto::LogRecord& record, std::string& output) {
  const RecordHeader header{.message_size = static_cast<uint32_t>(record.ByteSizeLong()),
                            .shard_id = shard_id};
  const size_t offset = output.size();
  output.resize(offset + sizeof(header) + header.message_size);
  std::memcpy(&output[offset], &header, sizeof(header));
  record.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(&output[offset + sizeof(header)]));
}

void append_record(ShardId shard_id, const EntryRecord& record, std::string& output) {
  using Message = proto::LogRecord;
  const size_t offset = output.size();
  output.append(sizeof(RecordHeader), '\0');
  output += VarintBuffer(make_number_tag(Message::kSequenceFieldNumber), record.sequence,
                         make_number_tag(Message::kEpochFieldNumber), record.epoch,
                         make_number_tag(Message::kCommitIndexFieldNumber), record.commit_index,
                         make_number_tag(Message::kFirstIndexFieldNumber), record.first_index,
                         make_number_tag(Message::kIsIncompleteFieldNumber), record.is_incomplete)
                .get_bytes();
  for (const LogEntryView& entry : record.entries) append_entry_field(entry, output);
  const RecordHeader header{static_cast<uint32_t>(output.size() - offset - sizeof(RecordHeader)),
                            shard_id};
  std::memcpy(&output[offset], &header, sizeof(header));
}

void split_records(std::string_view records,
                   const std::function<void(ShardId, std::string_view)>& visitor) {
  while (!records.empty()) {
    RecordHeader header;
    if (records.size() < sizeof(header)) throw CorruptionError("truncated log record header");
    std::memcpy(&header, records.data(), sizeof(header));
    const size_t record_size = sizeof(header) + header.message_size;
    if (record_size > records.size() || header.shard_id >= kMaxShardCount) {
      throw CorruptionError(fmt::format("invalid log record header: shard_id {}, size {}",
                                        header.shard_id, header.message_size));
    }
    visitor(header.shard_id, records.substr(0, record_size));
    records.remove_prefix(record_size);
  }
}

proto::LogRecord parse_record(std::string_view encoded_record) {
  encoded_record.remove_prefix(sizeof(RecordHeader));
  proto::LogRecord record;
  if (!record.ParseFromArray(encoded_record.data(), static_cast<int>(encoded_record.size()))) {
    throw CorruptionError("malformed log record");
  }
  return record;
}

// Both encoders write the fields in the order of their numbers, and the sequence is the first.
uint64_t parse_record_sequence(std::string_view encoded_record) {
  encoded_record.remove_prefix(sizeof(RecordHeader));
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(encoded_record.data()),
      static_cast<int>(encoded_record.size()));
  uint64_t sequence = 0;
  const bool has_sequence =
      input.ExpectTag(make_number_tag(proto::LogRecord::kSequenceFieldNumber)) &&
      input.ReadVarint64(&sequence);
  return has_sequence ? sequence : 0;
}

}  // namespace tessera
