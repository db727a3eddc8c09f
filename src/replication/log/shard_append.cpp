#include "replication/log/shard_append.h"

#include <google/protobuf/io/coded_stream.h>

#include "replication/log/varint_buffer.h"

namespace tessera {
namespace {

class AppendReader {
 public:
  explicit AppendReader(std::string_view bytes)
      : bytes_(bytes),
        stream_(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size())) {}

  [[nodiscard]] std::string_view get_remainder() const {
    return bytes_.substr(stream_.CurrentPosition());
  }

  // Returns false if the input is malformed.
  bool read_append(ShardAppend& append) {
    append.shard_id = read_number();
    append.is_log_start = read_number() != 0;
    append.completes_catch_up = read_number() != 0;
    append.epoch = read_number();
    append.previous_index = read_number();
    append.previous_epoch = read_number();
    append.commit_index = read_number();
    append.replicated_index = read_number();
    for (uint64_t count = read_number(); count > 0 && is_valid_; --count)
      append.entries.push_back(read_entry());
    return is_valid_;
  }

 private:
  uint64_t read_number() {
    uint64_t number = 0;
    is_valid_ = is_valid_ && stream_.ReadVarint64(&number);
    return number;
  }

  LogEntryView read_entry() {
    LogEntryView entry;
    entry.epoch = read_number();
    entry.is_membership = read_number() != 0;
    const uint64_t size = read_number();
    entry.content = get_remainder().substr(0, size);
    is_valid_ = is_valid_ && entry.content.size() == size && stream_.Skip(static_cast<int>(size));
    if (is_valid_ && entry.is_membership) {
      proto::LogEntry message;
      is_valid_ = message.ParseFromString(std::string(entry.content)) &&
                  !message.members().empty() && message.epoch() == 0;
    }
    return entry;
  }

  std::string_view bytes_;
  google::protobuf::io::CodedInputStream stream_;
  bool is_valid_ = true;
};

}  // namespace

void encode_append(const ShardAppend& append, std::string& output) {
  output += VarintBuffer(append.shard_id, append.is_log_start, append.completes_catch_up,
                         append.epoch, append.previous_index, append.previous_epoch,
                         append.commit_index, append.replicated_index, append.entries.size())
                .get_bytes();
  for (const LogEntryView& entry : append.entries) {
    output += VarintBuffer(entry.epoch, entry.is_membership, entry.content.size()).get_bytes();
    output += entry.content;
  }
}

std::optional<std::vector<ShardAppend>> parse_appends(std::string_view bytes) {
  constexpr size_t kTypicalAppendCount = 32;
  std::vector<ShardAppend> appends;
  appends.reserve(kTypicalAppendCount);
  for (AppendReader reader(bytes); !reader.get_remainder().empty();) {
    if (!reader.read_append(appends.emplace_back())) return std::nullopt;
  }
  return appends;
}

}  // namespace tessera
