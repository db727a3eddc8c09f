#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/sql_error.h"
#include "metadata/quorum/quorum_client.h"
#include "runtime/task.h"

namespace tessera {

// How long an operation waits for a majority of the timestamp quorum.
inline constexpr Duration kQuorumTimeout = 3s;

// Returns the 40001 error for that timeout.
SqlError make_quorum_error();

// One session's use of the timestamp quorum: the rounds that order its requests after everything
// that had been answered before, and the commit timestamps that must be stable before its own
// answers. Not thread-safe.
class RealTimeOrder {
 public:
  // Null, or the error that ends a wait.
  using Cancellation = std::unique_ptr<SqlError>;

  explicit RealTimeOrder(EventLoop& loop, QuorumClient& quorum) : loop_(loop), quorum_(quorum) {}

  // For a client whose connection sends nothing while is_stable is false. The driver then does not
  // wait for stability before a commit. `count_inputs` must increase whenever input arrives.
  void attach_connection(std::function<uint64_t()> count_inputs) {
    count_inputs_ = std::move(count_inputs);
  }
  [[nodiscard]] bool has_connection() const { return count_inputs_ != nullptr; }

  // Returns a round that is fresh for the present moment.
  RoundNumber request_round(RoundPriority priority = RoundPriority::kNormal);
  // Returns a round that is fresh for the arrival of the client's latest input. The statements and
  // the commit of a pipeline or routine share it. Without a connection, this is request_round.
  RoundNumber request_arrival_round(RoundPriority priority = RoundPriority::kNormal);
  [[nodiscard]] std::optional<QuorumValues> find_bound(RoundNumber round) const {
    return quorum_.find_bound(round);
  }
  // Throws 40001 after kQuorumTimeout.
  Task<QuorumValues> wait_for_bound(RoundNumber round, const Cancellation* cancellation = nullptr);

  // The session's next answer depends on `timestamp`. Starts to make that stable.
  void reveal_timestamp(Timestamp timestamp, RoundPriority priority = RoundPriority::kNormal);
  [[nodiscard]] Timestamp get_revealed_timestamp() const { return revealed_timestamp_; }
  [[nodiscard]] bool is_stable() const {
    return revealed_timestamp_ <= quorum_.get_stable_values().timestamp;
  }
  // Throws 40001 after kQuorumTimeout, and from then on at once, until discard_revealed_timestamp.
  Task<> wait_until_stable(const Cancellation* cancellation = nullptr);
  // Requires is_stable, or that every answer that has been withheld is discarded too.
  void discard_revealed_timestamp() {
    revealed_timestamp_ = 0;
    has_timed_out_ = false;
  }

 private:
  EventLoop& loop_;
  QuorumClient& quorum_;
  std::function<uint64_t()> count_inputs_;
  // The first round that was requested while `count_inputs_` returned `arrival_input_count_`, or 0.
  RoundNumber arrival_round_ = 0;
  uint64_t arrival_input_count_ = 0;
  Timestamp revealed_timestamp_ = 0;
  bool has_timed_out_ = false;
};

}  // namespace tessera
