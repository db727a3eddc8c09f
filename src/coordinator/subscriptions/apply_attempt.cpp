#include "coordinator/subscriptions/apply_attempt.h"

#include "coordinator/session/sql_session.h"
#include "coordinator/state/session_identity.h"

namespace tessera {

SqlError make_fenced_applier_error() {
  return {SqlState::kQueryCanceled, "the subscription has changed, or has another applier"};
}

SqlError make_abandonment_error() {
  return SqlError(SqlState::kObjectNotInPrerequisiteState,
                  "a worker was abandoned, so the tables can lack changes that have been applied")
      .with_hint(
          "Compare them with the publisher's and run ALTER SUBSCRIPTION ... ENABLE, or empty them "
          "and create the subscription again.");
}

void ApplyAttempt::throw_if_stopped() const {
  if (stop_error) throw SqlError(*stop_error);
  if (has_missed_abandonment()) throw make_abandonment_error();
}

void ApplyAttempt::request_stop(const SqlError& error) {
  if (!stop_error) stop_error = error;
  stop_request.notify_all();
  for (Session* session : sessions) session->cancel_statement();
}

Task<> ApplyAttempt::run_task(Task<> task) {
  try {
    co_await task;
  } catch (const SqlError& error) {
    request_stop(error);
  }
}

Task<std::unique_ptr<PublisherConnection>> ApplyAttempt::connect_to_publisher(
    bool is_replication) const {
  auto publisher =
      std::make_unique<PublisherConnection>(loop.event_loop, [this] { throw_if_stopped(); });
  co_await publisher->open_connection(get_definition().connection_string, subscription->name,
                                      is_replication);
  co_return publisher;
}

Task<> ApplySession::open_session(int32_t process_id) {
  const RelationDescriptor& subscription = *attempt_.subscription;
  SessionContext lookup(attempt_.loop, {}, *this);
  const CatalogKey key{.oid = subscription.database_oid};
  const DescriptorPtr database =
      co_await lookup.catalog.find_entry(key, SessionCatalog::Source::kCatalog);
  if (!database) throw make_fenced_applier_error();
  const RoleIdentity owner = co_await load_owner_identity(lookup, subscription);
  if (!owner.is_superuser) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   R"(the owner "{}" of the subscription is not a superuser)", owner.name);
  }
  const SessionStartup startup{
      .process_id = process_id,
      .parameters = {{"user", owner.name},
                     {"application_name", "subscription " + subscription.name},
                     {"DateStyle", "ISO"},
                     {"default_transaction_isolation", "read committed"},
                     {"default_transaction_read_only", "off"},
                     {"extra_float_digits", "1"},
                     {"lock_timeout", "0"},
                     {"search_path", ""},
                     {"statement_timeout", "0"},
                     {"tessera.max_statement_timeout", "0"}},
      .is_background = true};
  session_ = create_sql_session(attempt_.loop, attempt_.id_blocks, startup, *this);
  attempt_.sessions.push_back(session_.get());
  co_await session_->select_database(database->name);
  // The name can have passed to another database meanwhile.
  if (get_context().catalog.get_database_oid() != database->oid) throw make_fenced_applier_error();
  co_await run_query("SET session_replication_role = replica");
}

SessionContext& ApplySession::get_context() { return get_session_context(*session_); }

void ApplySession::send_data_row(std::span<const WireValue> values) {
  std::vector<std::string>& row = rows_.emplace_back();
  for (const WireValue& value : values) row.emplace_back(value.value_or(""));
}

Task<> ApplySession::run_query(std::string text) {
  attempt_.throw_if_stopped();
  co_await session_->execute_query(text);
}

Task<ApplySession::Rows> ApplySession::run_statement(std::string text,
                                                     std::vector<std::string> parameters) {
  const std::vector<WireValue> values(parameters.begin(), parameters.end());
  const WireFormat format = WireFormat::kBinary;
  const BindRequest request{"", "", {&format, 1}, values, {}};
  attempt_.throw_if_stopped();
  co_await session_->parse_statement("", text, {});
  co_await session_->bind_large_portal(request);
  parameters.clear();
  rows_.clear();
  attempt_.throw_if_stopped();
  co_await session_->execute_portal("", /*max_row_count=*/0, /*is_followed_by_sync=*/false);
  session_->close_portal("");
  co_return std::move(rows_);
}

Task<> ApplySession::run_copy(std::string statement, CopySource source) {
  copy_source_ = std::move(source);
  return run_query(std::move(statement));
}

// A part of a source transaction need not satisfy a deferrable constraint.
Task<> ApplySession::begin_transaction() {
  return run_query("BEGIN; SET CONSTRAINTS ALL DEFERRED");
}

// The state is locked last, so a command never waits for a long transaction.
Task<> ApplySession::commit_transaction(std::function<void(proto::SubscriptionState&)> change) {
  SessionContext& context = get_context();
  proto::SubscriptionState state;
  {
    attempt_.throw_if_stopped();
    const SessionTransaction::StatementScope scope(context.transaction);
    state = co_await lock_subscription_state(context, attempt_.subscription->oid);
    if (state.applier_id() != attempt_.state.applier_id()) throw make_fenced_applier_error();
    change(state);
    co_await write_subscription_state(context, attempt_.subscription->oid, state);
  }
  co_await run_query("COMMIT");
  attempt_.state = std::move(state);
  context.activity.record_idle_state(BlockStatus::kIdle);
}

Task<> ApplySession::roll_back_transaction() {
  session_->fail_transaction();
  return run_query("ROLLBACK");
}

}  // namespace tessera
