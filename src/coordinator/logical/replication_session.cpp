#include "coordinator/logical/replication_session.h"

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include "coordinator/execution/client_error.h"
#include "coordinator/logical/change_sender.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/logical/slot_commands.h"
#include "coordinator/state/shared_snapshots.h"
#include "types/utf8.h"

namespace tessera {

Task<std::unique_ptr<ReplicationSession>> ReplicationSession::open_session(
    SessionContext& session, TransactionBlock& block) {
  if (!session.settings.is_replication_connection()) co_return nullptr;
  co_await require_replication_privilege(session, "start walsender");
  co_return std::make_unique<ReplicationSession>(session, block);
}

Task<bool> ReplicationSession::try_run_command(std::string_view text) {
  if (std::exchange(has_exported_snapshot_, false)) co_await block_.commit_transaction();
  validate_utf8(text);
  const std::optional<ReplicationCommand> command = parse_replication_command(text);
  if (!command) co_return false;
  if (block_.get_status() == BlockStatus::kFailed) {
    throw SqlError(
        SqlState::kInFailedSqlTransaction,
        "current transaction is aborted, commands ignored until end of transaction block");
  }
  block_.admit_statement(nullptr);
  session_.activity.record_statement(text);
  if (command->kind == ReplicationCommand::Kind::kStartReplication) {
    block_.reject_inside_block("START_REPLICATION");
    for (const char* name : {"statement_timeout", "tessera.max_statement_timeout"})
      session_.settings.change_setting(name, "0", /*is_local=*/true);
  }
  is_streaming_ = command->kind == ReplicationCommand::Kind::kStartReplication;
  const absl::Cleanup end_stream = [this] { is_streaming_ = false; };
  const SessionTransaction::StatementScope scope(session_.transaction);
  try {
    const std::string_view tag = co_await run_command(*command);
    if (block_.has_implicit_transaction() && !has_exported_snapshot_)
      co_await block_.commit_transaction();
    session_.client.send_command_complete(tag);
  } catch (SqlError& error) {
    convert_to_client_error(error);
    throw;
  }
  co_return true;
}

Task<std::string_view> ReplicationSession::run_command(const ReplicationCommand& command) {
  using enum ReplicationCommand::Kind;
  co_await require_replication_privilege(session_, "use replication slots");
  switch (command.kind) {
    case kIdentifySystem:
      co_await identify_system();
      co_return "IDENTIFY_SYSTEM";
    case kCreateSlot:
      co_await run_slot_creation(command);
      co_return "CREATE_REPLICATION_SLOT";
    case kDropSlot:
      co_await drop_slot(session_, command.slot_name, command.options.contains("wait"));
      co_return "DROP_REPLICATION_SLOT";
    case kStartReplication:
      co_await send_slot_changes(session_, command);
      session_.client.send_command_complete("COPY 0");
      co_return "START_REPLICATION";
  }
}

void ReplicationSession::send_result(std::initializer_list<ResultColumn> columns,
                                     std::initializer_list<WireValue> values) {
  session_.client.send_row_description(session_.loop.row_encoder.describe_columns(columns, {}));
  session_.client.send_data_row(values);
}

Task<> ReplicationSession::identify_system() {
  using enum TypeId;
  const std::string& cluster_name = session_.loop.options.node.cluster_name;
  const Lsn lsn = co_await fetch_current_lsn(session_);
  send_result({{"systemid", kText}, {"timeline", kInt4}, {"xlogpos", kText}, {"dbname", kText}},
              {std::to_string(XXH3_64bits(cluster_name.data(), cluster_name.size()) >> 1), "1",
               format_lsn(lsn), session_.catalog.get_database_name()});
}

void ReplicationSession::validate_snapshot_action(std::string_view action) {
  if (action == "export") {
    block_.reject_inside_block("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export')");
  } else if (action == "use") {
    if (block_.get_status() == BlockStatus::kInBlock && !session_.settings.has_started_query() &&
        session_.transaction.get_isolation_level() == IsolationLevel::kRepeatableRead)
      return;
    throw SqlError(SqlState::kActiveSqlTransaction,
                   "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must be the first statement of a "
                   "REPEATABLE READ transaction");
  } else if (action != "nothing") {
    throw SqlError(SqlState::kInvalidParameterValue,
                   R"(unrecognized value for CREATE_REPLICATION_SLOT option "snapshot": "{}")",
                   action);
  }
}

Task<> ReplicationSession::run_slot_creation(const ReplicationCommand& command) {
  validate_output_plugin(command.plugin_name);
  std::string action = "export";
  for (const auto& [name, value] : command.options) {
    if (name == "snapshot") {
      action = value;
    } else if (name != "temporary" && (name != "two_phase" || parse_boolean_option(name, value))) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     R"(replication slot option "{}" is not supported)", name);
    }
  }
  validate_snapshot_action(action);
  const Timestamp snapshot =
      co_await create_slot(session_, command.slot_name, command.options.contains("temporary"));
  if (action != "nothing") adopt_shared_snapshot(session_, snapshot);
  has_exported_snapshot_ = action == "export";
  const std::string snapshot_id = format_snapshot_id(session_, snapshot);
  using enum TypeId;
  send_result(
      {{"slot_name", kText},
       {"consistent_point", kText},
       {"snapshot_name", kText},
       {"output_plugin", kText}},
      {command.slot_name, format_lsn(convert_position_to_lsn(snapshot + 1)),
       has_exported_snapshot_ ? WireValue(snapshot_id) : std::nullopt, command.plugin_name});
}

}  // namespace tessera
