#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/plan/escrow_update.h"

namespace tessera {

// The boolean table option that lets an UPDATE return before the row's previous writer has ended,
// through speculation or early release. It defaults to false, because a row lock can protect work
// outside its transaction (journal/bugs/row-lock-is-no-mutex.md has what it gains for hot rows).
inline constexpr std::string_view kSpeculationOptionName = "speculative_increments";

bool has_speculation_option(const RelationDescriptor& relation);

// An UPDATE of one row by its primary key that only adds to columns or sets their time, and
// returns none of them.
struct SpeculativeUpdate {
  // Its escrow columns are exactly the changed ones.
  EscrowUpdate increment;
  ColumnMask changed_columns = 0;
  // The unchanged columns that the filter, the operands, RETURNING or an affected CHECK use.
  ColumnMask read_columns = 0;
};

// Returns null unless `update` of the rows of `scan` has that form.
std::shared_ptr<const SpeculativeUpdate> analyze_speculative_update(const UpdateNode& update,
                                                                    const ScanNode& scan);

// An INSERT ... ON CONFLICT on the primary key whose DO UPDATE is such an increment.
struct SpeculativeUpsert {
  // The update of an existing row. Its operands see that row, followed by the proposed one.
  UpdateNode update;
  SpeculativeUpdate speculation;
};

// Returns null unless `insert` has that form.
std::shared_ptr<const SpeculativeUpsert> analyze_speculative_upsert(const InsertNode& insert);

}  // namespace tessera
