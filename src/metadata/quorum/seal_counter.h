#pragma once

#include <bitset>
#include <tuple>
#include <utility>

#include "metadata/quorum/quorum.pb.h"
#include "metadata/quorum/quorum_values.h"

namespace tessera {

inline QuorumValues get_start_values(const proto::QuorumState& state) {
  return {state.start_timestamp(), state.start_catalog_timestamp()};
}

// Returns whether `first` is a later record than `second`.
inline bool is_later_quorum_state(const proto::QuorumState& first,
                                  const proto::QuorumState& second) {
  const auto get_order = [](const proto::QuorumState& state) {
    return std::tuple(state.generation().number(), state.has_successor(),
                      state.shard_recovery_generation());
  };
  return get_order(first) > get_order(second);
}

// Returns the state in which the successor of `seal` is the generation. Its start values include
// those of `seal`, which no member has received unless the sealed generation has had a round.
inline proto::QuorumState start_successor(proto::QuorumState seal, QuorumValues start_values) {
  start_values.raise_to(get_start_values(seal));
  seal.set_start_timestamp(start_values.timestamp);
  seal.set_start_catalog_timestamp(start_values.catalog_timestamp);
  seal.mutable_generation()->Swap(seal.mutable_successor());
  seal.clear_successor();
  return seal;
}

// Counts the members of one generation that are sealed for one successor.
class SealCounter {
 public:
  explicit SealCounter(proto::QuorumState seal) : seal_(std::move(seal)) {}

  // Returns whether `status` is from the member at `member_index`, and has this seal.
  bool add_status(int member_index, const proto::QuorumStatusResponse& status) {
    if (status.process_id() != seal_.generation().members(member_index).process_id() ||
        status.seal().successor().SerializeAsString() != seal_.successor().SerializeAsString()) {
      return false;
    }
    add_final_values(member_index, QuorumValues::read_message(status));
    return true;
  }
  // The member at `member_index` answers no more rounds, and has returned at most `values`.
  void add_final_values(int member_index, const QuorumValues& values) {
    sealed_members_.set(member_index);
    values_.raise_to(values);
  }
  [[nodiscard]] bool has_majority() const {
    return sealed_members_.count() >= get_quorum_majority(seal_.generation().members_size());
  }
  // Requires has_majority.
  [[nodiscard]] proto::QuorumState make_next_state() const {
    return start_successor(seal_, values_);
  }
  [[nodiscard]] const proto::QuorumState& get_seal() const { return seal_; }

 private:
  proto::QuorumState seal_;
  std::bitset<kMaxQuorumSize> sealed_members_;
  QuorumValues values_;
};

}  // namespace tessera
