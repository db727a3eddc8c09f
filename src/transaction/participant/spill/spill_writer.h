#pragma once

#include <vector>

#include "transaction/participant/access/request_context.h"

namespace tessera {

// True if the transaction's rows on the shard should not take more memory.
bool is_memory_exhausted(const ShardEnvironment& environment, const ShardTransaction& transaction);

// Spills the rows of a request's transaction between two of the request's steps, and passes the
// SpillGates of its shards.
class SpillWriter {
 public:
  explicit SpillWriter(RequestContext& context) : context_(context) {}

  // The request may use its transaction's rows only between entering and leaving. It enters all
  // gates at once, or none.
  [[nodiscard]] bool try_enter_gates();
  Task<> enter_gates();
  void leave_gates();

  // See ShardAccess.
  [[nodiscard]] bool should_spill() const;
  Task<> spill_rows();

 private:
  using Targets = std::vector<const RequestTarget*>;

  [[nodiscard]] SpillGate* find_closed_gate() const;
  [[nodiscard]] bool is_spill_due(const RequestTarget& target) const;
  [[nodiscard]] Targets select_targets() const;
  Task<> evict_rows(const Targets& targets);
  // Waits until the store, and the receiver of a move, can take another entry.
  Task<> pace_entries(const RequestTarget& target);

  RequestContext& context_;
  bool has_entered_ = false;
};

}  // namespace tessera
