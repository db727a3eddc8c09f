#include "coordinator/subscriptions/subscription_scheduler.h"

#include <spdlog/spdlog.h>

#include "coordinator/commands/ddl/background_transaction.h"
#include "coordinator/execution/client_error.h"
#include "coordinator/subscriptions/stream_applier.h"
#include "coordinator/subscriptions/table_copy.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kStatePollInterval = 500ms;
constexpr Duration kFirstApplyRetryDelay = 100ms;
constexpr Duration kMaxApplyRetryDelay = 5s;

std::string format_apply_error(const SqlError& error) {
  std::string text = error.message;
  for (const auto& [label, field] :
       {std::pair("DETAIL", &error.detail), {"HINT", &error.hint}, {"CONTEXT", &error.context}}) {
    if (!field->empty()) text += fmt::format("; {}: {}", label, *field);
  }
  return text;
}

// The appliers of one subscription on this coordinator, one after another.
class SubscriptionRunner {
 public:
  SubscriptionRunner(LoopContext& loop, const IdBlockClient& id_blocks, DescriptorPtr subscription)
      : loop_(loop), id_blocks_(id_blocks), subscription_(std::move(subscription)) {}

  // Returns the time until the next call.
  Task<Duration> run_if_unclaimed() {
    const proto::SubscriptionState state =
        co_await fetch_subscription_state(loop_, subscription_->oid);
    if (!can_claim(state)) co_return kStatePollInterval;
    // A command has changed the subscription.
    if (state.applier_id() == 0) retry_time_ = {};
    const TimePoint now = loop_.event_loop.get_time();
    if (now < retry_time_) co_return std::min(retry_time_ - now, kStatePollInterval);
    ApplyAttempt attempt{loop_, id_blocks_, subscription_};
    co_await run_in_new_session(
        loop_, [&](SessionContext& session) { return claim_subscription(session, attempt); });
    if (attempt.state.applier_id() == 0) co_return kStatePollInterval;
    const Lsn first_lsn = attempt.state.applied_lsn();
    TaskGroup tasks(loop_.event_loop);
    tasks.start_task(attempt.run_task(run_attempt(attempt)));
    tasks.start_task(watch_claim(attempt));
    co_await tasks.wait_for_tasks();
    retry_delay_ = attempt.state.applied_lsn() != first_lsn || state.applier_id() == 0
                       ? kFirstApplyRetryDelay
                       : std::min(2 * retry_delay_, kMaxApplyRetryDelay);
    retry_time_ = loop_.event_loop.get_time() + retry_delay_;
    co_await run_in_new_session(
        loop_, [&](SessionContext& session) { return record_error(session, attempt); });
    co_return kFirstApplyRetryDelay;
  }

 private:
  [[nodiscard]] bool can_claim(const proto::SubscriptionState& state) const {
    const ClusterView& view = loop_.cluster_view;
    // Without the tables, it would confirm changes and discard them.
    return state.is_enabled() && state.has_table_list() &&
           is_coordinator_alive(view, view.get_local_node_id()) &&
           (state.coordinator_id() == view.get_local_node_id() ||
            !is_coordinator_alive(view, state.coordinator_id()));
  }

  // The lock waits for the outcome of the previous applier's last commit, and the new id refuses
  // its later ones. Commands change the definition under the same lock.
  Task<> claim_subscription(SessionContext& session, ApplyAttempt& attempt) {
    proto::SubscriptionState state = co_await lock_subscription_state(session, subscription_->oid);
    if (!can_claim(state)) co_return;
    attempt.subscription = co_await session.catalog.find_entry(get_oid_key(*subscription_),
                                                               SessionCatalog::Source::kCatalog);
    if (!attempt.subscription) co_return;
    state.set_applier_id(loop_.event_loop.generate_random() | 1);
    state.set_coordinator_id(loop_.cluster_view.get_local_node_id());
    state.set_process_id(static_cast<int32_t>(1 + loop_.event_loop.generate_random() % INT32_MAX));
    co_await write_subscription_state(session, subscription_->oid, state);
    attempt.state = std::move(state);
  }

  Task<> run_attempt(ApplyAttempt& attempt) {
    attempt.throw_if_stopped();
    ApplySession session(attempt);
    co_await session.open_session(attempt.state.process_id());
    co_await copy_subscribed_tables(attempt, session);
    co_await apply_slot_stream(attempt, session, ordered_lsn_);
  }

  // Stops an applier that has been fenced, even if it has nothing to commit.
  Task<> watch_claim(ApplyAttempt& attempt) {
    while (true) {
      co_await attempt.stop_request.wait_for_notification(
          loop_.event_loop, loop_.event_loop.get_time() + kStatePollInterval);
      if (attempt.stop_error) co_return;
      try {
        const proto::SubscriptionState state =
            co_await fetch_subscription_state(loop_, subscription_->oid);
        if (state.applier_id() != attempt.state.applier_id())
          attempt.request_stop(make_fenced_applier_error());
      } catch (const SqlError& error) {
        spdlog::debug("could not verify the claim of an applier: {}", error.message);
      }
    }
  }

  Task<> record_error(SessionContext& session, const ApplyAttempt& attempt) const {
    proto::SubscriptionState state = co_await lock_subscription_state(session, subscription_->oid);
    if (state.applier_id() != attempt.state.applier_id()) co_return;
    SqlError error = attempt.stop_error.value_or(make_fenced_applier_error());
    if (attempt.has_missed_abandonment()) {
      error = make_abandonment_error();
      state.set_abandonment_version(loop_.cluster_view.get_map().abandonment_version);
      state.set_is_enabled(false);
    }
    convert_to_client_error(error);
    const std::string message = format_apply_error(error);
    const bool is_transient = is_transient_apply_error(error);
    if (!is_transient && attempt.get_definition().disables_on_error) state.set_is_enabled(false);
    if (message != state.error_message()) {
      spdlog::log(is_transient ? spdlog::level::info : spdlog::level::warn,
                  R"(subscription "{}" {}: {})", attempt.subscription->name,
                  state.is_enabled() ? "will try again" : "has been disabled", message);
    }
    state.set_error_sqlstate(format_sqlstate(error.sqlstate));
    state.set_error_message(message);
    state.clear_process_id();
    co_await write_subscription_state(session, subscription_->oid, state);
  }

  LoopContext& loop_;
  const IdBlockClient& id_blocks_;
  const DescriptorPtr subscription_;
  Lsn ordered_lsn_ = 0;
  Duration retry_delay_ = kFirstApplyRetryDelay;
  TimePoint retry_time_;
};

}  // namespace

void SubscriptionScheduler::set_subscriptions(std::span<const DescriptorPtr> entries) {
  listed_oids_.clear();
  for (const DescriptorPtr& entry : entries) {
    if (entry->kind != RelationKind::kSubscription) continue;
    listed_oids_.insert(entry->oid);
    if (watched_oids_.insert(entry->oid).second)
      loop_.event_loop.spawn_task(watch_subscription(entry));
  }
}

Task<> SubscriptionScheduler::watch_subscription(DescriptorPtr subscription) {
  SubscriptionRunner runner(loop_, id_blocks_, subscription);
  while (listed_oids_.contains(subscription->oid)) {
    Duration delay = kStatePollInterval;
    try {
      delay = co_await runner.run_if_unclaimed();
    } catch (const SqlError& error) {
      spdlog::debug(R"(could not access the state of subscription "{}": {})", subscription->name,
                    error.message);
    }
    co_await loop_.event_loop.sleep_for(delay);
  }
  watched_oids_.erase(subscription->oid);
}

}  // namespace tessera
