#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

namespace tessera {

struct PlanNode;
struct StatementPlan;

// One event loop's part of pg_stat_database, pg_stat_user_tables and pg_stat_user_indexes.
class UsageCounters {
 public:
  enum class Event : uint8_t {
    // These two belong to a database.
    kCommit,
    kRollback,
    // Of a table.
    kSequentialScan,
    // Of an index.
    kIndexScan,
  };
  // By the OID of the object.
  using Counts = absl::flat_hash_map<std::pair<uint32_t, Event>, uint64_t>;

  void record_event(uint32_t oid, Event event);
  // Counts each Scan of `plan` once, however many shards and keys it reads.
  void record_scans(const StatementPlan& plan);
  [[nodiscard]] const Counts& get_counts() const { return counts_; }

 private:
  void record_scans(const PlanNode* node);

  Counts counts_;
};

}  // namespace tessera
