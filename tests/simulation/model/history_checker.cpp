#include "simulation/model/history_checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "simulation/model/dependency_graph.h"

namespace tessera::model {
namespace {

constexpr size_t kMaxViolationCount = 3;

std::string format_key(const RowKey& key) {
  return fmt::format("{}[{}]", kTableNames[static_cast<int>(key.table)], key.id);
}

// Each phase relies on the earlier ones, and runs only if they have found nothing.
class HistoryChecker {
 public:
  HistoryChecker(const History& history, const RowStates& final_rows)
      : history_(history),
        final_rows_(final_rows),
        transaction_count_(history.transactions.size()),
        committed_(transaction_count_),
        graph_(transaction_count_) {}

  std::vector<std::string> find_violations() {
    for (const auto& [key, row] : final_rows_) index_final_row(key, row);
    run_phase(&HistoryChecker::check_atomicity);
    run_phase(&HistoryChecker::check_statuses);
    run_phase(&HistoryChecker::check_returned_rows);
    check_cycles("write-write and write-read dependencies");
    run_phase(&HistoryChecker::check_snapshots);
    check_cycles("the dependencies of SERIALIZABLE transactions");
    return std::move(violations_);
  }

 private:
  void run_phase(void (HistoryChecker::*check_transaction)(size_t)) {
    if (!violations_.empty()) return;
    for (size_t index = 0; index < transaction_count_; ++index) (this->*check_transaction)(index);
  }

  [[nodiscard]] size_t get_writer(int write_id) const {
    return history_.writes.at(write_id).transaction_index;
  }

  void index_final_row(const RowKey& key, const RowState& row) {
    check_amount(key, row, {});
    for (size_t position = 0; position < row.write_ids.size(); ++position) {
      const int write_id = row.write_ids[position];
      ++stored_counts_[{write_id, key}];
      committed_.set(get_writer(write_id));
      if (key.table != Table::kAccounts || position == 0) continue;
      const size_t previous_writer = get_writer(row.write_ids[position - 1]);
      if (previous_writer == get_writer(write_id)) continue;
      graph_.add_edge(previous_writer, get_writer(write_id));
      previous_writers_[write_id].push_back(previous_writer);
    }
  }

  // The deltas of each transaction add up to 0, so this and atomic visibility conserve money.
  void check_amount(const RowKey& key, const RowState& row, const std::vector<size_t>& readers) {
    int64_t expected_amount = kInitialAmounts[static_cast<int>(key.table)];
    for (const int write_id : row.write_ids) {
      const auto& deltas = history_.writes.at(write_id).deltas;
      const auto delta = deltas.find(key);
      if (delta == deltas.end()) {
        return report_violation({get_writer(write_id)}, "write {} changed the unrelated row {}",
                                write_id, format_key(key));
      }
      expected_amount += delta->second;
    }
    if (row.amount != expected_amount) {
      report_violation(readers, "{} has the amount {}, but its writes {} give {}", format_key(key),
                       row.amount, row.write_ids, expected_amount);
    }
    if (key.table == Table::kCounters && row.amount < 0) {
      report_violation(readers, "{} violates its CHECK with {}", format_key(key), row.amount);
    }
  }

  void check_atomicity(size_t index) {
    const Transaction& transaction = history_.transactions[index];
    if (transaction.outcome == Outcome::kCommitted) committed_.set(index);
    if (!committed_[index]) return;
    if (transaction.outcome == Outcome::kNotCommitted) {
      return report_violation({index}, "a transaction that failed or rolled back is stored");
    }
    for (const int write_id : transaction.write_ids) {
      const Write& write = history_.writes[write_id];
      const int expected_count = write.is_rolled_back ? 0 : 1;
      for (const auto& [key, delta] : write.deltas) {
        const int count = stored_counts_[{write_id, key}];
        if (count == expected_count) continue;
        return report_violation({index}, "write {} is stored {} times in {}, expected {}", write_id,
                                count, format_key(key), expected_count);
      }
    }
  }

  void check_statuses(size_t index) {
    const Transaction& transaction = history_.transactions[index];
    if (transaction.transaction_id.empty()) return;
    const auto [owner, is_new] = id_owners_.emplace(transaction.transaction_id, index);
    if (!is_new) report_violation({owner->second, index}, "id {} was used twice", owner->first);
    // Without writes, the rows do not show whether the transaction has committed.
    if (transaction.outcome != Outcome::kNotCommitted &&
        std::ranges::all_of(transaction.write_ids,
                            [&](int id) { return history_.writes[id].is_rolled_back; })) {
      return;
    }
    const std::string expected_status = committed_[index] ? "committed" : "aborted";
    Duration decision_time = transaction.acknowledgement_time;
    for (const StatusLookup& lookup : transaction.status_lookups) {
      if (lookup.status == expected_status) {
        decision_time = std::min(decision_time, lookup.end_time);
      } else if (lookup.status != "in progress" || lookup.start_time > decision_time) {
        return report_violation({index}, R"(the transaction status was "{}", expected "{}")",
                                lookup.status, expected_status);
      }
    }
  }

  void check_returned_rows(size_t index) {
    for (const Read& read : history_.transactions[index].reads) {
      for (const auto& [key, row] : read.rows) {
        check_amount(key, row, {index});
        check_own_writes(index, read, key);
        check_other_writes(index, key, row);
      }
    }
  }

