#pragma once

#include "transaction/participant/state/key_changes.h"

namespace tessera {

// The totals and key changes of a transaction's writes on one shard. The values are in the
// RowEntries of its LockSet.
class WriteSet {
 public:
  struct Totals {
    size_t byte_count = 0;
    bool has_changes = false;
    bool has_increments = false;
  };
  // The state to which a rollback returns.
  struct Mark {
    Totals totals;
    size_t key_operation_count = 0;
  };

  // A change of a relation's version is a write of 0 bytes.
  void record_write(size_t byte_count) {
    totals_.byte_count += byte_count;
    totals_.has_changes = true;
  }
  // Only `kept_byte_count` of the written bytes are still in memory.
  void record_spill(size_t kept_byte_count) {
    totals_.byte_count = kept_byte_count;
    key_changes_.limit_operations();
  }
  void record_increment() { totals_.has_increments = true; }
  void record_reused_key() { has_reused_keys_ = true; }
  uint64_t generate_row_number() { return generated_key_count_++; }
  [[nodiscard]] uint64_t get_generated_key_count() const { return generated_key_count_; }
  void set_generated_key_count(uint64_t count) { generated_key_count_ = count; }

  [[nodiscard]] Mark create_mark() const { return {totals_, key_changes_.get_operation_count()}; }
  void restore_mark(const Mark& mark) {
    totals_ = mark.totals;
    key_changes_.truncate_operations(mark.key_operation_count);
  }

  [[nodiscard]] size_t get_byte_count() const { return totals_.byte_count; }
  [[nodiscard]] bool has_changes() const { return totals_.has_changes; }
  [[nodiscard]] bool has_increments() const { return totals_.has_increments; }
  // Whether a row has had RowEntry::Deletion::kAfterSnapshot.
  [[nodiscard]] bool has_reused_keys() const { return has_reused_keys_; }
  PendingKeyChanges& get_key_changes() { return key_changes_; }
  [[nodiscard]] const PendingKeyChanges& get_key_changes() const { return key_changes_; }

 private:
  Totals totals_;
  bool has_reused_keys_ = false;
  uint64_t generated_key_count_ = 0;
  PendingKeyChanges key_changes_;
};

}  // namespace tessera
