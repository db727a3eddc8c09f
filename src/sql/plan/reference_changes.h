#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/plan/plan.h"

// Workers report the values that a statement changes on either side of a foreign key. The
// coordinator collects them, and enforces the keys when the statement ends.
namespace tessera {

class SpillFile;

// A part of a temporary file: see spill_storage.h.
struct SpilledBlock {
  std::shared_ptr<SpillFile> file;
  uint64_t offset = 0;
  size_t byte_count = 0;
  std::pair<uint64_t, uint64_t> hash;

  // Compares the contents.
  bool operator==(const SpilledBlock& other) const { return hash == other.hash; }
};

// The changes of one kind that concern one foreign key.
struct ReferenceChange {
  enum class Kind : uint8_t {
    // Each value has the key's columns in a deleted row of the referenced table.
    kReferencedDelete,
    // The same for an updated row, followed by the new columns.
    kReferencedUpdate,
    // Each value has the key's columns in a new or updated row of the referencing table.
    kReferencingWrite,
  };

  // From encode_row, each with the input position of the first inserted row that has it, or 0.
  using Values = absl::btree_map<std::string, uint64_t>;
  // The position of an unchanged value whose row has moved to another shard. Its check only locks.
  static constexpr uint64_t kRelocatedPosition = UINT64_MAX;

  // The table that has changed.
  std::shared_ptr<const RelationDescriptor> relation;
  Kind kind = Kind::kReferencingWrite;
  // In RelationDescriptor::foreign_keys for kReferencingWrite, and otherwise in `referencing_keys`.
  uint32_t key_index = 0;
  Values values;
  // Earlier sets of values, which can overlap.
  std::vector<SpilledBlock> spilled_values;

  [[nodiscard]] const ForeignKey& get_key() const {
    return kind == Kind::kReferencingWrite ? relation->foreign_keys[key_index]
                                           : relation->referencing_keys[key_index].key;
  }
};

// Whether the column is on either side of a foreign key.
bool is_reference_column(const RelationDescriptor& relation, uint32_t column_index);
// Whether a change of the column has an event: it is part of a foreign key or of a DEFERRABLE
// unique constraint.
bool is_enforced_key_column(const RelationDescriptor& relation, uint32_t column_index);
// The same for a new row if `events` has kInsertEvent, and for a deleted one with kDeleteEvent.
bool has_enforced_keys(const RelationDescriptor& relation, TriggerType events);
// Whether the column is part of a unique key that a foreign key could reference.
bool is_unique_key_column(const RelationDescriptor& relation, uint32_t column_index);
// Whether changing the column needs kUpdateLock: a foreign key could reference it, or it determines
// where the row is stored.
bool is_locked_key_column(const RelationDescriptor& relation, uint32_t column_index);
// Whether the rows differ in such a column.
bool has_changed_key(const RelationDescriptor& relation, std::span<const Value> old_row,
                     std::span<const Value> new_row);
// Whether `node` itself can call encode_reference_changes with a result.
bool can_change_references(const PlanNode& node);

// Appends the changes of one row to `output`. `new_row` is empty for a deletion.
void encode_reference_changes(const RelationDescriptor& relation, std::span<const Value> old_row,
                              std::span<const Value> new_row, std::string& output);
// The same for an insertion. With `is_relocated`, it completes an update that moves the row to
// another shard, whose changes have been encoded.
void encode_inserted_references(const RelationDescriptor& relation, std::span<const Value> row,
                                bool is_relocated, uint64_t position, std::string& output);
// Returns what one row adds to the values of `change`. `old_row` is empty for an insertion.
std::optional<std::string> encode_changed_value(const ReferenceChange& change,
                                                std::span<const Value> old_row,
                                                std::span<const Value> new_row);
// Adds the encoded changes of a statement with `plan` to `changes`. Returns the bytes that adds.
size_t decode_reference_changes(std::string_view input, const StatementPlan& plan,
                                std::vector<ReferenceChange>& changes);

}  // namespace tessera