  void check_own_writes(size_t reader, const Read& read, const RowKey& key) {
    std::vector<int> expected_ids = read.own_write_ids;
    std::erase_if(expected_ids, [&](int id) { return !history_.writes[id].deltas.contains(key); });
    std::vector<int> own_ids = read.rows.at(key).write_ids;
    std::erase_if(own_ids, [&](int id) { return get_writer(id) != reader; });
    if (std::ranges::is_permutation(own_ids, expected_ids)) return;
    report_violation({reader}, "a read of {} returned the own writes {}, expected {}",
                     format_key(key), own_ids, expected_ids);
  }

  void check_other_writes(size_t reader, const RowKey& key, const RowState& row) {
    const std::vector<int>& final_ids = final_rows_.at(key).write_ids;
    std::vector<bool> is_expected = make_write_set(final_ids);
    size_t position = 0;
    for (const int write_id : row.write_ids) {
      const size_t writer = get_writer(write_id);
      if (writer == reader) continue;
      if (!is_expected[write_id]) {
        return report_violation({reader, writer},
                                "a read of {} returned write {} uncommitted or twice",
                                format_key(key), write_id);
      }
      if (key.table == Table::kAccounts && final_ids[position] != write_id) {
        return report_violation({reader, writer, get_writer(final_ids[position])},
                                "a read of {} returned write {} where write {} is stored",
                                format_key(key), write_id, final_ids[position]);
      }
      is_expected[write_id] = false;
      ++position;
      graph_.add_edge(writer, reader);
    }
  }

  [[nodiscard]] std::vector<bool> make_write_set(const std::vector<int>& write_ids) const {
    std::vector<bool> is_member(history_.writes.size());
    for (const int write_id : write_ids) is_member[write_id] = true;
    return is_member;
  }

  void check_cycles(std::string_view description) {
    if (!violations_.empty()) return;
    const std::vector<size_t> cycle = graph_.compute_closure();
    if (!cycle.empty()) report_violation(cycle, "{} form the cycle {}", description, cycle);
  }

  void check_snapshots(size_t index) {
    const Transaction& transaction = history_.transactions[index];
    if (transaction.reads.empty()) return;
    if (transaction.isolation != Isolation::kReadCommitted) {
      TransactionSet required = graph_.get_ancestors(index);
      return check_snapshot(index, transaction.reads, required);
    }
    // A statement sees what earlier statements have seen or overwritten.
    TransactionSet required(transaction_count_);
    for (const Read& read : transaction.reads) {
      // A failover can release some of a statement's locks, and then prevents the commit.
      if (read.is_locking && !committed_[index]) continue;
      for (const int write_id : read.own_write_ids) {
        for (const size_t writer : previous_writers_[write_id]) {
          required |= graph_.get_ancestors(writer);
        }
      }
      check_snapshot(index, {&read, 1}, required);
    }
  }

  // `reads` share a snapshot, which must include `required`. Adds what it includes to `required`.
  void check_snapshot(size_t reader, std::span<const Read> reads, TransactionSet& required) {
    TransactionSet visible(transaction_count_);
    std::map<size_t, RowKey> missed_rows;
    for (const Read& read : reads) {
      for (const auto& [key, row] : read.rows) {
        const std::vector<bool> is_returned = make_write_set(row.write_ids);
        for (const int write_id : final_rows_.at(key).write_ids) {
          const size_t writer = get_writer(write_id);
          if (writer == reader) continue;
          if (!is_returned[write_id]) {
            missed_rows.try_emplace(writer, key);
          } else if (!visible.test_set(writer)) {
            required |= graph_.get_ancestors(writer);
          }
        }
      }
    }
    for (const auto& [writer, key] : missed_rows) {
      const char* reason = nullptr;
      if (visible[writer]) {
        reason = "of which it includes another write";
      } else if (history_.transactions[writer].acknowledgement_time < reads[0].start_time) {
        reason = "which was acknowledged earlier";
      } else if (required[writer]) {
        reason = "which precedes a write that the reader has seen or overwritten";
      } else {
        if (is_serialized(reader) && is_serialized(writer)) graph_.add_edge(reader, writer);
        continue;
      }
      return report_violation({reader, writer}, "a snapshot of {} misses transaction {}, {}",
                              format_key(key), writer, reason);
    }
  }

  [[nodiscard]] bool is_serialized(size_t index) const {
    return committed_[index] && history_.transactions[index].isolation == Isolation::kSerializable;
  }

  template <typename... Arguments>
  void report_violation(const std::vector<size_t>& transaction_indexes,
                        fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (violations_.size() == kMaxViolationCount) return;
    std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
    for (const size_t index : transaction_indexes) text += describe_transaction(history_, index);
    violations_.push_back(std::move(text));
  }

  const History& history_;
  const RowStates& final_rows_;
  const size_t transaction_count_;
  // The transactions that are stored or acknowledged.
  TransactionSet committed_;
  DependencyGraph graph_;
  // By write id and row.
  std::map<std::pair<int, RowKey>, int> stored_counts_;
  // By write id: the other transactions whose row versions it replaced.
  std::map<int, std::vector<size_t>> previous_writers_;
  std::map<std::string, size_t> id_owners_;
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> check_history(const History& history, const RowStates& final_rows) {
  return HistoryChecker(history, final_rows).find_violations();
}

std::string describe_transaction(const History& history, size_t index) {
  return fmt::format("\n  transaction {}:{}", index, history.transactions[index].trace);
}

}  // namespace tessera::model
