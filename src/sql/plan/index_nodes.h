#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "catalog/relation_descriptor.h"
#include "sql/plan/expression.h"

// The parts of plans that concern indexes (see plan.h and docs/reference/indexes.md).
namespace tessera {

// An index with its expressions, which are over the table's columns.
struct BoundIndex {
  // The `position` of the primary key, whose local entries are the table's rows.
  static constexpr uint32_t kPrimaryKey = UINT32_MAX;

  BoundIndex(const RelationDescriptor& table, uint32_t index_position, ExpressionList key_values,
             ExpressionPtr condition);
  // Whether a worker's writes leave GlobalEntryOperations for the coordinator.
  [[nodiscard]] bool needs_coordinator() const {
    return is_global || descriptor.is_verified_later();
  }
  [[nodiscard]] bool needs_backfill_locks() const { return is_global || descriptor.is_unique; }
  [[nodiscard]] bool is_primary_key() const { return position == kPrimaryKey; }
  [[nodiscard]] bool covers_row(std::string_view row_key) const {
    if (!storage_numbers && omitted_numbers.empty()) return true;
    const uint32_t number = decode_storage_number(row_key);
    return (!storage_numbers || std::ranges::binary_search(*storage_numbers, number)) &&
           !std::ranges::binary_search(omitted_numbers, number);
  }

  // An index in RelationDescriptor::indexes.
  uint32_t position;
  IndexDescriptor descriptor;
  bool is_global;
  ExpressionList keys;
  // Null unless the index is partial.
  ExpressionPtr predicate;
  // If the index belongs to only some partitions of the table: their numbers, in ascending order.
  std::optional<std::vector<uint32_t>> storage_numbers;
  // Those of the RetiredRows that are older than the index, in ascending order.
  std::vector<uint32_t> omitted_numbers;
};

// In the order in which unique violations are detected.
using IndexList = std::vector<BoundIndex>;

// The root of a fragment, whose input is a Scan of the table.
struct IndexTaskNode {
  enum class Kind : uint8_t {
    // Writes the entries of each row of a table that is locked exclusively. It has no output.
    kBuild,
    // Writes the missing entries. A row is locked if its entry is unique, global or being changed.
    // If that would wait, it skips the rest of that shard's rows. Outputs each shard that had a
    // row, and the key to continue from.
    kBackfill,
    // Like kBackfill, but waits for locks.
    kWaitingBackfill,
    // Outputs for each index: its number in `indexes`, the number of entries that the rows imply,
    // the number of stored entries, and the XOR of the hashes of all of these.
    kCheck,
    // These two ignore the scan. A shard's input is one bytea with pairs of a key and a stored row,
    // or NULL for a deletion, as a standby applies them. They have no output. The first replaces
    // the rows, except that it only deletes those that need kReplayInsertions.
    kReplay,
    // Inserts the rows that kReplay has left absent, once it has released all keys of the table:
    // the new ones and those whose unique keys change, if the table has a unique index.
    kReplayInsertions,
  };
  [[nodiscard]] size_t count_output_columns() const {
    return kind == Kind::kBuild || is_replay() ? 0 : kind == Kind::kCheck ? 4 : 2;
  }
  [[nodiscard]] bool is_replay() const { return kind >= Kind::kReplay; }

  Kind kind = Kind::kBuild;
  IndexList indexes;
};

// A whole fragment, which runs the GlobalEntryOperations in the request's inputs. For each entry
// that a lookup or a probe finds, it outputs the operation's ordinal and the shard of the row.
struct GlobalEntriesNode {
  std::shared_ptr<const RelationDescriptor> relation;
  BoundIndex index;
  // Otherwise all operations only read.
  bool takes_locks = false;
};

}  // namespace tessera
