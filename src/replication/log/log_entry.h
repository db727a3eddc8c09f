#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "replication/replication.pb.h"

namespace tessera {

// One entry of a shard's log. Its content is encoded once, by the primary. Messages, the disk and
// the state machine get those bytes unchanged.
template <typename Bytes>
struct BasicLogEntry {
  Epoch epoch = 0;
  // The payload, or for a membership entry a proto::LogEntry without an epoch.
  Bytes content;
  bool is_membership = false;

  [[nodiscard]] BasicLogEntry<std::string_view> get_view() const {
    return {epoch, content, is_membership};
  }
  bool operator==(const BasicLogEntry&) const = default;
};

using LogEntry = BasicLogEntry<std::string>;
using LogEntryView = BasicLogEntry<std::string_view>;
using EntryList = absl::InlinedVector<LogEntryView, 4>;

// Returns the approximate memory use of `entry` in a ShardLog.
template <typename Bytes>
size_t get_entry_size(const BasicLogEntry<Bytes>& entry) {
  constexpr size_t kAllocationOverhead = 32;
  return sizeof(LogEntry) + kAllocationOverhead + entry.content.size();
}

// These convert from and to the stored form.
LogEntry make_log_entry(proto::LogEntry message);
proto::LogEntry make_entry_message(const LogEntry& entry);

}  // namespace tessera
