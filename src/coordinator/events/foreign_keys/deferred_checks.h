#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sql/plan/reference_changes.h"

namespace tessera {

// Returns the table that has the foreign key of `change`.
QualifiedName get_referencing_table(const ReferenceChange& change);

// Replaces the table name `old_name` in the keys from and to `table`.
void replace_key_table_name(RelationDescriptor& table, const QualifiedName& old_name,
                            const QualifiedName& new_name);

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
    size_t replaced_count = 0;
  };

  [[nodiscard]] bool is_deferred(const ReferenceChange& change) const;
  [[nodiscard]] bool is_deferred(uint32_t oid, ConstraintTiming timing) const;
  [[nodiscard]] bool has_checks() const { return checks_.size() > taken_indexes_.size(); }
  // Throws 55006, naming `command`, if a change of `table` awaits its check.
  void reject_pending_checks(const RelationDescriptor& table, std::string_view command) const;
  [[nodiscard]] size_t get_memory_size() const {
    return checks_.empty() ? 0 : checks_.back().total_byte_count;
  }
  Modes& get_modes() { return modes_; }

  // Throws 53200 if the transaction's checks need too much memory.
  void add_check(ReferenceChange change);
  // Makes the checks refer to the table `old_name` as `new_name`.
  void follow_rename(const QualifiedName& old_name, const QualifiedName& new_name);
  // Returns the checks that are no longer deferred, merged by key and kind.
  std::vector<ReferenceChange> take_immediate_checks();

  [[nodiscard]] Mark create_mark() const {
    return {checks_.size(), taken_indexes_.size(), modes_, replaced_relations_.size()};
  }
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
  // The undo log of follow_rename: the index of a check, and its previous relation.
  std::vector<std::pair<size_t, std::shared_ptr<const RelationDescriptor>>> replaced_relations_;
};

}  // namespace tessera
