#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace tessera {

// Learns which increments may speculate from what their transactions do afterwards, whether or not
// those did speculate. A statement is identified by SpeculationTraits::statement_hash. No result
// depends on it. There is one for each coordinator event loop.
class SpeculationPolicy {
 public:
  // A hidden increment needs no earlier commits, since a wrong guess costs only a rerun. Otherwise
  // each loop's first transactions would queue for the exclusive locks of the hottest rows.
  [[nodiscard]] bool allows_speculation(uint64_t statement_hash, bool is_hidden) const;

  // A transaction has gone from the statement to its commit through locked writes only.
  void record_commit(uint64_t statement_hash);
  // The very next statement of a transaction needed the exclusive lock, which costs only time.
  void record_revalidation(uint64_t statement_hash);
  // A transaction continued in a way in which speculation can cause 40001 or 40P01.
  void record_error_risk(uint64_t statement_hash);
  // Speculation may have caused such an error.
  void record_error(uint64_t statement_hash);

 private:
  struct Statement {
    // The calls of record_commit that it needs before it may speculate.
    uint64_t required_commit_count = 0;
    // One of its transactions could not have speculated.
    bool has_penalty = false;
  };

  Statement& open_statement(uint64_t statement_hash);
  // Returns the statement's required_commit_count.
  uint64_t& open_penalty(uint64_t statement_hash);

  absl::flat_hash_map<uint64_t, Statement> statements_;
};

}  // namespace tessera
