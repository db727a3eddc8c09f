#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <limits>
#include <string>
#include <tuple>

namespace tessera {

// The executions of one normalized statement. Times are in milliseconds.
struct StatementCounters {
  void add_call(double time, uint64_t call_row_count);
  // For a further Execute message of a suspended portal. It changes only the totals.
  void add_continuation(double time, uint64_t call_row_count);
  void merge_counters(const StatementCounters& other);
  [[nodiscard]] double compute_standard_deviation() const;

  uint64_t call_count = 0;
  uint64_t row_count = 0;
  double total_time = 0;
  double squared_time_sum = 0;
  double min_time = std::numeric_limits<double>::infinity();
  double max_time = 0;
  uint64_t all_worker_call_count = 0;
};

// One event loop's part of pg_stat_statements.
class StatementStatistics {
 public:
  // The role's OID, the database's OID and NormalizedStatement::query_id.
  using Key = std::tuple<uint32_t, uint32_t, uint64_t>;
  struct Entry {
    StatementCounters counters;
    // Ranks the entries for eviction. It is decayed at each eviction.
    double usage = 0;
    std::string text;
    // See suggest_global_indexes.
    std::string suggested_index{};
  };
  using Entries = absl::flat_hash_map<Key, Entry>;

  // PostgreSQL's default pg_stat_statements.max.
  static constexpr size_t kMaxEntryCount = 5000;

  // The results of both are valid until the next insertion or removal.
  Entry* find_entry(const Key& key) {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  // If the table is full, this first evicts its least used tenth.
  Entry& insert_entry(const Key& key, std::string text);
  // A part of `pattern` that is 0 matches every value.
  void remove_entries(const Key& pattern);
  [[nodiscard]] const Entries& get_entries() const { return entries_; }

 private:
  void evict_entries();

  Entries entries_;
};

}  // namespace tessera
