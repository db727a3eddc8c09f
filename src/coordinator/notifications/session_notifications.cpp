#include "coordinator/notifications/session_notifications.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>

#include "changes/notification_queue.h"
#include "coordinator/notifications/notification_client.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

using Update = NotificationClient::Update;
using CommandAction = ast::NotificationStatement::Action;

// PostgreSQL's limits.
constexpr size_t kMaxChannelSize = 63;
constexpr size_t kMaxPayloadSize = 7999;
constexpr size_t kMaxInboxByteCount = 2 * kMaxNotificationBatchSize;
constexpr Duration kFullOutputPollInterval = 2ms;

size_t compute_command_size(const ast::NotificationStatement& command) {
  return kNotificationOverhead + command.channel.size() + command.payload.size();
}

// A standby does not receive its source's notifications, so a listener would miss them all.
void reject_on_standby(const SessionContext& session, std::string_view command) {
  if (session.loop.cluster_view.get_map().is_standby)
    throw SqlError(SqlState::kReadOnlySqlTransaction, "cannot execute {} during recovery", command);
}

}  // namespace

// Those of the current transaction.
struct SessionNotifications::Commands {
  explicit Commands(SharedMemoryPool* pool) : charge(pool) {}

  std::deque<ast::NotificationStatement> list;
  // The channels and payloads in `list`.
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> notifications;
  size_t byte_count = 0;
  PoolCharge charge;
  // Has a transaction id once the relay can know the transaction.
  Update update;
};

// The channels of the session, and the notifications that it has yet to send.
class SessionNotifications::Inbox final : public NotificationListener {
 public:
  explicit Inbox(SessionNotifications& owner) : owner_(owner) {}
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;
  ~Inbox() override {
    session_.loop.notification_client->remove_listener(session_.process_id);
    if (timer_id_ != 0) session_.loop.event_loop.cancel_timer(timer_id_);
  }

  void handle_batch(uint64_t position, const NotificationBatchPtr& batch) override {
    if (is_lost_ || batch->database_oid() != session_.catalog.get_database_oid()) return;
    for (const auto& notification : batch->notifications()) {
      const auto channel = start_positions.find(notification.channel());
      if (channel == start_positions.end() || position < channel->second) continue;
      const size_t byte_count = kNotificationOverhead + notification.ByteSizeLong();
      messages_.push_back({batch->process_id(), notification, byte_count});
      byte_count_ += byte_count;
    }
    if (owner_.is_idle_) send_messages();
    if (byte_count_ > kMaxInboxByteCount || !charge_.try_grow_to(byte_count_, 0))
      handle_loss("the client has not read its earlier notifications");
  }

  void handle_loss(std::string_view reason) override {
    if (std::exchange(is_lost_, true)) return;
    messages_.clear();
    owner_.terminate_session(
        {SqlState::kConnectionFailure,
         "terminating connection because it can have missed a notification: {}", reason});
  }

  void send_messages() {
    for (; !messages_.empty() && !session_.client.is_output_full(); messages_.pop_front()) {
      const auto& [process_id, notification, byte_count] = messages_.front();
      byte_count_ -= byte_count;
      if (start_positions.contains(notification.channel()))
        session_.client.send_notification(process_id, notification.channel(),
                                          notification.payload());
    }
    charge_.shrink_to(byte_count_);
    if (messages_.empty() || timer_id_ != 0) return;
    EventLoop& loop = session_.loop.event_loop;
    timer_id_ = loop.start_timer(loop.get_time() + kFullOutputPollInterval, [this] {
      timer_id_ = 0;
      if (owner_.is_idle_) send_messages();
    });
  }

  // By channel, the position of the first batch after its LISTEN.
  std::map<std::string, uint64_t> start_positions;
  // By committed channel, the ordinal of its LISTEN.
  std::map<std::string, uint64_t> ordinals;
  uint64_t listen_count = 0;

 private:
  struct Message {
    int32_t process_id = 0;
    proto::NotificationBatch::Notification notification;
    size_t byte_count = 0;
  };

  SessionNotifications& owner_;
  SessionContext& session_ = owner_.session_;
  std::deque<Message> messages_;
  size_t byte_count_ = 0;
  PoolCharge charge_{session_.loop.get_memory_pool()};
  TimerId timer_id_ = 0;
  bool is_lost_ = false;
};

SessionNotifications::SessionNotifications(SessionContext& session) : session_(session) {}
SessionNotifications::~SessionNotifications() = default;

void SessionNotifications::add_notification(std::string_view channel, std::string_view payload) {
  reject_on_standby(session_, "NOTIFY");
  const char* problem = channel.empty()                    ? "channel name cannot be empty"
                        : channel.size() > kMaxChannelSize ? "channel name too long"
                        : payload.size() > kMaxPayloadSize ? "payload string too long"
                                                           : nullptr;
  if (problem != nullptr) throw SqlError(SqlState::kInvalidParameterValue, "{}", problem);
  if (commands_ && commands_->notifications.contains(std::pair(channel, payload))) return;
  append_command({CommandAction::kNotify, std::string(channel), std::string(payload)});
  const ast::NotificationStatement& added = commands_->list.back();
  commands_->notifications.emplace(added.channel, added.payload);
}

