#include "coordinator/notifications/notification_client.h"

#include <spdlog/spdlog.h>

#include "changes/notification_queue.h"
#include "coordinator/routines/advisory_locks.h"
#include "types/distribution.h"

namespace tessera {
namespace {

constexpr Duration kRelayCallTimeout = 2s;
constexpr Duration kRelayRetryInterval = 20ms;
constexpr Duration kRelayOutageTimeout = 5s;
constexpr Duration kMaxDeliveryWait = 1s;

// Returns an advisory key of the queue's shard that belongs to no database and no table.
std::string find_commit_lock_key(uint32_t shard_count) {
  for (int64_t number = 0;; ++number) {
    std::string key =
        encode_advisory_key(0, std::array{Value::from_integer(0), Value::from_integer(number)});
    if (get_shard_for_value(Value::from_string(key), shard_count) == kNotificationShardId)
      return key;
  }
}

}  // namespace

template <typename Request>
Task<NotificationClient::Status> NotificationClient::call_relay(Request request) {
  EventLoop& loop = loop_.event_loop;
  const TimePoint deadline = loop.get_time() + kRelayOutageTimeout;
  // A late copy of an announcement would add a transaction that the queue has released already.
  bool is_idempotent = true;
  if constexpr (std::is_same_v<Request, Update>) is_idempotent = !request.has_batch();
  while (true) {
    RpcPeer& peer = loop_.cluster_view.get_primary_peer(kNotificationShardId);
    RpcResult<Status> result = co_await peer.call_method<Status>(
        request, is_idempotent ? kRelayCallTimeout : kRelayOutageTimeout);
    if (!result.error) {
      for (const TransactionId id : result.response.overdue_transaction_ids())
        loop.spawn_task(resolve_overdue_transaction(id));
      co_return std::move(result.response);
    }
    if (result.error->sqlstate == SqlState::kProgramLimitExceeded) throw SqlError(*result.error);
    const bool can_repeat = is_idempotent || result.status != RpcStatus::kOutcomeUnknown;
    if (!can_repeat || loop.get_time() >= deadline) {
      throw SqlError(SqlState::kSerializationFailure, "the NOTIFY queue is unavailable: {}",
                     result.error->message);
    }
    co_await loop.sleep_for(kRelayRetryInterval);
  }
}

Task<> NotificationClient::acquire_commit_lock(DistributedTransaction& transaction,
                                               bool is_shared) {
  if (commit_lock_key_.empty())
    commit_lock_key_ = find_commit_lock_key(transaction.get_shard_count());
  const AdvisoryLocks::LockId id{commit_lock_key_, is_shared};
  co_await request_advisory_lock(transaction, id, /*waits=*/true);
}

Task<> NotificationClient::wait_for_earlier_queues(DistributedTransaction& transaction) {
  const uint64_t epoch = epoch_;
  if (epoch == complete_epoch_) co_return;
  const auto holder = transaction.create_lock_holder();
  holder->begin_statement({});
  co_await acquire_commit_lock(*holder, /*is_shared=*/false);
  complete_epoch_ = epoch;
}

Task<NotificationClient::Status> NotificationClient::send_update(Update update) {
  return call_relay(std::move(update));
}

Task<NotificationClient::Status> NotificationClient::fetch_status() {
  return call_relay(proto::NotificationReadRequest());
}

void NotificationClient::start_update(TransactionId id, Update::State state) {
  Update update;
  update.set_transaction_id(id);
  update.set_state(state);
  loop_.cluster_view.get_primary_peer(kNotificationShardId)
      .start_call<Status>(update, kRelayCallTimeout, [](const RpcResult<Status>& /*result*/) {});
}

Task<> NotificationClient::resolve_overdue_transaction(TransactionId id) {
  const auto transaction = loop_.transaction_driver->create_transaction();
  try {
    const TransactionStatus status =
        co_await transaction->resolve_transaction(id, /*force_abort=*/false);
    if (status == TransactionStatus::kInProgress) co_return;
    start_update(id, status == TransactionStatus::kCommitted ? Update::COMMITTED
                     : status == TransactionStatus::kAborted ? Update::ABORTED
                                                             : Update::LOST);
  } catch (const SqlError& error) {
    spdlog::debug("could not resolve notifying transaction {}: {}", id, error.message);
  }
}

Task<uint64_t> NotificationClient::add_listener(int32_t process_id,
                                                NotificationListener& listener) {
  while (true) {
    const uint64_t subscription_count = subscription_count_;
    const Status status = co_await fetch_status();
    if (!listeners_.empty() && status.epoch() != epoch_) {
      // The response can be older than the subscription.
      if (subscription_count != subscription_count_) continue;
      remove_all_listeners("the NOTIFY queue has moved to another worker");
    }
    if (listeners_.empty()) {
      epoch_ = status.epoch();
      position_ = status.end_position();
      ++subscription_count_;
    }
    listeners_[process_id] = &listener;
    if (!std::exchange(is_reading_, true)) loop_.event_loop.spawn_task(read_batches());
    co_return std::max(position_, status.end_position());
  }
}

Task<> NotificationClient::read_batches() {
  while (!listeners_.empty()) {
    const uint64_t subscription_count = subscription_count_;
    proto::NotificationReadRequest request;
    request.set_epoch(epoch_);
    request.set_position(position_);
    Status status;
    try {
      status = co_await call_relay(request);
    } catch (const SqlError& error) {
      if (subscription_count == subscription_count_) remove_all_listeners(error.message);
      continue;
    }
    if (subscription_count != subscription_count_) continue;
    if (status.epoch() != epoch_) {
      remove_all_listeners("the NOTIFY queue has moved to another worker");
    } else if (status.start_position() > position_) {
      remove_all_listeners("the NOTIFY queue has discarded unread notifications");
    }
    for (proto::NotificationBatch& batch : *status.mutable_batches()) {
      const auto shared = std::make_shared<const proto::NotificationBatch>(std::move(batch));
      for (const auto& [process_id, listener] : listeners_)
        listener->handle_batch(position_, shared);
      ++position_;
    }
    advanced_.notify_all();
  }
  is_reading_ = false;
}

Task<> NotificationClient::wait_for_delivery(const Status& status) {
  EventLoop& loop = loop_.event_loop;
  const TimePoint deadline = loop.get_time() + kMaxDeliveryWait;
  while (!listeners_.empty() && epoch_ == status.epoch() && position_ < status.end_position()) {
    if (!co_await advanced_.wait_for_notification(loop, deadline)) co_return;
  }
}

void NotificationClient::remove_all_listeners(std::string_view reason) {
  for (const auto& [process_id, listener] : std::exchange(listeners_, {}))
    listener->handle_loss(reason);
}

}  // namespace tessera
