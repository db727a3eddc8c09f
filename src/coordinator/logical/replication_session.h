#pragma once

#include "coordinator/logical/replication_command.h"
#include "coordinator/state/transaction_block.h"

namespace tessera {

// Runs the replication commands of a connection with the startup parameter replication=database.
class ReplicationSession {
 public:
  // Returns null for any other connection. Call it after the login. Throws 42501.
  static Task<std::unique_ptr<ReplicationSession>> open_session(SessionContext& session,
                                                                TransactionBlock& block);

  ReplicationSession(SessionContext& session, TransactionBlock& block)
      : session_(session), block_(block) {}

  // Call it for each Query. Returns false if `text` is SQL.
  Task<bool> try_run_command(std::string_view text);
  [[nodiscard]] bool is_streaming() const { return is_streaming_; }

 private:
  Task<std::string_view> run_command(const ReplicationCommand& command);
  Task<> identify_system();
  Task<> run_slot_creation(const ReplicationCommand& command);
  void validate_snapshot_action(std::string_view action);
  void send_result(std::initializer_list<ResultColumn> columns,
                   std::initializer_list<WireValue> values);

  SessionContext& session_;
  TransactionBlock& block_;
  // The last command's transaction stays open for that until the next one.
  bool has_exported_snapshot_ = false;
  bool is_streaming_ = false;
};

}  // namespace tessera
