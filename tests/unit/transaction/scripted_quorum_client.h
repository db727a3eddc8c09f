#pragma once

#include "metadata/quorum/quorum_client.h"

namespace tessera {

// A quorum without members. Unless it is paused, each round ends in the call that requests it.
class ScriptedQuorumClient final : public QuorumClient {
 public:
  using QuorumClient::QuorumClient;
  using QuorumClient::request_round;

  void set_state(const proto::QuorumState& /*state*/) override {}
  void set_local_member(QuorumMember& /*member*/) override {}
  RoundNumber request_round(RoundPriority /*priority*/) override {
    const RoundNumber number = next_round_++;
    set_paused(is_paused_);
    return number;
  }
  [[nodiscard]] std::optional<QuorumValues> find_bound(RoundNumber number) const override {
    return number <= finished_round_ ? std::optional(stable_values_) : std::nullopt;
  }
  [[nodiscard]] Timestamp compute_hint() const override { return values.timestamp; }

  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    if (is_paused) return;
    finished_round_ = next_round_ - 1;
    stable_values_ = values;
    resume_waiters();
  }

  // The bound of the next round that ends.
  QuorumValues values{.timestamp = 1};

 private:
  void propose_values(const QuorumValues& proposal, RoundPriority priority) override {
    values.raise_to(proposal);
    request_round(priority);
  }

  bool is_paused_ = false;
};

}  // namespace tessera
