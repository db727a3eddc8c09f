#include "simulation/cluster/append_workload.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "simulation/cluster/savepoint_rollback.h"

namespace tessera {
namespace {

using Outcome = AppendRecord::Outcome;

// More than one log entry holds, so that a shard applies them in several steps.
constexpr int kAttachmentCount = 3;
constexpr int kAttachmentSize = 150000;
constexpr int kScratchRowCount = 10;
// Each token is in exactly one slot of the table `tokens`.
constexpr int kTokenCount = 4;
constexpr int kSlotCount = 10;

void add_lists(const TextRows& rows, Lists& lists) {
  for (const auto& row : rows) {
    std::vector<int>& elements = lists[std::stoi(row[0])];
    for (const auto text : absl::StrSplit(row[1], ' ', absl::SkipEmpty())) {
      elements.push_back(std::stoi(std::string(text)));
    }
  }
}

std::string extract_transaction_id(const std::string& message) {
  const size_t start = message.find_first_of("0123456789");
  return message.substr(start, message.find(' ', start) - start);
}

}  // namespace

Task<> AppendWorkload::create_tables(SqlClient& client) const {
  co_await client.execute_with_retries(fmt::format(
      "DROP TABLE IF EXISTS lists, attachments, tokens, counters;"
      "CREATE TABLE counters (id int PRIMARY KEY, value int) WITH (speculative_increments);"
      "SELECT create_distributed_table('counters', 'id');"
      "INSERT INTO counters SELECT id, 0 FROM generate_series(0, 1) AS id;"
      "CREATE SEQUENCE IF NOT EXISTS numbers;"
      "CREATE TABLE tokens (slot int PRIMARY KEY, token int) WITH (speculative_increments);"
      "SELECT create_distributed_table('tokens', 'slot');"
      "INSERT INTO tokens SELECT n, n FROM generate_series(1, {}) AS n;"
      "CREATE TABLE lists (key int PRIMARY KEY, elements text NOT NULL) WITH "
      "(speculative_increments);"
      "SELECT create_distributed_table('lists', 'key');"
      "INSERT INTO lists SELECT key, '' FROM generate_series(0, {}) AS key;"
      "CREATE TABLE attachments (element int, part int, data text, PRIMARY KEY (element, part));"
      "SELECT create_distributed_table('attachments', 'element')",
      kTokenCount, key_count_ - 1));
}

void AppendWorkload::start_clients(int clients_per_coordinator) {
  cluster_.on_coordinator_restart = [this, clients_per_coordinator](auto& node) {
    for (int index = 0; index < clients_per_coordinator; ++index) {
      const size_t loop_index = index % node.process.get_loop_count();
      node.process.get_loop(loop_index).spawn_task(run_client(node, loop_index));
    }
  };
  for (auto& node : cluster_.coordinators) cluster_.on_coordinator_restart(node);
}

std::vector<int> AppendWorkload::draw_keys(int max_key_count) {
  std::vector<int> keys;
  for (int count = 1 + draw_below(max_key_count); count > 0; --count) {
    const int key = draw_below(key_count_);
    if (std::ranges::count(keys, key) == 0) keys.push_back(key);
  }
  return keys;
}

Task<> AppendWorkload::run_client(SimulatedCluster::CoordinatorNode& node, size_t loop_index) {
  ++running_client_count_;
  const absl::Cleanup count_exit = [this] { --running_client_count_; };
  SqlClient client(node, loop_index);
  while (!is_stopping_) {
    // Bursts make transactions overlap; pauses keep a run short.
    co_await client.get_loop().sleep_for(draw_below(6) == 0 ? 500ms - (get_time() % 500ms)
                                                            : Duration(draw_below(500'000)));
    try {
      // A timeout cancels statements at arbitrary steps.
      co_await client.execute_query(
          fmt::format("SET statement_timeout = {}; SET tessera.parallel_commit = {}",
                      draw_below(8) == 0 ? 1 + draw_below(5) : 0, draw_below(3) != 0));
      co_await run_operation(client);
      continue;
    } catch (const SqlError& error) {
      check_error(error);
    }
    co_await client.execute_query("ROLLBACK");
  }
}

void AppendWorkload::check_error(const SqlError& error) {
  static constexpr std::array kExpected = {
      SqlState::kSerializationFailure, SqlState::kDeadlockDetected, SqlState::kQueryCanceled,
      SqlState::kTransactionResolutionUnknown, SqlState::kSnapshotTooOld};
  ++error_counts_[std::string(format_sqlstate(error.sqlstate))];
  if (std::ranges::count(kExpected, error.sqlstate) > 0) return;
  history_.violations.push_back(
      fmt::format("unexpected error {}: {}", format_sqlstate(error.sqlstate), error.message));
}

Task<> AppendWorkload::run_operation(SqlClient& client) {
  const int choice = draw_below(100);
  if (choice < 38) return run_append(client);
  if (choice < 48) return run_guarded_increment(client);
  if (choice < 72) return run_read(client);
  if (choice < 75) return draw_sequence_values(client);
  if (choice < 82) return run_token_move(client);
  if (choice < 85) return check_tokens(client);
  if (choice < 96) return run_lookup(client);
  return run_schema_change(client);
}

Task<> AppendWorkload::run_append(SqlClient& client) {
  const int element = static_cast<int>(history_.appends.size());
  AppendRecord& append = history_.appends.emplace_back(draw_keys(3));
  append.start_time = get_time();
  try {
    co_await (draw_below(2) == 0 ? append_in_one_statement(client, element)
                                 : append_in_block(client, element));
    append.outcome = Outcome::kCommitted;
    append.end_time = get_time();
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kTransactionResolutionUnknown) {
      append.outcome = Outcome::kAborted;
      throw;
    }
    const std::string id = extract_transaction_id(error.message);
    if (!append.transaction_id.empty() && append.transaction_id != id) {
      history_.violations.push_back(
          fmt::format("08007 names transaction {}, expected {}", id, append.transaction_id));
    }
    append.transaction_id = id;
    throw;
  }
}

Task<> AppendWorkload::append_in_one_statement(SqlClient& client, int element) {
  AppendRecord& append = history_.appends[element];
  if (draw_below(2) == 0) {
    append.transaction_id = co_await client.query_value(
        draw_below(2) == 0
            ? "SELECT tessera_next_xact_id()"
            : fmt::format("SELECT tessera_next_xact_id('lists', {})", append.keys[0]));
  }
  if (draw_below(100) == 0) {
    append.keys.clear();
    co_return co_await insert_attachments(client, element);
  }
  if (draw_below(3) == 0) {
    co_await client.execute_query(fmt::format(
        "INSERT INTO lists SELECT key, ' {}' FROM (VALUES ({})) AS keys (key) ON CONFLICT (key) "
        "DO UPDATE SET elements = lists.elements || excluded.elements",
        element, fmt::join(append.keys, "), (")));
    co_return;
  }
  co_await client.execute_query(
      fmt::format("UPDATE lists SET elements = elements || ' {}' WHERE key IN ({})", element,
                  fmt::join(append.keys, ", ")));
}

Task<> AppendWorkload::append_in_block(SqlClient& client, int element) {
  AppendRecord& append = history_.appends[element];
  const bool is_repeatable_read = draw_below(4) == 0;
  co_await client.execute_query(is_repeatable_read ? "BEGIN ISOLATION LEVEL REPEATABLE READ"
                                                   : "BEGIN");
  if (draw_below(4) == 0) {
    append.transaction_id = co_await client.query_value("SELECT pg_current_xact_id()");
  }
  if (draw_below(100) == 0) co_await insert_attachments(client, element);
  for (const int key : append.keys) {
    if (draw_below(4) == 0) {
      // The history check reports any of these duplicate or foreign elements that survives.
      co_await run_and_roll_back(
          client,
          fmt::format(
              "UPDATE lists SET elements = elements || ' {0} {0}' WHERE key IN ({1}); SAVEPOINT "
              "nested;"
              "UPDATE lists SET elements = nullif('', repeat('x', key % 3)) WHERE key IN ({2})",
              element, fmt::join(draw_keys(3), ", "), fmt::join(append.keys, ", ")));
    }
    if (!is_repeatable_read && draw_below(4) == 0) {
      // The result must not have the element of a transaction that then aborts.
      ReadRecord read{.start_time = get_time()};
      add_lists(
          co_await client.execute_query(fmt::format(
              "UPDATE lists SET elements = elements WHERE key = {} RETURNING key, elements", key)),
          read.lists);
      history_.reads.push_back(std::move(read));
    }
    std::string old_value = "elements";
    if (draw_below(3) == 0) {
      // Writing back what was read loses an update unless the lock or the snapshot protects it.
      old_value = fmt::format("'{}'", co_await client.query_value(fmt::format(
                                          "SELECT elements FROM lists WHERE key = {} {}", key,
                                          is_repeatable_read ? "" : "FOR UPDATE")));
    }
    co_await client.execute_query(fmt::format(
        "UPDATE lists SET elements = {} || ' {}' WHERE key = {}", old_value, element, key));
    if (draw_below(40) == 0) co_await client.get_loop().sleep_for(draw_below(3000) * 1ms);
  }
  if (draw_below(2) == 0) {
    append.transaction_id = co_await client.query_value("SELECT pg_current_xact_id()");
  }
  co_await client.execute_query("COMMIT");
}

Task<> AppendWorkload::insert_attachments(SqlClient& client, int element) {
  history_.appends[element].attachment_count = kAttachmentCount;
  std::vector<std::string> rows;
  for (int part = 0; part < kAttachmentCount; ++part) {
    rows.push_back(fmt::format("({}, {}, repeat('x', {}))", element, part, kAttachmentSize));
  }
  co_await client.execute_query(
      fmt::format("INSERT INTO attachments VALUES {}", fmt::join(rows, ", ")));
}

// The lock of counter 0 is a mutex for counter 1, so both stay equal.
Task<> AppendWorkload::run_guarded_increment(SqlClient& client) {
  co_await client.execute_query("BEGIN; UPDATE counters SET value = value + 1 WHERE id = 0");
  const std::string value = co_await client.query_value(
      draw_below(2) == 0 ? "SELECT value FROM counters WHERE id = 1"
                         : "SELECT max(value) FROM counters WHERE id IN (1, 2, 3)");
  co_await client.execute_query(
      fmt::format("UPDATE counters SET value = {} + 1 WHERE id = 1; COMMIT", value));
}

// Slots are deleted and inserted again many times, so garbage collection removes their tombstones.
Task<> AppendWorkload::run_token_move(SqlClient& client) {
  if (draw_below(3) == 0) {
    const int slot = 1 + draw_below(kSlotCount);
    try {
      co_await client.execute_query(fmt::format("UPDATE tokens SET slot = {} WHERE token = {}",
                                                slot, 1 + draw_below(kTokenCount)));
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kUniqueViolation) throw;
    }
    co_return;
  }
  const TextRows deleted = co_await client.execute_query(fmt::format(
      "BEGIN ISOLATION LEVEL {}; DELETE FROM tokens WHERE slot = {} RETURNING token",
      draw_below(4) == 0 ? "REPEATABLE READ" : "READ COMMITTED", 1 + draw_below(kSlotCount)));
  try {
    for (const auto& row : deleted) {
      if (draw_below(2) == 0) {
        const TextRows inserted = co_await client.execute_query(
            fmt::format("INSERT INTO tokens VALUES ({}, {}) ON CONFLICT DO NOTHING RETURNING slot",
                        1 + draw_below(kSlotCount), row[0]));
        if (!inserted.empty()) continue;
      }
      co_await client.execute_query(
          fmt::format("INSERT INTO tokens VALUES ({}, {})", 1 + draw_below(kSlotCount), row[0]));
    }
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kUniqueViolation) throw;
  }
  // After an error, this rolls back.
  co_await client.execute_query("COMMIT");
}

// A burst of calls makes the coordinator's loop reserve ranges.
Task<> AppendWorkload::draw_sequence_values(SqlClient& client) {
  const TextRows rows = co_await client.execute_query(fmt::format(
      "SELECT nextval('numbers') FROM generate_series(1, {})", draw_below(8) == 0 ? 60 : 2));
  int64_t previous_value = 0;
  for (const auto& row : rows) {
    const int64_t value = std::stoll(row[0]);
    if (!sequence_values_.insert(value).second || value <= previous_value) {
      history_.violations.push_back(
          fmt::format("nextval returned {} twice or out of order", value));
    }
    previous_value = value;
  }
}

Task<> AppendWorkload::check_tokens(SqlClient& client) {
  const TextRows rows =
      co_await client.execute_with_retries("SELECT token FROM tokens ORDER BY token");
  TextRows expected;
  for (int token = 1; token <= kTokenCount; ++token) expected.push_back({std::to_string(token)});
  if (rows != expected) {
    history_.violations.push_back(fmt::format("table tokens has {}, expected {}", rows, expected));
  }
}

Task<> AppendWorkload::run_read(SqlClient& client) {
  ReadRecord read{.start_time = get_time()};
  const std::string query = "SELECT key, elements FROM lists";
  const int choice = draw_below(6);
  const std::vector<int> keys = draw_keys(choice < 3 ? 1 : 4);
  if (choice == 5) {
    add_lists(co_await client.execute_query(query), read.lists);
  } else if (choice == 4) {
    co_await client.execute_query("BEGIN ISOLATION LEVEL REPEATABLE READ");
    for (const int key : keys) {
      add_lists(co_await client.execute_query(fmt::format("{} WHERE key = {}", query, key)),
                read.lists);
      if (draw_below(20) == 0) co_await client.get_loop().sleep_for(draw_below(4000) * 1ms);
    }
    co_await client.execute_query("COMMIT");
  } else {
    add_lists(co_await client.execute_query(
                  fmt::format("{} WHERE key IN ({})", query, fmt::join(keys, ", "))),
              read.lists);
  }
  if (read.lists.size() != (choice == 5 ? key_count_ : keys.size())) {
    history_.violations.push_back(fmt::format("a read returned only {} lists", read.lists.size()));
  }
  history_.reads.push_back(std::move(read));
}

Task<> AppendWorkload::run_lookup(SqlClient& client) {
  const int append_count = static_cast<int>(history_.appends.size());
  if (append_count == 0) co_return;
  const int element = append_count - 1 - draw_below(std::min(append_count, 10));
  const std::string id = history_.appends[element].transaction_id;
  if (id.empty()) co_return;
  const bool force_abort = draw_below(3) == 0;
  const Duration start_time = get_time();
  std::string status = co_await client.query_value(
      fmt::format("SELECT {}('{}')", force_abort ? "tessera_resolve_xact" : "pg_xact_status", id));
  if (force_abort && status == "in progress") {
    history_.violations.push_back(fmt::format("transaction {} was not resolved", id));
  }
  record_verdict(element, start_time, std::move(status));
}

void AppendWorkload::record_verdict(int element, Duration start_time, std::string status) {
  Duration max_clock_error{};
  for (const auto& worker : cluster_.workers) {
    max_clock_error = std::max(max_clock_error, worker.process.get_max_wall_clock_error());
  }
  history_.verdicts.push_back(
      {element, start_time, get_time(), max_clock_error, std::move(status)});
}

// The table `scratch` either does not exist or has all of its rows.
Task<> AppendWorkload::run_schema_change(SqlClient& client) {
  const std::string insert =
      fmt::format("INSERT INTO scratch SELECT n FROM generate_series(1, {}) n", kScratchRowCount);
  const std::array<std::string, 5> statements = {
      "CREATE TABLE scratch (id int PRIMARY KEY); " + insert,
      "SELECT create_distributed_table('scratch', 'id')", "TRUNCATE scratch; " + insert,
      "UPDATE scratch SET id = id", "DROP TABLE scratch"};
  try {
    if (draw_below(2) == 0)
      co_await client.execute_query(statements[draw_below(statements.size())]);
    const std::string row_count = co_await client.query_value("SELECT count(*) FROM scratch");
    if (std::stoi(row_count) != kScratchRowCount) {
      history_.violations.push_back(fmt::format("table scratch has {} rows", row_count));
    }
  } catch (const SqlError& error) {
    if (!format_sqlstate(error.sqlstate).starts_with("42P")) throw;
  }
}

Task<std::vector<std::string>> AppendWorkload::check_final_state(SqlClient& client) {
  for (int element = 0; std::cmp_less(element, history_.appends.size()); ++element) {
    const std::string& id = history_.appends[element].transaction_id;
    if (id.empty()) continue;
    // A transaction is in progress until its home shard notices that the connection is dead.
    while (true) {
      const Duration start_time = get_time();
      const TextRows rows =
          co_await client.execute_with_retries(fmt::format("SELECT pg_xact_status('{}')", id));
      record_verdict(element, start_time, rows[0][0]);
      if (rows[0][0] != "in progress") break;
      co_await client.get_loop().sleep_for(100ms);
    }
  }
  co_await client.execute_with_retries("UPDATE lists SET elements = elements");
  // TRUNCATE waits for every other holder of a lock on these tables.
  co_await client.execute_with_retries("TRUNCATE lists, attachments, tokens; ROLLBACK");
  co_await check_tokens(client);
  const TextRows counters = co_await client.execute_with_retries("SELECT value FROM counters");
  if (counters.at(0) != counters.at(1)) {
    history_.violations.push_back(fmt::format("table counters has unequal values {}", counters));
  }
  Lists lists;
  add_lists(co_await client.execute_with_retries("SELECT key, elements FROM lists"), lists);
  std::map<int, int> attachment_counts;
  for (const auto& row : co_await client.execute_with_retries(
           "SELECT element, count(*) FROM attachments GROUP BY element")) {
    attachment_counts[std::stoi(row[0])] = std::stoi(row[1]);
  }
  co_return check_history(history_, lists, attachment_counts);
}

}  // namespace tessera
