#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace tessera {

// Learns which increments may speculate from what their transactions do afterwards, whether or not
// those did speculate. A statement is identified by SpeculationTraits::statement_hash. No result
// depends on it. There is one for each coordinator event loop.
class SpeculationPolicy {
 public:
  [[nodiscard]] bool allows_speculation(uint64_t statement_hash) const;

  // A transaction has gone from the statement to its commit through locked writes only.
  void record_commit(uint64_t statement_hash);
  // The very next statement of a transaction needed the exclusive lock, which costs only time.
  void record_revalidation(uint64_t statement_hash);
  // A transaction continued in a way in which speculation can cause 40001 or 40P01.
  void record_error_risk(uint64_t statement_hash);
  // Speculation may have caused such an error.
  void record_error(uint64_t statement_hash);

 private:
  uint64_t& open_required_count(uint64_t statement_hash);

  // The calls of record_commit that each statement needs before it may speculate.
  absl::flat_hash_map<uint64_t, uint64_t> required_commit_counts_;
};

}  // namespace tessera
