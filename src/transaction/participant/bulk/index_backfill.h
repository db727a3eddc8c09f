#pragma once

#include <vector>

#include "transaction/participant/access/request_context.h"

namespace tessera {

// Logs one request's entries of an index that is being built concurrently, without row locks.
class IndexBackfill {
 public:
  explicit IndexBackfill(RequestContext& context) : context_(context) {}

  // These implement ShardAccess::backfill_entries and finish_backfill.
  Task<std::vector<size_t>> write_entries(TableShard index, const RowBuffer& entries);
  Task<> wait_until_applied();

 private:
  RequestContext& context_;
  std::vector<std::pair<const RequestTarget*, LogIndex>> pending_entries_;
  size_t pending_byte_count_ = 0;
};

}  // namespace tessera
