#pragma once

#include <chrono>
#include <functional>
#include <stop_token>

#include "coordinator/backup/backup_messages.pb.h"

namespace tessera {

class Coordinator;
class Runtime;
class SqlConnection;

namespace backup {

// Sends a request that is no part of a transaction, and repeats it after transient errors.
// Thread-safe.
using BackupCaller = std::function<proto::BackupResponse(const proto::BackupRequest&)>;

// For the cluster that the PG* variables name. It throws QueryError.
BackupCaller create_sql_caller();
// For this process's coordinator. It throws SqlError, or StopRequest once `stop_token` is set.
BackupCaller create_local_caller(Runtime& runtime, Coordinator& coordinator,
                                 std::stop_token stop_token);
// One attempt, in the session's transaction.
proto::BackupResponse send_backup_request(SqlConnection& connection,
                                          const proto::BackupRequest& request);

// Returns the request whose operation is the result of `open_operation`, with no arguments.
proto::BackupRequest make_request(
    proto::BackupRequest::Empty* (proto::BackupRequest::*open_operation)());

// Unwinds a thread that has been asked to stop.
struct StopRequest {};
// Throws StopRequest as soon as `stop_token` is set.
void sleep_unless_stopped(std::chrono::nanoseconds duration, const std::stop_token& stop_token);

}  // namespace backup
}  // namespace tessera
