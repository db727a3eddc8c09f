#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "changes/notification_messages.pb.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

using NotificationBatchPtr = std::shared_ptr<const proto::NotificationBatch>;

class NotificationListener {
 public:
  virtual ~NotificationListener() = default;
  // Neither may add or remove a listener.
  virtual void handle_batch(uint64_t position, const NotificationBatchPtr& batch) = 0;
  // The listener has been removed.
  virtual void handle_loss(std::string_view reason) = 0;
};

// One event loop's link to the NotificationRelay. It reads the queue while it has listeners.
class NotificationClient {
 public:
  using Update = proto::NotificationUpdateRequest;
  using Status = proto::NotificationRelayStatus;

  explicit NotificationClient(LoopContext& loop) : loop_(loop) {}

  // A transaction shares this lock from before its announcement until it ends. Unlike the queue,
  // the lock outlasts a change of the primary if the transaction can still commit.
  Task<> acquire_commit_lock(DistributedTransaction& transaction, bool is_shared);
  // Follows add_listener. Returns once no transaction of an earlier queue can commit.
  Task<> wait_for_earlier_queues(DistributedTransaction& transaction);

  // Throws 40001 if the relay is unavailable, or 54000.
  Task<Status> send_update(Update update);
  // The same without waiting. After a failure, the transaction becomes overdue.
  void start_update(TransactionId id, Update::State state);

  // Throws 40001 if the relay is unavailable.
  Task<Status> fetch_status();

  // Returns a position from which `listener` gets all batches, or handle_loss. Throws 40001.
  Task<uint64_t> add_listener(int32_t process_id, NotificationListener& listener);
  void remove_listener(int32_t process_id) { listeners_.erase(process_id); }
  // Returns when the listeners have got the batches before the end of `status`, or after a timeout.
  Task<> wait_for_delivery(const Status& status);

 private:
  template <typename Request>
  Task<Status> call_relay(Request request);
  Task<> read_batches();
  Task<> resolve_overdue_transaction(TransactionId id);
  void remove_all_listeners(std::string_view reason);

  LoopContext& loop_;
  // By process id.
  absl::btree_map<int32_t, NotificationListener*> listeners_;
  uint64_t epoch_ = 0;
  // The last epoch for which wait_for_earlier_queues has returned.
  uint64_t complete_epoch_ = 0;
  std::string commit_lock_key_;
  // Of the next batch.
  uint64_t position_ = 0;
  // Counts the times that the two have been set for a first listener.
  uint64_t subscription_count_ = 0;
  bool is_reading_ = false;
  WaitQueue advanced_;
};

}  // namespace tessera
