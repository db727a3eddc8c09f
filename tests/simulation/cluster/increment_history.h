#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/event_loop.h"

namespace tessera {

// What the clients of one row have seen. Each transaction runs
// `UPDATE ... SET available = available + $1, price = price + $2 WHERE available >= $3`.
struct IncrementHistory {
  struct Transaction {
    int available_change = 0;
    int price_change = 0;
    int min_available = 0;
    std::optional<int> returned_price{};
    // The search tries the transactions in this order first.
    Duration end_time = Duration::max();
  };
  // Sorted indexes in `transactions`.
  using TransactionSet = std::vector<int>;

  int initial_available = 0;
  std::vector<Transaction> transactions{};
  // The sets that the row has been seen to include. The largest has all committed transactions.
  std::vector<TransactionSet> observed_sets{};
};

// PostgreSQL runs the transactions one at a time from their UPDATE on. Returns a violation unless
// there is an order in which each observed set is a prefix, each guard is true, and each returned
// price is the current one.
std::optional<std::string> find_order_violation(const IncrementHistory& history);

}  // namespace tessera
