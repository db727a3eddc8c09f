#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "runtime/event_loop.h"

namespace tessera {

// The rows of the table `lists`: each key's appended elements, in order.
using Lists = std::map<int, std::vector<int>>;

// A transaction that appends its index in History::appends to some lists, or to none.
struct AppendRecord {
  enum class Outcome : uint8_t { kUnknown, kCommitted, kAborted };

  std::vector<int> keys;
  // The rows that it also inserts into the table `attachments`.
  int attachment_count = 0;
  // Empty unless the client learned it.
  std::string transaction_id;
  Outcome outcome = Outcome::kUnknown;
  Duration start_time{};
  // When the client learned the outcome.
  Duration end_time{};
};

// Lists that were read at one snapshot.
struct ReadRecord {
  Duration start_time{};
  Lists lists;
};

struct VerdictRecord {
  int element = 0;
  Duration start_time{};
  Duration end_time{};
  // The largest error of a worker's wall clock up to `end_time`.
  Duration max_clock_error{};
  // Empty for NULL.
  std::string status;
};

// What the clients of a simulation sent and received.
struct History {
  Duration decision_retention = Duration::max();
  std::deque<AppendRecord> appends;
  std::vector<ReadRecord> reads;
  // In the order of their end times.
  std::vector<VerdictRecord> verdicts;
  // Replies that no promise allows.
  std::vector<std::string> violations;
};

// Returns the violations of atomicity, durability, snapshot consistency, real-time order and
// verdicts, and the dependency cycles that snapshot isolation forbids. `attachment_counts` maps an
// element to its rows in the table `attachments`.
std::vector<std::string> check_history(const History& history, const Lists& final_lists,
                                       const std::map<int, int>& attachment_counts);

}  // namespace tessera
