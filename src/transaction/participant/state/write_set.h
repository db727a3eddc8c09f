#pragma once

#include <cstddef>
#include <cstdint>

namespace tessera {

// The totals of a transaction's writes on one shard. The values are in the
// RowEntries of its LockSet.
class WriteSet {
 public:
  struct Totals {
    size_t byte_count = 0;
    bool has_changes = false;
    bool has_increments = false;
  };

  // A change of a relation's version is a write of 0 bytes.
  void record_write(size_t byte_count) {
    totals_.byte_count += byte_count;
    totals_.has_changes = true;
  }
  // Only `kept_byte_count` of the written bytes are still in memory.
  void record_spill(size_t kept_byte_count) { totals_.byte_count = kept_byte_count; }
  void record_increment() { totals_.has_increments = true; }
  void record_reused_key() { has_reused_keys_ = true; }
  uint64_t generate_row_number() { return generated_key_count_++; }
  [[nodiscard]] uint64_t get_generated_key_count() const { return generated_key_count_; }
  void set_generated_key_count(uint64_t count) { generated_key_count_ = count; }

  [[nodiscard]] const Totals& get_totals() const { return totals_; }
  void restore_totals(const Totals& totals) { totals_ = totals; }

  [[nodiscard]] size_t get_byte_count() const { return totals_.byte_count; }
  [[nodiscard]] bool has_changes() const { return totals_.has_changes; }
  [[nodiscard]] bool has_increments() const { return totals_.has_increments; }
  // Whether a row has had RowEntry::Deletion::kAfterSnapshot.
  [[nodiscard]] bool has_reused_keys() const { return has_reused_keys_; }

 private:
  Totals totals_;
  bool has_reused_keys_ = false;
  uint64_t generated_key_count_ = 0;
};

}  // namespace tessera
