#include "transaction/real_time_order.h"

namespace tessera {
namespace {

// A wait consists of such intervals, so a pause of this process counts only as one.
constexpr Duration kCancellationPollInterval = 50ms;
constexpr int64_t kMaxPollCount = kQuorumTimeout / kCancellationPollInterval;

void throw_if_canceled(const RealTimeOrder::Cancellation* cancellation) {
  if (cancellation != nullptr && *cancellation) throw SqlError(**cancellation);
}

}  // namespace

SqlError make_quorum_error() {
  return SqlError(SqlState::kSerializationFailure, "the timestamp quorum is unavailable")
      .with_detail("A majority of its members has not answered.")
      .with_hint("The transaction did not commit and can be retried.");
}

RoundNumber RealTimeOrder::request_round(RoundPriority priority) {
  const RoundNumber round = quorum_.request_round(priority);
  if (!has_connection()) return round;
  const uint64_t input_count = count_inputs_();
  if (std::exchange(arrival_input_count_, input_count) != input_count || arrival_round_ == 0)
    arrival_round_ = round;
  return round;
}

RoundNumber RealTimeOrder::request_arrival_round(RoundPriority priority) {
  if (arrival_round_ != 0 && arrival_input_count_ == count_inputs_()) return arrival_round_;
  return request_round(priority);
}

Task<QuorumValues> RealTimeOrder::wait_for_bound(RoundNumber round,
                                                 const Cancellation* cancellation) {
  for (int64_t poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    const TimePoint deadline = loop_.get_time() + kCancellationPollInterval;
    if (const auto bound = co_await quorum_.wait_for_bound(round, deadline)) co_return *bound;
    throw_if_canceled(cancellation);
  }
  throw make_quorum_error();
}

void RealTimeOrder::reveal_timestamp(Timestamp timestamp, RoundPriority priority) {
  if (timestamp <= revealed_timestamp_) return;
  revealed_timestamp_ = timestamp;
  quorum_.request_stability({.timestamp = timestamp}, priority);
}

Task<> RealTimeOrder::wait_until_stable(const Cancellation* cancellation) {
  for (int64_t poll_count = 0; !is_stable(); ++poll_count) {
    if (poll_count > 0) throw_if_canceled(cancellation);
    has_timed_out_ |= poll_count == kMaxPollCount;
    if (has_timed_out_) throw make_quorum_error();
    const TimePoint deadline = loop_.get_time() + kCancellationPollInterval;
    if (co_await quorum_.wait_until_stable({.timestamp = revealed_timestamp_}, deadline)) break;
  }
  has_timed_out_ = false;
}

}  // namespace tessera
