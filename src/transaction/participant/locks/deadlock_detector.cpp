#include "transaction/participant/locks/deadlock_detector.h"

#include <algorithm>

namespace tessera {
namespace {

using Member = proto::DeadlockProbe::Member;

// A member that can overtake its blocker is preferred to every victim.
constexpr uint64_t kOvertakingRank = UINT64_MAX;
// The next best member ends the cycle by revalidating, which no client sees.
constexpr uint64_t kRevalidatingRank = kOvertakingRank - 1;
constexpr size_t kMinPacedBlockerCount = 32;
// Limits the paced probes to less than a tenth of the event loop's time.
constexpr Duration kPacedMessageInterval = 50us;

// Returns the rank and the member.
std::pair<uint64_t, const Member*> choose_victim(const proto::DeadlockProbe& cycle) {
  std::pair<uint64_t, const Member*> victim{0, &cycle.path(0)};
  const Member* previous = &*cycle.path().rbegin();
  for (const Member& member : cycle.path()) {
    uint64_t rank = member.victim_rank();
    if (member.can_revalidate() && previous->is_revalidation())
      rank = std::max(rank, kRevalidatingRank);
    if (std::pair(rank, member.transaction_id()) >
        std::pair(victim.first, victim.second->transaction_id())) {
      victim = {rank, &member};
    }
    previous = &member;
  }
  return victim;
}

}  // namespace

DeadlockDetector::DeadlockDetector(RpcNode& rpc_node) : rpc_node_(rpc_node) {
  rpc_node.register_handler<proto::DeadlockProbe>(
      [this](const proto::DeadlockProbe& probe, RpcCaller /*caller*/) { handle_probe(probe); });
}

DeadlockDetector::~DeadlockDetector() {
  if (pacing_timer_id_ != 0) rpc_node_.get_loop().cancel_timer(pacing_timer_id_);
}

void DeadlockDetector::add_waiter(LockWaiter& waiter) {
  if (waiter.wait_id == 0) waiter.wait_id = rpc_node_.get_loop().generate_random();
  waiters_.emplace(waiter.transaction.id, &waiter);
}

void DeadlockDetector::remove_waiter(LockWaiter& waiter) {
  auto entry = waiters_.lower_bound(waiter.transaction.id);
  while (entry->second != &waiter) ++entry;
  waiters_.erase(entry);
}

void DeadlockDetector::start_probe(LockWaiter& waiter) {
  proto::DeadlockProbe probe;
  probe.set_probe_id(rpc_node_.get_loop().generate_random());
  extend_path(std::move(probe), waiter);
}

void DeadlockDetector::handle_probe(const proto::DeadlockProbe& probe) {
  if (probe.path().empty()) return;
  const auto [first, last] = waiters_.equal_range(probe.target_transaction_id());
  for (auto entry = first; entry != last; ++entry) {
    LockWaiter& waiter = *entry->second;
    if (!waiter.is_linked()) continue;
    if (probe.has_confirmed_count() || waiter.transaction.id == probe.path(0).transaction_id()) {
      confirm_cycle(probe, waiter);
    } else if (waiter.last_probe_id != probe.probe_id()) {
      extend_path(probe, waiter);
    }
  }
}

void DeadlockDetector::extend_path(proto::DeadlockProbe probe, LockWaiter& waiter) {
  const auto member =
      std::ranges::find(probe.path(), waiter.transaction.id, &Member::transaction_id);
  if (member != probe.path().end()) {
    // A cycle that leaves out the initiator is found by the unpaced probes of its own members.
    if (!probe.is_paced()) return;
    probe.mutable_path()->erase(probe.path().begin(), member);
    return confirm_cycle(std::move(probe), waiter);
  }
  waiter.last_probe_id = probe.probe_id();
  const TransactionList blockers = waiter.lock.find_blockers(waiter, kMinPacedBlockerCount);
  if (blockers.size() < kMinPacedBlockerCount) {
    send_to_blockers(std::move(probe), waiter, blockers);
  } else {
    enqueue_paced_probe(std::move(probe), waiter);
  }
}

void DeadlockDetector::enqueue_paced_probe(proto::DeadlockProbe probe, const LockWaiter& waiter) {
  if (!probe.is_paced()) {
    probe.clear_path();
    probe.set_is_paced(true);
  }
  // A wait that the probe has reached by a shorter path must not drop it as a duplicate.
  probe.set_probe_id(rpc_node_.get_loop().generate_random());
  const PacedProbeKey key{waiter.transaction.id, waiter.wait_id, probe.path().empty()};
  const auto [queued, is_new] = paced_probes_.try_emplace(key);
  if (is_new) paced_order_.push_back(key);
  if (probe.path_size() >= queued->second.path_size()) queued->second = std::move(probe);
  if (pacing_timer_id_ == 0) send_paced_probes();
}

void DeadlockDetector::send_paced_probes() {
  pacing_timer_id_ = 0;
  EventLoop& loop = rpc_node_.get_loop();
  for (; pacing_timer_id_ == 0 && !paced_order_.empty(); paced_order_.pop_front()) {
    auto queued = paced_probes_.extract(paced_order_.front());
    const auto [first, last] = waiters_.equal_range(queued.key().transaction_id);
    const auto entry = std::find_if(first, last, [&](const auto& candidate) {
      return candidate.second->wait_id == queued.key().wait_id && candidate.second->is_linked();
    });
    if (entry == last) continue;
    const LockWaiter& waiter = *entry->second;
    const TransactionList blockers = waiter.lock.find_blockers(waiter);
    const Duration delay = kPacedMessageInterval * std::ssize(blockers);
    pacing_timer_id_ = loop.start_timer(loop.get_time() + delay, [this] { send_paced_probes(); });
    send_to_blockers(std::move(queued.mapped()), waiter, blockers);
  }
}

void DeadlockDetector::send_to_blockers(proto::DeadlockProbe probe, const LockWaiter& waiter,
                                        const TransactionList& blockers) {
  Member& member = *probe.add_path();
  member.set_transaction_id(waiter.transaction.id);
  member.set_wait_id(waiter.wait_id);
  member.set_victim_rank(waiter.lock.can_overtake(waiter) ? kOvertakingRank : waiter.victim_rank);
  member.set_is_revalidation(waiter.is_revalidation);
  member.set_can_revalidate(waiter.can_revalidate);
  for (const ShardTransaction* blocker : blockers) forward_probe(probe, *blocker);
}

void DeadlockDetector::confirm_cycle(proto::DeadlockProbe probe, LockWaiter& waiter) {
  const auto get_member = [&probe](uint32_t index) -> const Member& {
    return probe.path(static_cast<int>(index % probe.path_size()));
  };
  if (get_member(probe.confirmed_count()).wait_id() != waiter.wait_id) return;
  probe.set_confirmed_count(probe.confirmed_count() + 1);

  const TransactionList blockers = waiter.lock.find_blockers(waiter);
  const auto blocker = std::ranges::find(
      blockers, get_member(probe.confirmed_count()).transaction_id(), &ShardTransaction::id);
  if (blocker == blockers.end()) return;

  const auto [victim_rank, victim] = choose_victim(probe);
  if (static_cast<int>(probe.confirmed_count()) >= probe.path_size() &&
      victim->wait_id() == waiter.wait_id) {
    if (victim_rank != kOvertakingRank) {
      waiter.blocks_revalidation = victim_rank == kRevalidatingRank;
      waiter.is_deadlock_victim = true;
      waiter.wakeup.notify_all();
    } else if (waiter.lock.can_overtake(waiter)) {
      waiter.lock.overtake_blockers(waiter);
    }
  } else {
    forward_probe(probe, **blocker);
  }
}

void DeadlockDetector::forward_probe(proto::DeadlockProbe& probe, const ShardTransaction& blocker) {
  // A transaction that has started to commit waits for no lock.
  if (!blocker.commit.is_active()) return;
  probe.set_target_transaction_id(blocker.id);
  rpc_node_.send_to_connection(blocker.connection_id, probe);
}

}  // namespace tessera
