#include "simulation/cluster/increment_history.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <set>

namespace tessera {
namespace {

using TransactionSet = IncrementHistory::TransactionSet;

constexpr size_t kMaxSearchStateCount = 1'000'000;

struct RowState {
  int available = 0;
  int price = 0;
};

// Applies `remaining` to `row` in a valid order, if there is one. Increments commute, so the state
// of the search is the remaining set.
bool apply_in_valid_order(const IncrementHistory& history, const std::vector<int>& remaining,
                          RowState& row, std::set<std::vector<int>>& visited) {
  if (remaining.empty()) return true;
  if (visited.size() == kMaxSearchStateCount || !visited.insert(remaining).second) return false;
  // Prices only rise.
  if (std::ranges::any_of(remaining, [&](int index) {
        return history.transactions[index].returned_price.value_or(row.price) < row.price;
      })) {
    return false;
  }
  for (const int index : remaining) {
    const auto& next = history.transactions[index];
    if (row.available < next.min_available ||
        next.returned_price.value_or(row.price) != row.price) {
      continue;
    }
    std::vector<int> others = remaining;
    std::erase(others, index);
    RowState next_row{row.available + next.available_change, row.price + next.price_change};
    if (apply_in_valid_order(history, others, next_row, visited)) {
      row = next_row;
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<std::string> find_order_violation(const IncrementHistory& history) {
  std::vector<TransactionSet> prefixes = history.observed_sets;
  std::ranges::sort(prefixes, {}, &TransactionSet::size);
  RowState row{.available = history.initial_available};
  TransactionSet previous;
  for (TransactionSet& prefix : prefixes) {
    std::vector<int> added;
    std::ranges::set_difference(prefix, previous, std::back_inserter(added));
    if (previous.size() + added.size() != prefix.size()) {
      return fmt::format("two reads disagree about the order of transactions {}", added);
    }
    std::ranges::sort(added, {}, [&](int index) { return history.transactions[index].end_time; });
    if (std::set<std::vector<int>> visited; !apply_in_valid_order(history, added, row, visited)) {
      return fmt::format(
          "no order of transactions {} gives their results from available={}, "
          "price={} ({} states searched)",
          added, row.available, row.price, visited.size());
    }
    previous = std::move(prefix);
  }
  return std::nullopt;
}

}  // namespace tessera
