#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "runtime/event_loop.h"

namespace tessera::model {

// Each table records which writes were applied to a row, and how often:
// - A write appends its id to `accounts.write_ids`, which also gives the order of the writes.
// - It adds 1 to its own decimal digit of `counters.tally`, which can be an escrow increment.
// - It inserts a row into `entries`. The model treats the entries of one account as one row.
enum class Table : uint8_t { kAccounts, kCounters, kEntries };
inline constexpr const char* kTableNames[] = {"accounts", "counters", "entries"};
inline constexpr int kInitialAmounts[] = {1000, 40, 0};

enum class Isolation : uint8_t { kReadCommitted, kRepeatableRead, kSerializable };
inline constexpr const char* kIsolationNames[] = {"READ COMMITTED", "REPEATABLE READ",
                                                  "SERIALIZABLE"};

struct RowKey {
  auto operator<=>(const RowKey&) const = default;

  Table table = Table::kAccounts;
  int id = 0;
};

struct RowState {
  int64_t amount = 0;
  std::vector<int> write_ids;
};
using RowStates = std::map<RowKey, RowState>;

// The effect of one statement on one table. Its id is its index in History::writes.
struct Write {
  int transaction_index = 0;
  std::map<RowKey, int> deltas;
  // ROLLBACK TO SAVEPOINT undoes or skips it before its transaction commits.
  bool is_rolled_back = false;
};

// The rows that one statement returned.
struct Read {
  // The snapshot was taken after this time.
  Duration start_time{};
  RowStates rows;
  // The writes of the reading transaction that were in effect.
  std::vector<int> own_write_ids;
  // The rows come from RETURNING or a locking clause, and so can be newer than the snapshot.
  bool is_locking = false;
};

// One call of txid_status or tessera_resolve_xact.
struct StatusLookup {
  Duration start_time{};
  Duration end_time{};
  std::string status;
};

// What the client can conclude from its responses.
enum class Outcome : uint8_t { kNotCommitted, kUnknown, kCommitted };

struct Transaction {
  Isolation isolation = Isolation::kReadCommitted;
  Outcome outcome = Outcome::kNotCommitted;
  Duration acknowledgement_time = Duration::max();
  // Empty unless the client has learned it.
  std::string transaction_id;
  std::vector<int> write_ids;
  std::vector<Read> reads;
  std::vector<StatusLookup> status_lookups;
  // The requests and responses, one per line.
  std::string trace;
  bool is_running = false;
};

// What the clients of a simulation sent and received.
struct History {
  std::deque<Transaction> transactions;
  std::deque<Write> writes;
  // For each counter, the write id of each digit of its tally, from the least significant one.
  std::map<int, std::vector<int>> tally_write_ids;
};

}  // namespace tessera::model
