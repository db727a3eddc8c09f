#include "simulation/cluster/history.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace tessera {
namespace {

using Outcome = AppendRecord::Outcome;

class HistoryChecker {
 public:
  HistoryChecker(const History& history, const Lists& final_lists)
      : history_(history), final_lists_(final_lists), violations_(history.violations) {
    for (const auto& [key, elements] : final_lists) {
      for (size_t index = 0; index < elements.size(); ++index) {
        if (index > 0) successors_[elements[index - 1]].push_back(elements[index]);
        if (!indexes_[elements[index]].emplace(key, index).second) {
          report_violation("element {} appears twice in list {}", elements[index], key);
        }
      }
    }
  }

  void check_appends(const std::map<int, int>& attachment_counts) {
    for (int element = 0; std::cmp_less(element, history_.appends.size()); ++element) {
      const AppendRecord& append = history_.appends[element];
      const auto attachments = attachment_counts.find(element);
      const int attachment_count = attachments == attachment_counts.end() ? 0 : attachments->second;
      const bool is_stored = indexes_.contains(element) || attachment_count > 0;
      if (is_stored && (indexes_[element].size() != append.keys.size() ||
                        attachment_count != append.attachment_count)) {
        report_violation("element {} is stored in part", element);
      }
      if (append.outcome == (is_stored ? Outcome::kAborted : Outcome::kCommitted)) {
        report_violation("element {} is {}", element,
                         is_stored ? "stored after an abort" : "lost after a commit");
      }
    }
  }

  void check_read(const ReadRecord& read) {
    for (const auto& [key, elements] : read.lists) {
      const std::vector<int>& final_elements = final_lists_.at(key);
      if (elements.size() > final_elements.size() ||
          !std::equal(elements.begin(), elements.end(), final_elements.begin())) {
        report_violation("list {} was read as {}, not a prefix of {}", key, elements,
                         final_elements);
        continue;
      }
      for (size_t index = elements.size(); index < final_elements.size(); ++index) {
        check_unseen_element(read, key, final_elements[index]);
      }
    }
  }

  // A write-write edge leads from an element to the next one of a list.
  void check_write_cycles() {
    for (const auto& [element, indexes] : indexes_) {
      std::vector<bool>& is_reachable = is_reachable_[element];
      is_reachable.resize(history_.appends.size());
      for (std::vector<int> stack = {element}; !stack.empty();) {
        const std::vector<int>& successors = successors_[stack.back()];
        stack.pop_back();
        for (const int successor : successors) {
          if (!is_reachable[successor]) stack.push_back(successor);
          is_reachable[successor] = true;
        }
      }
      if (is_reachable[element]) report_violation("element {} is on a write-write cycle", element);
    }
  }

  // Finds cycles of a read-write edge from `read`, write-write edges, and a write-read edge back.
  void check_read_cycles(const ReadRecord& read) {
    for (const auto& [key, elements] : read.lists) {
      if (elements.size() >= final_lists_.at(key).size()) continue;
      const int unseen_element = final_lists_.at(key)[elements.size()];
      for (const auto& [other_key, other_elements] : read.lists) {
        if (!other_elements.empty() && is_reachable_.at(unseen_element)[other_elements.back()]) {
          report_violation("a read saw element {} but not element {}, on which it depends",
                           other_elements.back(), unseen_element);
        }
      }
    }
  }

  // Snapshots of all lists are totally ordered.
  void check_snapshot_order() {
    std::vector<std::vector<size_t>> snapshots;
    for (const ReadRecord& read : history_.reads) {
      if (read.lists.size() != final_lists_.size()) continue;
      auto& sizes = snapshots.emplace_back();
      for (const auto& [key, elements] : read.lists) sizes.push_back(elements.size());
    }
    std::ranges::sort(snapshots);
    for (size_t index = 1; index < snapshots.size(); ++index) {
      if (!std::ranges::equal(snapshots[index - 1], snapshots[index], std::less_equal())) {
        report_violation("snapshots with list sizes {} and {} have no order", snapshots[index - 1],
                         snapshots[index]);
      }
    }
  }

  void check_verdict(const VerdictRecord& verdict) {
    const AppendRecord& append = history_.appends[verdict.element];
    if (verdict.status != "in progress") {
      final_verdict_times_.emplace(verdict.element, verdict.end_time);
    } else if (final_verdict_times_.contains(verdict.element) &&
               final_verdict_times_.at(verdict.element) < verdict.start_time) {
      report_violation("element {} is in progress after a final verdict", verdict.element);
    }
    if (verdict.status.empty()) {
      // One wall clock gives the commit timestamp, and another can decide its expiry.
      const Duration max_age = verdict.end_time - append.start_time + 2 * verdict.max_clock_error;
      if (max_age < history_.decision_retention) {
        report_violation(
            "the verdict of element {} expired within {} ns, before the retention period",
            verdict.element, max_age.count());
      }
      return;
    }
    const bool is_valid =
        verdict.status == "in progress"
            ? !was_acknowledged_before(append, verdict.start_time)
            : verdict.status == (indexes_.contains(verdict.element) ? "committed" : "aborted");
    if (!is_valid) {
      report_violation("element {} got the wrong verdict \"{}\"", verdict.element, verdict.status);
    }
  }

  std::vector<std::string> take_violations() { return std::move(violations_); }

 private:
  static bool was_acknowledged_before(const AppendRecord& append, Duration time) {
    return append.outcome == Outcome::kCommitted && append.end_time < time;
  }

  void check_unseen_element(const ReadRecord& read, int key, int element) {
    if (was_acknowledged_before(history_.appends[element], read.start_time)) {
      report_violation("a read of list {} at {} ns missed the acknowledged element {}", key,
                       read.start_time.count(), element);
    }
    for (const auto& [other_key, index] : indexes_.at(element)) {
      const auto other = read.lists.find(other_key);
      if (other != read.lists.end() && index < other->second.size()) {
        report_violation("a read saw element {} in list {} but not in list {}", element, other_key,
                         key);
      }
    }
  }

  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    violations_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const History& history_;
  const Lists& final_lists_;
  // An element's index in each final list that has it.
  std::map<int, std::map<int, size_t>> indexes_;
  std::map<int, std::vector<int>> successors_;
  // For each stored element, the elements that write-write edges lead to.
  std::map<int, std::vector<bool>> is_reachable_;
  // When each element first got a verdict other than "in progress".
  std::map<int, Duration> final_verdict_times_;
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> check_history(const History& history, const Lists& final_lists,
                                       const std::map<int, int>& attachment_counts) {
  HistoryChecker checker(history, final_lists);
  checker.check_appends(attachment_counts);
  checker.check_write_cycles();
  for (const ReadRecord& read : history.reads) {
    checker.check_read(read);
    checker.check_read_cycles(read);
  }
  checker.check_snapshot_order();
  for (const VerdictRecord& verdict : history.verdicts) checker.check_verdict(verdict);
  return checker.take_violations();
}

}  // namespace tessera
