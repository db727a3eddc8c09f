#include <algorithm>
#include <array>
#include <bitset>
#include <vector>

#include "metadata/quorum/median_clock.h"
#include "metadata/quorum/quorum.pb.h"
#include "metadata/quorum/quorum_client.h"
#include "metadata/quorum/quorum_member.h"
#include "metadata/quorum/seal_counter.h"
#include "rpc/rpc_node.h"

namespace tessera {
namespace {

constexpr Duration kMinRoundInterval = 20us;
// The bounds of the time after which a round is repeated, since its messages can be lost.
constexpr Duration kMinRoundRetryDelay = 2ms;
constexpr Duration kMaxRoundRetryDelay = 100ms;
// A round asks all members if none has for this long. The rounds in between ask only the majority
// that answered it first.
constexpr Duration kFullRoundInterval = 10ms;
// So do the first rounds of a generation, since connecting and syncing distort their clock samples.
constexpr RoundNumber kInitialFullRoundCount = 16;
constexpr Duration kShortestRoundLifetime = 1s;
// Bounds how far load moves timestamps ahead of the wall clocks.
constexpr Duration kMaxQueueingMargin = 20ms;
// If no round has ended for this long, rounds also go to the members' monitor loops. Those have
// sockets of their own, so they wait neither for a busy loop nor behind large messages.
constexpr Duration kRoundStallDuration = 100ms;
constexpr Duration kSealRetryDelay = 50ms;
constexpr Duration kSealCallTimeout = 1s;
// A connection that has this backlog gets no further requests.
constexpr size_t kMaxMemberBacklogBytes = size_t{64} << 10;

class NetworkQuorumClient final : public QuorumClient {
 public:
  explicit NetworkQuorumClient(RpcNode& rpc_node);

  void set_state(const proto::QuorumState& state) override;
  void set_local_member(QuorumMember& member) override { local_member_ = &member; }
  RoundNumber request_round(RoundPriority priority) override;
  [[nodiscard]] std::optional<QuorumValues> find_bound(RoundNumber round_number) const override;
  [[nodiscard]] Timestamp compute_hint() const override;

 private:
  static constexpr size_t kRoundSlotCount = 256;
  using MemberSet = std::bitset<kMaxQuorumSize>;

  struct Round {
    RoundNumber number = 0;
    uint64_t generation_number = 0;
    // When the first caller asked for this round, or `send_time`.
    TimePoint request_time;
    TimePoint send_time;
    bool has_clock_estimate = false;
    MemberSet recipients;
    MemberSet responders;
    QuorumValues highest_values;
    QuorumValues lowest_values;
    Duration min_interval{};
  };
  // Reused by the round numbers that are equal modulo kRoundSlotCount.
  struct Slot {
    Round round;
    // The result of find_bound.
    QuorumValues bound;
  };

  void propose_values(const QuorumValues& values, RoundPriority priority) override;
  // Stops relying on the generations before a recovery from the shards, and tells all callers so.
  void apply_fence(const proto::QuorumState& state);
  Slot& get_slot(RoundNumber number) { return slots_[number % kRoundSlotCount]; }
  // Returns TimePoint::max() if nothing waits for a round.
  [[nodiscard]] TimePoint compute_send_time() const;
  void schedule_round();
  void send_round_if_due();
  [[nodiscard]] Duration get_round_interval() const;
  [[nodiscard]] Duration get_retry_delay() const;
  MemberSet select_recipients(TimePoint now);
  void send_round();
  void update_hint_margin(Duration queueing_delay);
  void handle_reply(const proto::QuorumRoundReply& reply);
  void finish_round(const Round& round, TimePoint now);
  // Seals the other members too, so that a replacement ends without the controller.
  void handle_seal(const proto::QuorumState& seal);
  void send_seals();
  void send_request(int member_index, const proto::QuorumRoundRequest& request, bool is_urgent,
                    TimePoint now);

  RpcNode& rpc_node_;
  QuorumMember* local_member_ = nullptr;
  proto::QuorumState state_;
  // Parallel to the members of `state_`.
  std::vector<RpcPeer*> peers_;
  // Selects one loop of each member.
  const uint64_t loop_selector_ = loop_.generate_random();
  // The majority that has ended the last round that asked all members.
  MemberSet fastest_members_;
  TimePoint next_full_round_time_;
  RoundNumber first_partial_round_ = 0;
  // Set once a member of this generation has shown its seal.
  std::optional<SealCounter> seals_;
  TimePoint next_seal_time_;
  MedianClock median_clock_;