void SessionNotifications::add_command(const ast::NotificationStatement& command) {
  if (command.action == CommandAction::kNotify)
    return add_notification(command.channel, command.payload);
  if (command.action == CommandAction::kListen) reject_on_standby(session_, "LISTEN");
  // Pools send UNLISTEN for every client.
  if (command.action == CommandAction::kListen || inbox_ || command_count_ > 0)
    append_command(command);
}

void SessionNotifications::append_command(ast::NotificationStatement command) {
  if (!commands_) commands_ = std::make_unique<Commands>(session_.loop.get_memory_pool());
  const size_t byte_count = commands_->byte_count + compute_command_size(command);
  if (byte_count > kMaxNotificationBatchSize) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "the notifications of a transaction can have at most {} MiB",
                   kMaxNotificationBatchSize >> 20);
  }
  // The commit makes two copies.
  commands_->charge.grow_to(3 * byte_count);
  commands_->byte_count = byte_count;
  commands_->list.push_back(std::move(command));
  ++command_count_;
}

void SessionNotifications::undo_commands(size_t kept_count) {
  for (; command_count_ > kept_count; --command_count_) {
    const ast::NotificationStatement& command = commands_->list.back();
    if (command.action == CommandAction::kNotify)
      commands_->notifications.erase({command.channel, command.payload});
    commands_->byte_count -= compute_command_size(command);
    commands_->list.pop_back();
  }
  if (command_count_ == 0) commands_.reset();
}

Task<> SessionNotifications::prepare_commit() {
  NotificationClient& client = *session_.loop.notification_client;
  DistributedTransaction& transaction = session_.transaction.get_distributed_transaction();
  std::optional<uint64_t> position;
  Update& update = commands_->update;
  for (const auto& [action, channel, payload] : commands_->list) {
    if (action == CommandAction::kNotify) {
      auto& notification = *update.mutable_batch()->add_notifications();
      notification.set_channel(channel);
      notification.set_payload(payload);
    } else if (action == CommandAction::kListen) {
      if (!inbox_) inbox_ = std::make_unique<Inbox>(*this);
      if (!position) position = co_await client.add_listener(session_.process_id, *inbox_);
      inbox_->start_positions.try_emplace(channel, *position);
    }
  }
  if (position) co_await client.wait_for_earlier_queues(transaction);
  if (!update.has_batch()) co_return;
  update.mutable_batch()->set_database_oid(session_.catalog.get_database_oid());
  update.mutable_batch()->set_process_id(session_.process_id);
  session_.transaction.begin_statement();
  co_await client.acquire_commit_lock(transaction, /*is_shared=*/true);
  // The id lets others find the outcome if this coordinator fails.
  update.set_transaction_id(co_await transaction.acquire_transaction_id());
  co_await client.send_update(update);
}

Task<> SessionNotifications::finish_commit(std::exception_ptr commit_error) {
  // The relay finds the outcome once the transaction is overdue.
  if (commit_error) {
    try {
      std::rethrow_exception(commit_error);
    } catch (const SqlError& error) {
      if (error.sqlstate == SqlState::kTransactionResolutionUnknown) commands_->update.Clear();
    }
    co_return discard_transaction();
  }
  Update outcome;
  outcome.set_transaction_id(commands_->update.transaction_id());
  outcome.set_state(Update::COMMITTED);
  clear_commands(/*is_committed=*/true);
  if (outcome.transaction_id() == 0) co_return;
  NotificationClient& client = *session_.loop.notification_client;
  try {
    const NotificationClient::Status status = co_await client.send_update(outcome);
    if (inbox_) co_await client.wait_for_delivery(status);
  } catch (const SqlError& error) {
    spdlog::info("could not report the commit of notifying transaction {}: {}",
                 outcome.transaction_id(), error.message);
  }
}

void SessionNotifications::discard_transaction() {
  if (const TransactionId id = commands_->update.transaction_id(); id != 0)
    session_.loop.notification_client->start_update(id, Update::ABORTED);
  clear_commands(/*is_committed=*/false);
}

void SessionNotifications::clear_commands(bool is_committed) {
  const std::unique_ptr<Commands> commands = std::move(commands_);
  command_count_ = 0;
  if (!inbox_) return;
  std::map<std::string, uint64_t>& ordinals = inbox_->ordinals;
  if (is_committed) {
    for (const auto& [action, channel, payload] : commands->list) {
      if (action == CommandAction::kListen) ordinals.try_emplace(channel, inbox_->listen_count++);
      if (action == CommandAction::kUnlisten && channel.empty()) ordinals.clear();
      if (action == CommandAction::kUnlisten) ordinals.erase(channel);
    }
  }
  std::erase_if(inbox_->start_positions,
                [&](const auto& entry) { return !ordinals.contains(entry.first); });
  if (ordinals.empty()) inbox_.reset();
}

std::vector<std::string> SessionNotifications::list_channels() const {
  std::vector<std::string> channels;
  if (!inbox_) return channels;
  for (const auto& [channel, ordinal] : inbox_->ordinals) channels.push_back(channel);
  std::ranges::sort(channels, {},
                    [this](const std::string& channel) { return inbox_->ordinals.at(channel); });
  return channels;
}

Task<double> SessionNotifications::fetch_queue_usage() {
  co_return (co_await session_.loop.notification_client->fetch_status()).usage();
}

void SessionNotifications::send_notifications() { inbox_->send_messages(); }

}  // namespace tessera
