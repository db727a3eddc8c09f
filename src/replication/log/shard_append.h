#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replication/log/log_entry.h"

namespace tessera {

// Consecutive entries of one shard on their way to another replica. The views point into the
// sender's log, or into the received bytes.
struct ShardAppend {
  ShardId shard_id = 0;
  // The sender has no entries at or below `previous_index`, so a mismatch requires a shard copy.
  bool is_log_start = false;
  // A receiver that accepts this has every entry that its earlier processes can have acknowledged.
  bool completes_catch_up = false;
  Epoch epoch = 0;
  LogIndex previous_index = 0;
  Epoch previous_epoch = 0;
  LogIndex commit_index = 0;
  // Every member has synced the log up to this index.
  LogIndex replicated_index = 0;
  EntryList entries{};

  [[nodiscard]] LogIndex get_last_index() const { return previous_index + entries.size(); }
  bool operator==(const ShardAppend&) const = default;
};

// Adds `append` to the end of `output`.
void encode_append(const ShardAppend& append, std::string& output);
// Returns the appends that encode_append has added to `bytes`, or nothing if it is malformed.
std::optional<std::vector<ShardAppend>> parse_appends(std::string_view bytes);

}  // namespace tessera
