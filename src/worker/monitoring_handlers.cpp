#include "worker/monitoring_handlers.h"

#include "transaction/monitoring.pb.h"

namespace tessera {
namespace {

using proto::LockListResponse;

constexpr size_t kMaxHotKeyCount = 32;

class LockLister {
 public:
  LockLister(ShardId shard_id, LockTable& locks, LockListResponse& response)
      : shard_id_(shard_id), locks_(locks), response_(response) {}

  void add_waits(TimePoint now) {
    for (const auto& [id, transaction] : locks_.get_transactions()) {
      for (const LockWaiter* waiter : transaction->requests.waiters) {
        if (waiter->is_linked()) add_wait(*waiter, now);
      }
    }
  }

  void add_granted_locks() {
    for (const auto& [id, transaction] : locks_.get_transactions())
      response_.add_transaction_ids(id);
    for (const auto& [relation_id, lock] : locks_.get_relation_locks())
      add_holders(lock, LockListResponse::RELATION, {relation_id, ""});
    const RowTable& rows = locks_.get_rows();
    for (auto row = rows.lower_bound(RowIdView(kAdvisoryLockRelationId, ""));
         row != rows.end() && row->first.first == kAdvisoryLockRelationId; ++row) {
      add_holders(row->second.lock, LockListResponse::ROW, row->first);
    }
  }

 private:
  LockListResponse::Lock& add_lock(LockListResponse::Kind kind, const RowId& target,
                                   const ShardTransaction& transaction, AnyLockMode mode) {
    LockListResponse::Lock& lock = *response_.add_locks();
    lock.set_kind(kind);
    lock.set_transaction_id(transaction.id);
    lock.set_shard_id(shard_id_);
    lock.set_relation_id(target.first);
    lock.set_key(target.second.substr(0, HotKeySampler::kMaxKeySize));
    lock.set_mode(mode.number);
    return lock;
  }

  void add_holders(const Lock& lock, LockListResponse::Kind kind, const RowId& target) {
    for (const Lock::Holder& holder : lock.get_holders()) {
      for (int number = 0; number <= static_cast<int>(LockMode::kAccessExclusive); ++number) {
        const auto mode = static_cast<LockMode>(number);
        if ((holder.modes & get_mode_bit(mode)) != 0)
          add_lock(kind, target, *holder.transaction, mode);
      }
    }
  }

  [[nodiscard]] std::pair<LockListResponse::Kind, RowId> find_target(
      const LockWaiter& waiter) const {
    if (waiter.row_id != nullptr) return {LockListResponse::ROW, *waiter.row_id};
    for (const auto& [relation_id, lock] : locks_.get_relation_locks()) {
      if (&lock == &waiter.lock) return {LockListResponse::RELATION, {relation_id, ""}};
    }
    return {LockListResponse::TRANSACTION, {}};
  }

  void add_wait(const LockWaiter& waiter, TimePoint now) {
    const auto [kind, target] = find_target(waiter);
    LockListResponse::Lock& lock = add_lock(kind, target, waiter.transaction, waiter.mode);
    lock.set_wait_microseconds((now - waiter.start_time) / 1us);
    for (const ShardTransaction* blocker : waiter.lock.find_blockers(waiter))
      lock.add_blocking_transaction_ids(blocker->id);
  }

  const ShardId shard_id_;
  LockTable& locks_;
  LockListResponse& response_;
};

LockListResponse list_locks(ShardSet& shards, bool includes_granted) {
  const TimePoint now = shards.get_environment().loop.get_time();
  LockListResponse response;
  for (const auto& [shard_id, primary] : shards.get_primaries()) {
    LockLister lister(shard_id, primary->get_locks(), response);
    lister.add_waits(now);
    if (includes_granted) lister.add_granted_locks();
  }
  return response;
}

proto::HotKeyResponse list_hot_keys(ShardSet& shards) {
  const ShardEnvironment& environment = shards.get_environment();
  using enum HotKeySampler::Access;
  std::map<std::tuple<ShardId, RelationId, std::string>, HotKeySampler::HotKey> merged_keys;
  for (const HotKeySampler* sampler : {&environment.hot_keys, &environment.contended_keys}) {
    for (const auto& hot_key :
         sampler->list_hot_keys(kMaxHotKeyCount, environment.loop.get_time())) {
      const auto [entry, is_new] =
          merged_keys.try_emplace({hot_key.shard_id, hot_key.relation_id, hot_key.key}, hot_key);
      HotKeySampler::AccessCounts& rates = entry->second.rates;
      if (!is_new) std::ranges::transform(rates, hot_key.rates, rates.begin(), std::plus());
    }
  }
  proto::HotKeyResponse response;
  for (const auto& [id, hot_key] : merged_keys) {
    // After a move, the new primary reports the key.
    if (!shards.find_primary(hot_key.shard_id)) continue;
    proto::HotKeyResponse::Key& key = *response.add_keys();
    key.set_shard_id(hot_key.shard_id);
    key.set_relation_id(hot_key.relation_id);
    key.set_key(hot_key.key);
    key.set_reads_per_second(hot_key.get_rate(kRead));
    key.set_locks_per_second(std::max(hot_key.get_rate(kLock), hot_key.get_rate(kWait)));
    key.set_waits_per_second(hot_key.get_rate(kWait));
    key.set_queued_updates_per_second(hot_key.get_rate(kQueuedUpdate));
    key.set_late_updates_per_second(hot_key.get_rate(kLateUpdate));
  }
  return response;
}

}  // namespace

void register_monitoring_handlers(RpcNode& rpc_node, ShardSet& shards) {
  rpc_node.register_handler<proto::LockListRequest>(
      [&](const proto::LockListRequest& request, RpcCaller caller) {
        rpc_node.send_response(caller, list_locks(shards, request.includes_granted()));
      });
  rpc_node.register_handler<proto::HotKeyRequest>(
      [&](const proto::HotKeyRequest& /*request*/, RpcCaller caller) {
        rpc_node.send_response(caller, list_hot_keys(shards));
      });
}

}  // namespace tessera
