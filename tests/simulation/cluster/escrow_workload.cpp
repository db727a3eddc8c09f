#include "simulation/cluster/escrow_workload.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "simulation/cluster/savepoint_rollback.h"

namespace tessera {
namespace {

constexpr int kInitialBalance = 20;
constexpr int kMaxBalance = 45;
constexpr int kMaxAmount = 9;
// Two such rows fill a log entry.
constexpr int kLargeNoteSize = 140'000;
constexpr char kSelectRows[] = "SELECT id, balance, digits FROM wallets";

std::string make_escrow_change(bool is_enabled) {
  return fmt::format(
      "ALTER TABLE wallets ALTER balance SET (escrow = {0}), ALTER digits SET (escrow = {0})",
      is_enabled);
}

}  // namespace

Task<> EscrowWorkload::create_table(SqlClient& client) const {
  co_await client.execute_with_retries(fmt::format(
      "DROP TABLE IF EXISTS wallets;"
      "CREATE TABLE wallets (id int PRIMARY KEY, balance int NOT NULL CHECK (balance BETWEEN 0 AND "
      "{}), digits numeric, revision int, note text) WITH (speculative_increments);"
      "SELECT create_distributed_table('wallets', 'id');"
      "INSERT INTO wallets SELECT id, {}, 0, 0, repeat('x', {}) FROM generate_series(0, {}) id; {}",
      kMaxBalance, kInitialBalance, has_large_rows_ ? kLargeNoteSize : 1, account_count_ - 1,
      make_escrow_change(true)));
}

Task<> EscrowWorkload::run_operation(SqlClient& client) {
  const int choice = draw_below(200);
  if (choice < 130) co_return co_await run_transfer(client);
  if (choice < 192) co_return co_await run_read(client);
  co_await client.execute_query(
      choice < 199 ? fmt::format("UPDATE wallets SET revision = revision + 1 WHERE id = {}",
                                 draw_below(account_count_))
                   : make_escrow_change(draw_below(4) != 0));
}

Task<> EscrowWorkload::run_transfer(SqlClient& client) {
  const int number = static_cast<int>(transfers_.size());
  Transfer& transfer = transfers_.emplace_back();
  for (int count = draw_below(6) == 0 ? 2 : 1; count > 0; --count) {
    const int amount = 1 + draw_below(kMaxAmount);
    transfer.amounts[draw_below(account_count_)] -= amount;
    transfer.amounts[draw_below(account_count_)] += amount;
  }
  try {
    if (draw_below(3) == 0) {
      co_await transfer_in_one_statement(client, number);
    } else if (!co_await transfer_in_block(client, number)) {
      transfer.is_aborted = true;
      co_return;
    }
    transfer.acknowledgement_time = get_time();
    ++path_counts_["acknowledged transfer"];
  } catch (const SqlError& error) {
    transfer.is_aborted = error.sqlstate != SqlState::kTransactionResolutionUnknown;
    throw;
  }
}

Task<> EscrowWorkload::transfer_in_one_statement(SqlClient& client, int number) {
  std::vector<int> accounts;
  std::string cases;
  for (const auto& [account, amount] : transfers_[number].amounts) {
    accounts.push_back(account);
    cases += fmt::format(" WHEN {} THEN {}", account, amount);
  }
  co_await client.execute_query(
      fmt::format("UPDATE wallets SET balance = balance + CASE id{} END, digits = digits + 1e{} "
                  "WHERE id IN ({})",
                  cases, number, fmt::join(accounts, ", ")));
}

Task<bool> EscrowWorkload::transfer_in_block(SqlClient& client, int number) {
  std::vector<std::pair<int, int>> changes(transfers_[number].amounts.begin(),
                                           transfers_[number].amounts.end());
  if (draw_below(2) == 0) std::ranges::reverse(changes);
  co_await client.execute_query(draw_below(6) == 0 ? "BEGIN ISOLATION LEVEL REPEATABLE READ"
                                                   : "BEGIN");
  for (const auto& [account, amount] : changes) {
    co_await change_account(client, number, account, amount);
    if (draw_below(5) == 0) {
      co_await run_and_roll_back(
          client, fmt::format("UPDATE wallets SET balance = balance - {}, digits = digits + 1e{} "
                              "WHERE id IN ({}, {}) {}",
                              amount, number, changes.front().first, changes.back().first,
                              draw_below(3) == 0 ? "RETURNING balance" : ""));
    }
    if (draw_below(8) == 0) {
      Read read;
      add_rows(
          co_await client.execute_query(fmt::format("{} WHERE id = {} {}", kSelectRows, account,
                                                    draw_below(4) == 0 ? "FOR UPDATE" : "")),
          read);
      if (!read.transfers[account].contains(number)) {
        violations_.push_back(fmt::format("transfer {} does not see its own increment", number));
      }
    }
    if (draw_below(80) == 0) co_await client.get_loop().sleep_for(draw_below(3000) * 1ms);
  }
  const bool commits = draw_below(10) != 0;
  co_await client.execute_query(commits ? "COMMIT" : "ROLLBACK");
  co_return commits;
}

Task<> EscrowWorkload::change_account(SqlClient& client, int number, int account, int amount) {
  const auto make_update = [account](const std::string& assignments) {
    return fmt::format("UPDATE wallets SET {} WHERE id = {}", assignments, account);
  };
  const std::string add_digit = fmt::format("digits = digits + 1e{}", number);
  const int choice = draw_below(16);
  if (choice == 0) {
    // An increment, and then a write of what the exclusive lock protects.
    const std::string balance = co_await client.query_value(
        fmt::format("{}; SELECT balance FROM wallets WHERE id = {} FOR UPDATE",
                    make_update(add_digit), account));
    co_await client.execute_query(make_update(fmt::format("balance = {} + {}", balance, amount)));
  } else if (choice < 4) {
    // Two statements, either of which can be exclusive.
    for (const std::string& assignment :
         {add_digit, fmt::format("balance = {} + balance", amount)}) {
      co_await client.execute_query(make_update(assignment) +
                                    (draw_below(4) == 0 ? " RETURNING balance" : ""));
    }
  } else if (choice == 4) {
    // The transaction's total changes its sign.
    co_await client.execute_query(make_update(fmt::format("balance = balance - {}", amount)));
    co_await client.execute_query(
        make_update(fmt::format("balance = balance + {}, {}", 2 * amount, add_digit)));
  } else {
    co_await client.execute_query(
        make_update(fmt::format("balance = balance + {}, {}", amount, add_digit)));
  }
}

Task<> EscrowWorkload::run_read(SqlClient& client) {
  Read read{.start_time = get_time()};
  const auto make_point_query = [this] {
    return fmt::format("{} WHERE id = {}", kSelectRows, draw_below(account_count_));
  };
  const int choice = draw_below(5);
  if (choice == 0) {
    co_await client.execute_query("BEGIN ISOLATION LEVEL REPEATABLE READ");
    for (int count = 0; count < 3; ++count) {
      add_rows(co_await client.execute_query(make_point_query()), read);
      if (draw_below(20) == 0) co_await client.get_loop().sleep_for(draw_below(4000) * 1ms);
    }
    co_await client.execute_query("COMMIT");
  } else {
    add_rows(co_await client.execute_query(choice < 3 ? make_point_query() : kSelectRows), read);
  }
  reads_.push_back(std::move(read));
}

void EscrowWorkload::add_rows(const TextRows& rows, Read& read) {
  if (rows.empty()) violations_.emplace_back("a read returned no row");
  for (const auto& row : rows) {
    const int account = std::stoi(row[0]);
    const int balance = std::stoi(row[1]);
    const std::string& digits = row[2];
    std::set<int> numbers;
    int expected_balance = kInitialBalance;
    for (int number = 0; std::cmp_less(number, digits.size()); ++number) {
      const char digit = digits[digits.size() - 1 - number];
      if (digit == '0') continue;
      if (digit != '1' || !transfers_.at(number).amounts.contains(account)) {
        violations_.push_back(
            fmt::format("account {} has digit {} for transfer {}", account, digit, number));
        continue;
      }
      numbers.insert(number);
      expected_balance += transfers_[number].amounts[account];
    }
    if (balance != expected_balance || balance < 0 || balance > kMaxBalance) {
      violations_.push_back(fmt::format("account {} has balance {}; its transfers give {}", account,
                                        balance, expected_balance));
    }
    if (read.transfers.try_emplace(account, numbers).first->second != numbers) {
      violations_.push_back(fmt::format("account {} changed within one snapshot", account));
    }
  }
}

void EscrowWorkload::check_read(const Read& read, const Read& final_read) {
  for (int number = 0; std::cmp_less(number, transfers_.size()); ++number) {
    const Transfer& transfer = transfers_[number];
    std::optional<bool> is_included;
    for (const auto& [account, amount] : transfer.amounts) {
      const auto row = read.transfers.find(account);
      if (row == read.transfers.end()) continue;
      const bool has_transfer = row->second.contains(number);
      const char* problem = nullptr;
      if (has_transfer != is_included.value_or(has_transfer)) problem = "is partly visible";
      if (has_transfer && transfer.is_aborted) problem = "is visible although it aborted";
      if (has_transfer && !final_read.transfers.at(account).contains(number)) problem = "is lost";
      if (!has_transfer && transfer.acknowledgement_time < read.start_time) problem = "is missing";
      if (problem != nullptr) {
        violations_.push_back(fmt::format("at {} ms, transfer {} of account {} {}",
                                          read.start_time / 1ms, number, account, problem));
      }
      is_included = has_transfer;
    }
  }
}

// Of two snapshots of a row, one includes the other.
void EscrowWorkload::check_read_order() {
  for (int account = 0; account < account_count_; ++account) {
    std::vector<const std::set<int>*> versions;
    for (const Read& read : reads_) {
      if (read.transfers.contains(account)) versions.push_back(&read.transfers.at(account));
    }
    std::ranges::sort(versions, {}, [](const auto* version) { return version->size(); });
    for (size_t index = 1; index < versions.size(); ++index) {
      if (!std::ranges::includes(*versions[index], *versions[index - 1])) {
        violations_.push_back(
            fmt::format("two reads of account {} disagree on the order", account));
      }
    }
  }
}

Task<std::vector<std::string>> EscrowWorkload::check_final_state(SqlClient& client) {
  // The exclusive locks wait for every pending increment.
  co_await client.execute_with_retries("UPDATE wallets SET revision = 0");
  Read final_read{.start_time = get_time()};
  add_rows(co_await client.execute_with_retries(kSelectRows), final_read);
  reads_.push_back(final_read);
  for (const Read& read : reads_) check_read(read, final_read);
  check_read_order();
  co_return violations_;
}

}  // namespace tessera
