#include "coordinator/introspection/monitoring/statement_statistics.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace tessera {

void StatementCounters::add_call(double time, uint64_t call_row_count) {
  merge_counters({1, call_row_count, time, time * time, time, time});
}

void StatementCounters::add_continuation(double time, uint64_t call_row_count) {
  row_count += call_row_count;
  total_time += time;
}

void StatementCounters::merge_counters(const StatementCounters& other) {
  call_count += other.call_count;
  row_count += other.row_count;
  all_worker_call_count += other.all_worker_call_count;
  total_time += other.total_time;
  squared_time_sum += other.squared_time_sum;
  min_time = std::min(min_time, other.min_time);
  max_time = std::max(max_time, other.max_time);
}

double StatementCounters::compute_standard_deviation() const {
  if (call_count < 2) return 0;
  const auto count = static_cast<double>(call_count);
  const double mean = total_time / count;
  return std::sqrt(std::max(squared_time_sum / count - mean * mean, 0.0));
}

StatementStatistics::Entry& StatementStatistics::insert_entry(const Key& key, std::string text) {
  if (entries_.size() >= kMaxEntryCount) evict_entries();
  return entries_[key] = {.text = std::move(text)};
}

void StatementStatistics::remove_entries(const Key& pattern) {
  const auto matches = [](uint64_t expected, uint64_t actual) {
    return expected == 0 || expected == actual;
  };
  absl::erase_if(entries_, [&](const auto& entry) {
    const auto& [role_oid, database_oid, query_id] = entry.first;
    return matches(std::get<0>(pattern), role_oid) && matches(std::get<1>(pattern), database_oid) &&
           matches(std::get<2>(pattern), query_id);
  });
}

void StatementStatistics::evict_entries() {
  constexpr double kUsageDecay = 0.9;
  constexpr size_t kEvictionCount = kMaxEntryCount / 10;
  std::vector<std::pair<double, Key>> ranking;
  ranking.reserve(entries_.size());
  for (auto& [key, entry] : entries_) ranking.emplace_back(entry.usage *= kUsageDecay, key);
  std::ranges::nth_element(ranking, ranking.begin() + kEvictionCount);
  for (size_t index = 0; index < kEvictionCount; ++index) entries_.erase(ranking[index].second);
}

}  // namespace tessera
