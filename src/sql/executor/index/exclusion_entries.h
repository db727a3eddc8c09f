#pragma once

#include <string>
#include <string_view>

#include "sql/executor/execution_context.h"
#include "sql/executor/index/index_entries.h"

// The range in the entries of an exclusion constraint. It follows the values that are compared for
// equality, and orders the entries by their upper bounds.
namespace tessera {

// Returns false if `range` is NULL or empty, and so overlaps nothing.
bool append_range_key(const Value& range, std::string& key);

// Runs a kVerify `operation` of `index`, which has an overlap key. It reads only the entries near
// the operation's range, and returns whether two of them overlap.
Task<bool> has_overlapping_entries(ShardAccess& access, const IndexDescriptor& index,
                                   const GlobalEntryOperation& operation);

// Runs a kLookUp `operation` of `index`. Returns whether an entry excludes a row with its values.
Task<bool> has_conflicting_entry(ShardAccess& access, const IndexDescriptor& index,
                                 const GlobalEntryOperation& operation);

}  // namespace tessera
