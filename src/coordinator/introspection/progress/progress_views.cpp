#include "coordinator/introspection/progress/progress_views.h"

#include "coordinator/introspection/progress/progress.pb.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

using Response = proto::ProgressResponse;
using Operation = Response::Operation;

constexpr Duration kProgressTimeout = 2s;

void describe_operation(const SessionContext& session, const SessionProgress::Operation& operation,
                        Operation& description) {
  description.set_process_id(session.process_id);
  description.set_role_oid(session.settings.get_login_role().oid);
  description.set_database_oid(session.catalog.get_database_oid());
  description.set_database_name(session.catalog.get_database_name());
  description.set_command(operation.command);
  description.set_phase(std::string(operation.phase));
  description.set_table_oid(operation.table_oid);
  description.set_table_name(operation.table_name);
  description.set_index_oid(operation.index_oid);
  description.set_written_row_count(
      operation.written_row_count +
      (operation.execution != nullptr ? operation.execution->get_affected_row_count() : 0));
  description.set_copied_row_count(operation.copied_row_count);
  description.set_copied_byte_count(operation.copied_byte_count);
}

Task<> add_operations(RpcPeer& peer, Response& merged) {
  const proto::ProgressRequest request;
  merged.MergeFrom((co_await peer.call_method<Response>(request, kProgressTimeout)).response);
}

// Adds a row for each operation whose command contains `command_part`. As in PostgreSQL, only roles
// that may see the session's query get the columns of `set_details`.
Task<> write_operations(SessionContext& caller, SystemRows& rows, std::string_view command_part,
                        void (*set_details)(const Operation&, SystemRows&)) {
  const RoleRights rights = co_await caller.access.load_rights();
  Response response;
  co_await call_coordinators(caller.loop.rpc_node, caller.loop.cluster_view,
                             [&](RpcPeer& peer) { return add_operations(peer, response); });
  for (const Operation& operation : response.operations()) {
    if (operation.command().find(command_part) == std::string::npos) continue;
    rows.add_row({{"pid", operation.process_id()},
                  {"datid", operation.database_oid()},
                  {"datname", operation.database_name()}});
    if (!rights.has_rights_of(operation.role_oid()) && !rights.has_rights_of(kReadAllStatsRoleOid))
      continue;
    rows.set_fields({{"relid", operation.table_oid()}, {"command", operation.command()}});
    set_details(operation, rows);
  }
}

Task<> write_copy_operations(SessionContext& caller, SystemRows& rows) {
  return write_operations(caller, rows, "COPY", [](const Operation& operation, SystemRows& output) {
    output.set_fields({{"type", "PIPE"},
                       {"bytes_processed", operation.copied_byte_count()},
                       {"bytes_total", 0},
                       {"tuples_processed", operation.copied_row_count()},
                       {"tuples_excluded", 0}});
  });
}

Task<> write_index_operations(SessionContext& caller, SystemRows& rows) {
  return write_operations(
      caller, rows, "INDEX", [](const Operation& operation, SystemRows& output) {
        output.set_fields({{"index_relid", operation.index_oid()},
                           {"phase", operation.phase()},
                           {"tuples_done", operation.written_row_count()}});
        for (const std::string_view column :
             {"lockers_total", "lockers_done", "current_locker_pid", "blocks_total", "blocks_done",
              "tuples_total", "partitions_total", "partitions_done"}) {
          output.set_fields({{column, 0}});
        }
      });
}

Task<> write_all_operations(SessionContext& caller, SystemRows& rows) {
  return write_operations(caller, rows, "", [](const Operation& operation, SystemRows& output) {
    output.set_fields(
        {{"relname", make_optional_text(operation.table_name())},
         {"phase", operation.phase()},
         {"rows_done", std::max(operation.written_row_count(), operation.copied_row_count())}});
  });
}

}  // namespace

void register_progress_handler(LoopContext& loop) {
  loop.rpc_node.register_handler<proto::ProgressRequest>(
      [&loop](const proto::ProgressRequest& /*request*/, RpcCaller caller) {
        Response response;
        for (const SessionActivity* activity : loop.sessions) {
          const SessionContext& session = activity->get_session();
          if (const auto& operation = session.progress.get_operation())
            describe_operation(session, *operation, *response.add_operations());
        }
        loop.rpc_node.send_response(caller, response);
      });
}

void add_progress_views(SystemTableList& list) {
  list.add_session_view("pg_stat_progress_copy",
                        "pid int4, datid oid, datname name, relid oid, command text, type text, "
                        "bytes_processed int8, bytes_total int8, tuples_processed int8, "
                        "tuples_excluded int8",
                        write_copy_operations);
  list.add_session_view(
      "pg_stat_progress_create_index",
      "pid int4, datid oid, datname name, relid oid, index_relid oid, command text, phase text, "
      "lockers_total int8, lockers_done int8, current_locker_pid int8, blocks_total int8, "
      "blocks_done int8, tuples_total int8, tuples_done int8, partitions_total int8, "
      "partitions_done int8",
      write_index_operations);
  list.add_session_view("tessera_progress",
                        "pid int4, datid oid, datname name, relid oid, relname name, command text, "
                        "phase text, rows_done int8",
                        write_all_operations);
}

}  // namespace tessera
