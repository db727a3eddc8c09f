#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/id_block_client.h"
#include "coordinator/subscriptions/publisher_connection.h"
#include "coordinator/subscriptions/subscription_state.h"
#include "pgwire/null_client.h"

namespace tessera {

// What the tasks of an applier share, from its claim of a subscription until its first error.
struct ApplyAttempt {
  [[nodiscard]] const SubscriptionDefinition& get_definition() const {
    return subscription->get_definition<SubscriptionDefinition>();
  }
  // Makes all of its tasks fail soon. It keeps the first `error`.
  void request_stop(const SqlError& error);
  // Whether its position can be past rows that an abandonment has lost.
  [[nodiscard]] bool has_missed_abandonment() const {
    return state.abandonment_version() < loop.cluster_view.get_map().abandonment_version;
  }
  void throw_if_stopped() const;
  // Runs `task`, and passes its error to request_stop.
  Task<> run_task(Task<> task);
  Task<std::unique_ptr<PublisherConnection>> connect_to_publisher(bool is_replication) const;

  LoopContext& loop;
  const IdBlockClient& id_blocks;
  DescriptorPtr subscription;
  // As of its last commit.
  proto::SubscriptionState state{};
  std::optional<SqlError> stop_error{};
  WaitQueue stop_request{};
  std::list<Session*> sessions{};
};

SqlError make_abandonment_error();
// The error of an applier that a command or another applier has replaced.
SqlError make_fenced_applier_error();

// A background session of a subscription's owner, with session_replication_role = replica.
class ApplySession final : private NullClient {
 public:
  // NULL is an empty string.
  using Rows = std::vector<std::vector<std::string>>;
  using CopySource = std::function<Task<std::optional<std::string_view>>()>;

  explicit ApplySession(ApplyAttempt& attempt) : attempt_(attempt) {}
  ApplySession(const ApplySession&) = delete;
  ApplySession& operator=(const ApplySession&) = delete;
  ~ApplySession() override { attempt_.sessions.remove(session_.get()); }

  Task<> open_session(int32_t process_id);
  SessionContext& get_context();

  // `parameters` are in binary format.
  Task<Rows> run_statement(std::string text, std::vector<std::string> parameters = {});
  // `statement` is a COPY FROM STDIN.
  Task<> run_copy(std::string statement, CopySource source);
  Task<> begin_transaction();
  // Commits the transaction together with the effect of `change` on the subscription's state.
  // Throws make_fenced_applier_error instead, if that applies.
  Task<> commit_transaction(std::function<void(proto::SubscriptionState&)> change);
  // Follows an error.
  Task<> roll_back_transaction();

 private:
  void send_data_row(std::span<const WireValue> values) override;
  Task<std::optional<std::string_view>> read_copy_data() override { return copy_source_(); }
  void terminate_connection(const SqlError& error) override { attempt_.request_stop(error); }
  Task<> run_query(std::string text);

  ApplyAttempt& attempt_;
  Rows rows_;
  CopySource copy_source_;
  std::unique_ptr<Session> session_;
};

}  // namespace tessera
