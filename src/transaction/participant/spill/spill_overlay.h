#pragma once

#include "transaction/participant/access/request_context.h"

namespace tessera {

// Like ShardParticipant::read_stored_rows at the request's snapshot, with the writes of the spills
// that have committed at or below it. It also has the spilled writes of the transaction's earlier
// statements, except for rows that the transaction has in the lock table.
Task<std::optional<std::string>> read_with_spills(RequestContext& context,
                                                  const RequestTarget& target,
                                                  RelationId relation_id, const KeyRange& range,
                                                  size_t max_row_count, RowBuffer& rows);

}  // namespace tessera
