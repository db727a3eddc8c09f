#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sql/plan/reference_changes.h"

namespace tessera {

// Returns the table that has the foreign key of `change`.
uint32_t get_referencing_table_oid(const ReferenceChange& change);

// The foreign key checks that one transaction has postponed, and its SET CONSTRAINTS.
class DeferredChecks {
 public:
  // Whether deferrable constraints are deferred, where SET CONSTRAINTS has said so.
  struct Modes {
    std::optional<bool> for_all;
    // By the OID of the foreign key or the index.
    std::map<uint32_t, bool> by_oid;
  };
  // The state at a savepoint.
  struct Mark {
    size_t check_count = 0;
    size_t taken_count = 0;
    Modes modes;
  };

  [[nodiscard]] bool is_deferred(const ReferenceChange& change) const;
  [[nodiscard]] bool is_deferred(uint32_t oid, ConstraintTiming timing) const;
  [[nodiscard]] bool has_checks() const { return checks_.size() > taken_indexes_.size(); }
  [[nodiscard]] bool has_checks(const RelationDescriptor& table) const;
  [[nodiscard]] size_t get_memory_size() const {
    return checks_.empty() ? 0 : checks_.back().total_byte_count;
  }
  Modes& get_modes() { return modes_; }

  // Throws 53200 if the transaction's checks need too much memory.
  void add_check(ReferenceChange change);
  // Returns the checks that are no longer deferred, merged by key and kind.
  std::vector<ReferenceChange> take_immediate_checks();

  [[nodiscard]] Mark create_mark() const { return {checks_.size(), taken_indexes_.size(), modes_}; }
  void restore_mark(const Mark& mark);

 private:
  struct Check {
    ReferenceChange change;
    // The memory of this check and all earlier ones.
    size_t total_byte_count = 0;
    bool is_taken = false;
  };

  std::vector<Check> checks_;
  // A rollback to a savepoint makes the checks that have run since then pending again.
  std::vector<size_t> taken_indexes_;
  Modes modes_;
};

}  // namespace tessera
