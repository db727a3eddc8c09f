#pragma once

#include <optional>
#include <string>

#include "transaction/participant/access/request_context.h"

// Finds in the version headers what has happened to a row. A reported end of the row is final.
// Otherwise the history is complete only if the transaction holds a lock of the row's key.
namespace tessera {

struct HistoryQuery {
  RowIdView row_id;
  // The row had the key of `row_id` at this time, which is not below the request's snapshot.
  Timestamp start_timestamp = 0;
  // Whether RowHistory::has_update_lock_write is needed.
  bool includes_update_locks = false;
};

// The commits after HistoryQuery::start_timestamp.
struct RowHistory {
  // The commit that deleted the row or changed its key, or 0.
  Timestamp end_timestamp = 0;
  // The key that the row got then, or kRelocatedKey.
  std::optional<std::string> successor_key;
  bool has_update_lock_write = false;
};

// False implies that read_row_history would return a default RowHistory. Reads no version.
bool can_have_history(const RequestTarget& target, const HistoryQuery& query);
// Reads each version after the query's start, so callers test can_have_history first.
Task<RowHistory> read_row_history(RequestContext& context, const RequestTarget& target,
                                  HistoryQuery query);

}  // namespace tessera
