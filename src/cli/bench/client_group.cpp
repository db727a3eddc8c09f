#include "cli/bench/client_group.h"

#include <absl/time/time.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <system_error>

namespace tessera::bench {
namespace {

constexpr std::chrono::milliseconds kMaxTimerInterval{100};
// A burst of connections would overflow the server's listen backlog.
constexpr size_t kMaxPendingConnectionCount = 16;

int check_system_call(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

// Order ids must differ between runs on the same database, so there is no fixed seed.
uint64_t generate_seed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

void add_transaction(TransactionStatistics& statistics, const FinishedTransaction& finished,
                     Clock::time_point now, bool should_count_commit) {
  statistics.commit_count += finished.outcome == Outcome::kCommitted && should_count_commit ? 1 : 0;
  statistics.failure_count += finished.outcome == Outcome::kFailed ? 1 : 0;
  statistics.unknown_count += finished.outcome == Outcome::kUnknown ? 1 : 0;
  statistics.retry_count += finished.retry_count;
  statistics.latencies.record_latency(now - finished.start_time);
}

}  // namespace

ClientGroup::ClientGroup(const RunOptions& options, const Workload& workload, Connector& connector,
                         size_t group_index)
    : options_(options),
      connector_(connector),
      epoll_descriptor_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      random_(generate_seed()),
      source_(workload.create_source(generate_seed())) {
  for (size_t index = group_index; index < options.client_count; index += options.thread_count) {
    // Each group uses every endpoint, so that it keeps part of its clients when one fails.
    clients_.emplace_back(static_cast<ClientOwner&>(*this), options, workload.scripts,
                          group_index + clients_.size());
  }
  offered_rate_ = options.offered_rate * static_cast<double>(clients_.size()) /
                  static_cast<double>(options.client_count);
}

ClientGroup::~ClientGroup() { close(epoll_descriptor_); }

void ClientGroup::connect_clients() {
  size_t started_count = 0;
  while (idle_clients_.size() < clients_.size()) {
    while (started_count <
           std::min(clients_.size(), idle_clients_.size() + kMaxPendingConnectionCount)) {
      clients_[started_count++].start_connecting();
    }
    poll_events(Clock::time_point::max());
  }
}

RunStatistics ClientGroup::run_transactions(const RunSchedule& schedule) {
  is_running_ = true;
  schedule_ = schedule;
  next_arrival_time_ = schedule.start_time;
  if (offered_rate_ > 0) take_arrival_time();
  while (Clock::now() < schedule.end_time) {
    start_due_transactions(Clock::now());
    poll_events(idle_clients_.empty() ? schedule.end_time
                                      : std::min(next_arrival_time_, schedule.end_time));
  }
  const Clock::time_point drain_deadline = schedule.end_time + to_duration(options_.timeout);
  while (Clock::now() < drain_deadline &&
         (!reassigned_transactions_.empty() ||
          std::ranges::any_of(clients_, &Client::has_transaction))) {
    start_due_transactions(Clock::time_point::min());
    poll_events(drain_deadline);
  }
  for (Client& client : clients_) client.close_client();
  for (const auto& [transaction, start_time, retry_count] : reassigned_transactions_) {
    record_transaction({transaction, Outcome::kFailed, start_time, retry_count});
  }
  if (offered_rate_ > 0 && next_arrival_time_ < schedule.end_time) {
    const Seconds backlog = schedule.end_time - next_arrival_time_;
    statistics_.unstarted_count = static_cast<uint64_t>(backlog.count() * offered_rate_);
  }
  return std::move(statistics_);
}

void ClientGroup::start_due_transactions(Clock::time_point time) {
  while (!idle_clients_.empty() &&
         (!reassigned_transactions_.empty() || next_arrival_time_ <= time)) {
    Client* client = idle_clients_.front();
    idle_clients_.pop_front();
    idle_client_set_.erase(client);
    if (!client->is_idle()) continue;
    if (reassigned_transactions_.empty()) {
      client->start_transaction({source_->generate_transaction(),
                                 offered_rate_ > 0 ? take_arrival_time() : Clock::now()});
    } else {
      client->start_transaction(reassigned_transactions_.front());
      reassigned_transactions_.pop_front();
    }
  }
}

Clock::time_point ClientGroup::take_arrival_time() {
  // The bound keeps a tiny rate from overflowing the time point.
  const double gap = std::min(std::exponential_distribution<double>(offered_rate_)(random_), 1e8);
  return std::exchange(next_arrival_time_, next_arrival_time_ + to_duration(gap));
}

void ClientGroup::poll_events(Clock::time_point deadline) {
  const Clock::time_point now = Clock::now();
  if (now >= timer_) {
    timer_ = now + kMaxTimerInterval;
    for (Client& client : clients_) client.handle_timer(now);
    deadline = now;
  }
  const timespec timeout =
      absl::ToTimespec(absl::FromChrono(std::clamp(deadline, now, std::max(timer_, now)) - now));
  std::array<epoll_event, 256> events;
  const int event_count =
      epoll_pwait2(epoll_descriptor_, events.data(), events.size(), &timeout, nullptr);
  if (event_count < 0 && errno == EINTR) return;
  check_system_call(event_count, "epoll_pwait2");
  for (const epoll_event& event : std::span(events).first(event_count)) {
    static_cast<Client*>(event.data.ptr)->handle_socket();
  }
}

void ClientGroup::watch_socket(Client& client, int descriptor, uint32_t events) {
  epoll_event event{events, {&client}};
  if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_MOD, descriptor, &event) == 0) return;
  check_system_call(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void ClientGroup::add_idle_client(Client& client) {
  if (idle_client_set_.insert(&client).second) idle_clients_.push_back(&client);
}

void ClientGroup::record_transaction(const FinishedTransaction& finished) {
  const Transaction& transaction = finished.transaction;
  if (finished.outcome == Outcome::kCommitted) ++statistics_.acknowledged_counts[transaction.type];
  if (finished.outcome == Outcome::kUnknown) ++statistics_.unknown_counts[transaction.type];
  if (!kTransactionTraits[transaction.type].inserted_status.empty()) {
    if (finished.outcome == Outcome::kCommitted) {
      statistics_.acknowledged_orders[transaction.type] +=
          OrderTotals::from_order_id(transaction.variables[kOrderId]);
    } else if (finished.outcome == Outcome::kUnknown) {
      statistics_.unknown_inserts.push_back(transaction);
    }
  }
  const Clock::time_point now = Clock::now();
  // A transaction that ends after the run adds its latency, which may be the worst, but no commit.
  const bool should_count_commit = now <= schedule_.end_time;
  if (now >= schedule_.measurement_start_time) {
    add_transaction(statistics_.measured[transaction.type], finished, now, should_count_commit);
  }
  const std::lock_guard lock(interval_mutex_);
  add_transaction(interval_statistics_, finished, now, should_count_commit);
}

void ClientGroup::record_error(const StatementError& error) {
  if (statistics_.errors[error.sqlstate].count++ == 0) {
    statistics_.errors[error.sqlstate].first_message = error.message;
  }
}

void ClientGroup::record_connection_failure(bool was_connected, const std::string& message) {
  if (was_connected) {
    ++statistics_.disconnect_count;
  } else if (!is_running_) {
    throw std::runtime_error("could not connect a client: " + message);
  }
}

TransactionStatistics ClientGroup::take_interval_statistics() {
  const std::lock_guard lock(interval_mutex_);
  return std::exchange(interval_statistics_, {});
}

}  // namespace tessera::bench
