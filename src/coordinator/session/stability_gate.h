#pragma once

#include "coordinator/state/transaction_block.h"
#include "pgwire/output_gate.h"
#include "transaction/real_time_order.h"

namespace tessera {

// Withholds a session's output until the commit timestamps that it reveals are stable.
class StabilityGate final : public OutputGate {
 public:
  StabilityGate(SessionClient& client, RealTimeOrder& order, const TransactionBlock& block)
      : client_(client), order_(order), block_(block) {
    if (client.set_output_gate(this))
      order.attach_connection([&client] { return client.get_read_count(); });
  }
  StabilityGate(const StabilityGate&) = delete;
  StabilityGate& operator=(const StabilityGate&) = delete;
  ~StabilityGate() override { client_.set_output_gate(nullptr); }

  [[nodiscard]] bool is_open() const override {
    if (!order_.is_stable()) return false;
    // A recovery from the shards can lower the stable timestamp, which must not delay later answers
    // that reveal nothing, such as that of ROLLBACK.
    order_.discard_revealed_timestamp();
    return true;
  }
  Task<> wait_until_open() override {
    try {
      co_await order_.wait_until_stable();
    } catch (SqlError& error) {
      block_.report_partial_commit(error);
      throw;
    }
    order_.discard_revealed_timestamp();
  }
  void record_discarded_output() override { order_.discard_revealed_timestamp(); }

 private:
  SessionClient& client_;
  RealTimeOrder& order_;
  const TransactionBlock& block_;
};

}  // namespace tessera