  std::array<Slot, kRoundSlotCount> slots_;
  RoundNumber requested_round_ = 0;
  TimePoint request_time_;
  // The highest bound and start values.
  QuorumValues known_values_;
  // The highest argument of request_stability.
  QuorumValues awaited_values_;
  QuorumValues last_proposal_;

  // The duration of the shortest recent round, or 0 before the first.
  Duration shortest_round_{};
  TimePoint shortest_round_time_;
  // The moving average and deviation of the time from a request to its bound, beyond that duration.
  Duration mean_queueing_delay_{};
  Duration queueing_deviation_{};
  Duration load_interval_{};
  TimePoint last_send_time_;
  // Since this time, some round has been in flight and none has ended.
  TimePoint progress_time_;
  bool is_urgent_ = false;
  bool is_send_deferred_ = false;
  TimerId timer_id_ = 0;
  TimePoint timer_deadline_ = TimePoint::max();
};

NetworkQuorumClient::NetworkQuorumClient(RpcNode& rpc_node)
    : QuorumClient(rpc_node.get_loop()), rpc_node_(rpc_node) {
  rpc_node.register_handler<proto::QuorumRoundReply>(
      [this](const proto::QuorumRoundReply& reply, RpcCaller /*caller*/) { handle_reply(reply); });
  rpc_node.register_handler<proto::QuorumState>(
      [this](const proto::QuorumState& state, RpcCaller /*caller*/) { set_state(state); });
}

void NetworkQuorumClient::apply_fence(const proto::QuorumState& state) {
  recovery_generation_number_ = state.shard_recovery_generation();
  // Such a start covers only the timestamps that the shards know of.
  stable_values_.lower_to(get_start_values(state));
  rpc_node_.set_greeting(state);
}

void NetworkQuorumClient::set_state(const proto::QuorumState& state) {
  if (state.shard_recovery_generation() > recovery_generation_number_) {
    apply_fence(state);
    schedule_round();
  }
  if (state.generation().number() <= get_generation_number()) return;
  state_ = state;
  generation_number_ = state.generation().number();
  known_values_.raise_to(get_start_values(state));
  seals_.reset();
  peers_.clear();
  for (const proto::QuorumProcess& member : state.generation().members())
    peers_.push_back(&rpc_node_.get_peer(member.address(), loop_selector_ % member.loop_count()));
  fastest_members_.reset();
  first_partial_round_ = next_round_ + kInitialFullRoundCount;
  median_clock_.reset_members(peers_.size());
  progress_time_ = loop_.get_time();
  // The rounds in flight no longer count.
  if (requested_round_ > finished_round_ || !stable_values_.is_at_least(awaited_values_))
    request_round(RoundPriority::kUrgent);
}

RoundNumber NetworkQuorumClient::request_round(RoundPriority priority) {
  if (requested_round_ != next_round_ || priority == RoundPriority::kUrgent) {
    if (std::exchange(requested_round_, next_round_) != next_round_)
      request_time_ = loop_.get_time();
    is_urgent_ |= priority == RoundPriority::kUrgent;
    schedule_round();
  }
  return requested_round_;
}

std::optional<QuorumValues> NetworkQuorumClient::find_bound(RoundNumber round_number) const {
  if (round_number > finished_round_) return std::nullopt;
  // If a later round has reused the slot, its bound is fresh too.
  return slots_[round_number % kRoundSlotCount].bound;
}

void NetworkQuorumClient::propose_values(const QuorumValues& values, RoundPriority priority) {
  awaited_values_.raise_to(values);
  // A round's lowest values are at least its proposal.
  if (!last_proposal_.is_at_least(values)) {
    request_round(priority);
  } else {
    schedule_round();
  }
}

Timestamp NetworkQuorumClient::compute_hint() const {
  // Hints return as awaited timestamps and bounds. So the former get no margin and the latter less
  // than a round, and timestamps that are ahead of the wall clocks advance more slowly than those.
  const Timestamp margin = std::min(shortest_round_ / 2, kMaxHintMargin).count();
  const Timestamp wall_time = median_clock_.estimate_wall_time(loop_.get_time());
  return std::max({known_values_.timestamp + margin, wall_time + hint_margin_.count(),
                   awaited_values_.timestamp});
}

// The members return what other clients have proposed while this round was queued.
void NetworkQuorumClient::update_hint_margin(Duration queueing_delay) {
  const Duration error = std::clamp(queueing_delay, {}, kMaxQueueingMargin) - mean_queueing_delay_;
  mean_queueing_delay_ += error / 16;
  queueing_deviation_ += (std::chrono::abs(error) - queueing_deviation_) / 16;
  hint_margin_ =
      std::min(std::max(shortest_round_ / 2, mean_queueing_delay_ + 2 * queueing_deviation_),
               kMaxQueueingMargin);
  is_hint_margin_short_ = hint_margin_ < shortest_round_;
}

Duration NetworkQuorumClient::get_round_interval() const {
  return std::max({shortest_round_ / 2, load_interval_, kMinRoundInterval});
}

Duration NetworkQuorumClient::get_retry_delay() const {
  return std::max(get_round_interval() * 8, kMinRoundRetryDelay);
}

TimePoint NetworkQuorumClient::compute_send_time() const {
  const bool is_waiting =
      requested_round_ > finished_round_ || !stable_values_.is_at_least(awaited_values_);
  if (!is_waiting || peers_.empty()) return TimePoint::max();
  if (is_urgent_ || next_round_ == 1) return TimePoint::min();
  Duration interval = requested_round_ == next_round_ ? get_round_interval() : get_retry_delay();
  // The backoff limits the rounds in flight while no majority replies.
  if (finished_round_ + 1 != next_round_)
    interval = std::max(interval, (last_send_time_ - progress_time_) / 4);
  return last_send_time_ + std::min(interval, kMaxRoundRetryDelay);
}

void NetworkQuorumClient::schedule_round() {
  const TimePoint send_time = compute_send_time();
  if (is_send_deferred_ || send_time == TimePoint::max()) return;
  if (send_time <= loop_.get_time()) {
    // All requests of this loop iteration share the round.
    is_send_deferred_ = true;
    loop_.defer_callback([this] {
      is_send_deferred_ = false;
      send_round_if_due();
    });
  } else if (send_time < timer_deadline_) {
    loop_.cancel_timer(timer_id_);
    timer_deadline_ = send_time;
    timer_id_ = loop_.start_timer(send_time, [this] {
      timer_id_ = 0;
      timer_deadline_ = TimePoint::max();
      send_round_if_due();
    });
  }
}

void NetworkQuorumClient::send_round_if_due() {
  if (compute_send_time() <= loop_.get_time()) send_round();
  schedule_round();
}

NetworkQuorumClient::MemberSet NetworkQuorumClient::select_recipients(TimePoint now) {
  if (now < next_full_round_time_ && now - progress_time_ < get_retry_delay() && !is_urgent_ &&
      next_round_ > first_partial_round_ && fastest_members_.any()) {
    return fastest_members_;
  }
  next_full_round_time_ = now + kFullRoundInterval;
  return MemberSet().set();
}

void NetworkQuorumClient::send_round() {
  const TimePoint now = loop_.get_time();
  if (finished_round_ + 1 == next_round_) progress_time_ = now;
  last_send_time_ = now;
  const Timestamp wall_time = median_clock_.estimate_wall_time(now);
  last_proposal_.raise_to(known_values_);
  last_proposal_.raise_to(awaited_values_);
  last_proposal_.raise_to({.timestamp = wall_time});
  const RoundNumber number = next_round_++;
  const MemberSet recipients = select_recipients(now);
  const bool is_urgent = std::exchange(is_urgent_, false);
  get_slot(number).round = {.number = number,
                            .generation_number = get_generation_number(),
                            .request_time = requested_round_ == number ? request_time_ : now,
                            .send_time = now,
                            .has_clock_estimate = wall_time != 0,
                            .recipients = recipients,
                            .lowest_values = {kMaxTimestamp, kMaxTimestamp}};
  proto::QuorumRoundRequest request;
  request.set_generation_number(get_generation_number());
  request.set_round_number(number);
  last_proposal_.write_message(request);
  proto::QuorumRoundReply local_reply;
  bool has_local_reply = false;
  for (int index = 0; index < state_.generation().members_size(); ++index) {
    if (!recipients[index]) continue;
    request.set_member_index(index);
    request.set_process_id(state_.generation().members(index).process_id());
    if (local_member_ != nullptr && request.process_id() == local_member_->get_process_id() &&
        local_member_->try_answer_round(loop_, request, local_reply)) {
      has_local_reply = true;
    } else {
      send_request(index, request, is_urgent, now);
    }
  }
  if (has_local_reply) handle_reply(local_reply);
}

void NetworkQuorumClient::send_request(int member_index, const proto::QuorumRoundRequest& request,
                                       bool is_urgent, TimePoint now) {
  const auto try_send = [&](RpcPeer& peer) {
    if (peer.get_queued_byte_count() > kMaxMemberBacklogBytes) return false;
    if (is_urgent) loop_.expedite_next_message();
    peer.send_message(request);
    return true;
  };
  if (try_send(*peers_[member_index]) && now - progress_time_ < kRoundStallDuration) return;
  try_send(
      rpc_node_.get_peer(state_.generation().members(member_index).address(), kMonitorLoopIndex));
}

void NetworkQuorumClient::handle_reply(const proto::QuorumRoundReply& reply) {
  if (reply.has_seal()) {
    handle_seal(reply.seal());
    return;
  }
  Round& round = get_slot(reply.round_number()).round;
  if (round.number != reply.round_number() || round.generation_number != get_generation_number() ||
      reply.member_index() >= peers_.size()) {
    return;
  }
  const TimePoint now = loop_.get_time();
  median_clock_.add_sample(reply.member_index(), reply.wall_time(), round.send_time, now);
  if (round.number <= finished_round_ || round.generation_number < recovery_generation_number_)
    return;
  const auto values = QuorumValues::read_message(reply);
  round.responders.set(reply.member_index());
  round.highest_values.raise_to(values);
  round.lowest_values.lower_to(values);
  round.min_interval = std::max(round.min_interval, Duration(reply.min_interval_ns()));
  if (round.responders.count() < get_quorum_majority(peers_.size())) return;
  if (round.recipients.all()) fastest_members_ = round.responders;
  // A higher bound is safe. After idle time, the members' values are far behind their wall clocks.
  if (!round.has_clock_estimate)
    round.highest_values.raise_to({.timestamp = median_clock_.estimate_wall_time(now)});
  finish_round(round, now);
}

void NetworkQuorumClient::finish_round(const Round& round, TimePoint now) {
  // The round is fresh for everything that waits for an earlier one.
  const RoundNumber round_count =
      std::min<RoundNumber>(round.number - finished_round_, kRoundSlotCount);
  for (RoundNumber number = round.number - round_count + 1; number <= round.number; ++number) {
    get_slot(number).bound = round.highest_values;
  }
  finished_round_ = round.number;
  known_values_.raise_to(round.highest_values);
  stable_values_.raise_to(round.lowest_values);
  resume_waiters();

  const Duration duration = now - round.send_time;
  if (shortest_round_ == Duration::zero() || duration <= shortest_round_) {
    shortest_round_ = duration;
    shortest_round_time_ = now;
  } else if (now - shortest_round_time_ > kShortestRoundLifetime) {
    // One slow round must not set the interval and the margin.
    shortest_round_ = std::min(duration, shortest_round_ * 2);
    shortest_round_time_ = now;
  }
  update_hint_margin(now - round.request_time - shortest_round_);
  load_interval_ = round.min_interval;
  progress_time_ = now;
  schedule_round();
}

void NetworkQuorumClient::handle_seal(const proto::QuorumState& seal) {
  // A seal is a record that the controller has stored, so it can also be that of a later
  // generation.
  set_state(seal);
  if (seal.generation().number() != get_generation_number()) return;
  if (!seals_) {
    seals_.emplace(seal);
  } else if (loop_.get_time() < next_seal_time_) {
    return;
  }
  next_seal_time_ = loop_.get_time() + kSealRetryDelay;
  send_seals();
}

void NetworkQuorumClient::send_seals() {
  proto::QuorumStatusRequest request;
  *request.mutable_seal() = seals_->get_seal();
  for (int index = 0; index < state_.generation().members_size(); ++index) {
    peers_[index]->start_call<proto::QuorumStatusResponse>(
        request, kSealCallTimeout,
        [this, index,
         number = get_generation_number()](const RpcResult<proto::QuorumStatusResponse>& result) {
          if (result.error || number != get_generation_number()) return;
          seals_->add_status(index, result.response);
          if (seals_->has_majority()) set_state(seals_->make_next_state());
        });
  }
}

}  // namespace

std::unique_ptr<QuorumClient> create_quorum_client(RpcNode& rpc_node) {
  return std::make_unique<NetworkQuorumClient>(rpc_node);
}

}  // namespace tessera
