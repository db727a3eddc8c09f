#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "metadata/quorum/median_clock.h"
#include "metadata/quorum/quorum.pb.h"
#include "metadata/quorum/quorum_values.h"
#include "metadata/quorum/seal_counter.h"
#include "rpc/rpc_node.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Counts the rounds of one QuorumClient, from 1.
using RoundNumber = uint64_t;

enum class RoundPriority : uint8_t {
  kNormal,
  // For the holder of a contended row: the round ignores the interval.
  kUrgent,
};

inline constexpr Duration kMaxHintMargin = 2ms;

// Runs the rounds of the timestamp quorum. A round asks all members, and ends with the first
// majority. Its bound is their highest value. Their lowest value is stable: every round of any
// client that is sent later has at least that bound.
//
// An RpcNode has at most one client, which runs on its loop and must live until that loop stops.
class QuorumClient {
 public:
  explicit QuorumClient(RpcNode& rpc_node);

  // Passes the controller's record. One of an earlier generation is ignored.
  void set_state(const proto::QuorumState& state);

  // Returns the first round that is fresh for the present moment, and schedules it.
  RoundNumber request_round(RoundPriority priority = RoundPriority::kNormal);
  // Returns the bound of the first round from `round_number` on that has ended, if there is one.
  // Long afterwards, it returns the bound of a later round.
  [[nodiscard]] std::optional<QuorumValues> find_bound(RoundNumber round_number) const;
  // `round_number` is a result of request_round. Returns nullopt if `deadline` passes first.
  Task<std::optional<QuorumValues>> wait_for_bound(RoundNumber round_number, TimePoint deadline);

  // Starts to make `values` stable.
  void request_stability(const QuorumValues& values,
                         RoundPriority priority = RoundPriority::kNormal);
  // Includes request_stability. Returns false if `deadline` passes first.
  Task<bool> wait_until_stable(QuorumValues values, TimePoint deadline);
  // The highest values that this client knows to be stable. They decrease only when a generation
  // starts from the shards' ceilings.
  [[nodiscard]] const QuorumValues& get_stable_values() const { return stable_values_; }

  // Returns a timestamp that is probably at least the bound of a round that is requested now.
  [[nodiscard]] Timestamp compute_hint() const;
  // The generation of the next round. It can be ahead of the controller's record.
  [[nodiscard]] uint64_t get_generation_number() const { return state_.generation().number(); }
  [[nodiscard]] uint64_t get_sent_round_count() const { return next_round_ - 1; }

 private:
  static constexpr size_t kRoundSlotCount = 256;

  struct Round {
    RoundNumber number = 0;
    uint64_t generation_number = 0;
    TimePoint send_time;
    std::bitset<kMaxQuorumSize> responders;
    QuorumValues highest_values;
    QuorumValues lowest_values;
    Duration min_interval{};
  };
  // Reused by the round numbers that are equal modulo kRoundSlotCount.
  struct Slot {
    Round round;
    // The result of find_bound.
    QuorumValues bound;
    WaitQueue waiters;
  };

  Slot& get_slot(RoundNumber number) { return slots_[number % kRoundSlotCount]; }
  // Returns TimePoint::max() if nothing waits for a round.
  [[nodiscard]] TimePoint compute_send_time() const;
  void schedule_round();
  void send_round_if_due();
  void send_round();
  void handle_reply(const proto::QuorumRoundReply& reply);
  void finish_round(const Round& round, TimePoint now);
  // Seals the other members too, so that a replacement ends without the controller.
  void handle_seal(const proto::QuorumState& seal);
  void send_seals();

  RpcNode& rpc_node_;
  EventLoop& loop_;
  proto::QuorumState state_;
  // Parallel to the members of `state_`.
  std::vector<RpcPeer*> peers_;
  // Set once a member of this generation has shown its seal.
  std::optional<SealCounter> seals_;
  TimePoint next_seal_time_;
  MedianClock median_clock_;

  std::array<Slot, kRoundSlotCount> slots_;
  RoundNumber next_round_ = 1;
  RoundNumber requested_round_ = 0;
  RoundNumber finished_round_ = 0;
  // The highest bound and start values.
  QuorumValues known_values_;
  // The highest argument of request_stability.
  QuorumValues awaited_values_;
  QuorumValues last_proposal_;
  QuorumValues stable_values_;
  WaitQueue stability_waiters_;

  // The duration of the shortest recent round, or 0 before the first.
  Duration shortest_round_{};
  TimePoint shortest_round_time_;
  Duration load_interval_{};
  TimePoint last_send_time_;
  // Since this time, some round has been in flight and none has ended.
  TimePoint progress_time_;
  bool is_urgent_ = false;
  bool is_send_deferred_ = false;
  TimerId timer_id_ = 0;
  TimePoint timer_deadline_ = TimePoint::max();
};

}  // namespace tessera
