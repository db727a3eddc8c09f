#pragma once

#include "transaction/participant/access/execution.h"

namespace tessera {

// Has every wait that precedes a response of one ExecuteRequest, and sets the timestamps with which
// the coordinator orders that response in real time. A request that logs its commit needs neither:
// the log confirms the primary, and the commit timestamp is above all that it has seen.
//
// A locking request must still count as running, so that no cutover can fail the waits.
class ResponseGate {
 public:
  explicit ResponseGate(Execution& execution)
      : execution_(execution), context_(execution.get_context()) {}

  // Completes `response`, or throws the error that replaces it.
  Task<> prepare_batch(proto::ExecuteResponse& response);
  // Completes or replaces `error`.
  Task<> prepare_error(SqlError& error);

 private:
  // True for a read of rows without locks, which sees nothing above its snapshot.
  [[nodiscard]] bool is_snapshot_read() const;
  // Returns ExecuteResponse.revealed_timestamp for a request that has seen nothing above `limit`.
  [[nodiscard]] Timestamp compute_revealed_timestamp(Timestamp limit) const;
  [[nodiscard]] Timestamp compute_ceiling() const;

  Execution& execution_;
  RequestContext& context_;
};

}  // namespace tessera
