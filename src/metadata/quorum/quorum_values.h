#pragma once

#include <algorithm>
#include <cstddef>

#include "common/ids.h"

namespace tessera {

inline constexpr size_t kMaxQuorumSize = 5;

constexpr size_t get_quorum_majority(size_t member_count) { return member_count / 2 + 1; }

// The two maxima that the timestamp quorum replicates. They are independent of each other.
struct QuorumValues {
  bool operator==(const QuorumValues&) const = default;

  template <typename Message>
  static QuorumValues read_message(const Message& message) {
    return {message.timestamp(), message.catalog_timestamp()};
  }
  template <typename Message>
  void write_message(Message& message) const {
    message.set_timestamp(timestamp);
    message.set_catalog_timestamp(catalog_timestamp);
  }

  void raise_to(const QuorumValues& other) {
    timestamp = std::max(timestamp, other.timestamp);
    catalog_timestamp = std::max(catalog_timestamp, other.catalog_timestamp);
  }
  void lower_to(const QuorumValues& other) {
    timestamp = std::min(timestamp, other.timestamp);
    catalog_timestamp = std::min(catalog_timestamp, other.catalog_timestamp);
  }
  [[nodiscard]] bool is_at_least(const QuorumValues& other) const {
    return timestamp >= other.timestamp && catalog_timestamp >= other.catalog_timestamp;
  }
  [[nodiscard]] Timestamp get_maximum() const { return std::max(timestamp, catalog_timestamp); }

  Timestamp timestamp = 0;
  Timestamp catalog_timestamp = 0;
};

}  // namespace tessera
