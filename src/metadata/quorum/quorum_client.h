#pragma once

#include <boost/intrusive/list.hpp>

#include <coroutine>
#include <memory>
#include <optional>

#include "metadata/quorum/quorum_values.h"
#include "runtime/event_loop.h"

namespace tessera {

namespace proto {
class QuorumState;
}
class QuorumMember;
class RpcNode;

// Counts the rounds of one QuorumClient, from 1.
using RoundNumber = uint64_t;

enum class RoundPriority : uint8_t {
  kNormal,
  // For the holder of a contended row: the round ignores the interval.
  kUrgent,
};

inline constexpr Duration kMaxHintMargin = 2ms;

// Runs the rounds of the timestamp quorum for one event loop. A round asks all members, and ends
// with the first majority. Its bound is their highest value. Their lowest value is stable: every
// round of any client that is sent later has at least that bound.
class QuorumClient {
 public:
  // Yields false if the deadline passes first. It allocates nothing and has no timer of its own.
  class [[nodiscard]] Awaiter : public boost::intrusive::list_base_hook<
                                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    Awaiter(QuorumClient& client, RoundNumber round_number, QuorumValues values, TimePoint deadline)
        : client_(client), round_number_(round_number), values_(values), deadline_(deadline) {}
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;

    [[nodiscard]] bool await_ready() const {
      return round_number_ <= client_.finished_round_ && client_.is_stable(values_);
    }
    void await_suspend(std::coroutine_handle<> handle) {
      handle_ = handle;
      client_.add_waiter(*this);
    }
    [[nodiscard]] bool await_resume() const { return !has_timed_out_; }

   protected:
    friend class QuorumClient;

    QuorumClient& client_;
    RoundNumber round_number_;
    QuorumValues values_;
    TimePoint deadline_;
    std::coroutine_handle<> handle_;
    bool has_timed_out_ = false;
  };
  // Yields nullopt if the deadline passes first.
  class [[nodiscard]] BoundAwaiter : public Awaiter {
   public:
    using Awaiter::Awaiter;
    [[nodiscard]] std::optional<QuorumValues> await_resume() const {
      return client_.find_bound(round_number_);
    }
  };

  explicit QuorumClient(EventLoop& loop) : loop_(loop) {}
  virtual ~QuorumClient() = default;

  // Passes the controller's record. An earlier one is ignored.
  virtual void set_state(const proto::QuorumState& state) = 0;
  // Whenever `member`, which belongs to this process, is asked, a function call replaces the
  // messages.
  virtual void set_local_member(QuorumMember& member) = 0;

  // Returns the first round that is fresh for the present moment, and schedules it.
  virtual RoundNumber request_round(RoundPriority priority) = 0;
  RoundNumber request_round() { return request_round(RoundPriority::kNormal); }
  // Returns the bound of the first round from `round_number` on that has ended, if there is one.
  // Long afterwards, it returns the bound of a later round.
  [[nodiscard]] virtual std::optional<QuorumValues> find_bound(RoundNumber round_number) const = 0;
  // `round_number` is a result of request_round.
  BoundAwaiter wait_for_bound(RoundNumber round_number, TimePoint deadline) {
    return {*this, round_number, {}, deadline};
  }

  // Starts to make `values` stable.
  void request_stability(const QuorumValues& values,
                         RoundPriority priority = RoundPriority::kNormal) {
    if (!is_stable(values)) propose_values(values, priority);
  }
  Awaiter wait_until_stable(QuorumValues values, TimePoint deadline) {
    request_stability(values);
    return {*this, 0, values, deadline};
  }
  // The highest values that this client knows to be stable. They decrease only when a generation
  // starts from the shards' ceilings.
  [[nodiscard]] const QuorumValues& get_stable_values() const { return stable_values_; }
  [[nodiscard]] bool is_stable(const QuorumValues& values) const {
    return stable_values_.is_at_least(values);
  }

  // Returns a timestamp that is probably at least the bound of a round that is requested now.
  [[nodiscard]] virtual Timestamp compute_hint() const = 0;
  // Returns the time after which the rounds propose a hint anyway, unless that exceeds a round. An
  // earlier request_stability would raise the bounds of other reads above their hints.
  [[nodiscard]] std::optional<Duration> find_hint_stability_delay() const {
    return is_hint_margin_short_ ? std::optional(hint_margin_) : std::nullopt;
  }
  // The generation of the next round. It can be ahead of the controller's record.
  [[nodiscard]] uint64_t get_generation_number() const { return generation_number_; }
  // Returns whether a snapshot that was stable in generation `generation_number` is still below all
  // commits that began afterwards. Ask after each response that was read at it.
  [[nodiscard]] bool is_snapshot_valid(uint64_t generation_number) const {
    return generation_number >= recovery_generation_number_;
  }
  [[nodiscard]] uint64_t get_sent_round_count() const { return next_round_ - 1; }

 protected:
  virtual void propose_values(const QuorumValues& values, RoundPriority priority) = 0;
  // Resumes the waiters whose condition holds or whose deadline has passed.
  void resume_waiters();

  EventLoop& loop_;
  uint64_t generation_number_ = 0;
  // The last generation that starts from the shards' ceilings.
  uint64_t recovery_generation_number_ = 0;
  RoundNumber next_round_ = 1;
  RoundNumber finished_round_ = 0;
  QuorumValues stable_values_;
  // How far a hint is ahead of the wall time.
  Duration hint_margin_{};
  bool is_hint_margin_short_ = false;

 private:
  void add_waiter(Awaiter& waiter);
  void start_deadline_timer(TimePoint deadline);

  boost::intrusive::list<Awaiter, boost::intrusive::constant_time_size<false>> waiters_;
  // It fires no later than the earliest deadline of `waiters_`.
  TimerId deadline_timer_id_ = 0;
  TimePoint earliest_deadline_ = TimePoint::max();
};

// `rpc_node` can have one client, which must live until its loop stops.
std::unique_ptr<QuorumClient> create_quorum_client(RpcNode& rpc_node);

}  // namespace tessera
