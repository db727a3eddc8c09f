// The views of nodes, shards, moves and transactions.

#include <absl/strings/str_join.h>

#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/state/session_context.h"
#include "metadata/admin_client.h"
#include "metadata/control_nodes.pb.h"
#include "metadata/quorum/quorum.pb.h"
#include "rpc/transport.pb.h"
#include "runtime/task_group.h"
#include "transaction/shard_loads.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

// Short, because tessera_shards is also read to watch a failover.
constexpr Duration kLoadTimeout = 500ms;
// Includes the time for which a controller waits for a paused member of etcd.
constexpr Duration kControllerTimeout = 2500ms;
constexpr Duration kProbeTimeout = 2s;

Value make_age(uint64_t microseconds) {
  return Value::from_interval({.microseconds = static_cast<int64_t>(microseconds)});
}

std::string_view format_role(NodeRole role) {
  if (role == NodeRole::kWorker) return "worker";
  return role == NodeRole::kCoordinator ? "coordinator" : "controller";
}

Task<> write_nodes(SessionContext& session, SystemRows& rows) {
  LoopContext& loop = session.loop;
  const auto& members = loop.cluster_view.get_map().quorum->generation().members();
  for (const auto& [node_id, node] : loop.cluster_view.get_map().nodes) {
    rows.add_values({node_id, node.name, format_role(node.role), node.rpc_address, node.zone,
                     Value::from_integer(node.loop_count), node.is_alive, node.is_draining,
                     node.is_suspected, node.is_abandoned,
                     encode_cluster_version(node.supported_versions.max),
                     encode_cluster_version(loop.cluster_view.get_map().cluster_version),
                     std::ranges::count(members, node_id, &proto::QuorumProcess::node_id) != 0});
  }
  co_return;
}

Task<> write_control_nodes(SessionContext& session, SystemRows& rows) {
  LoopContext& loop = session.loop;
  const std::vector<std::string>& addresses = loop.options.node.controller_addresses;
  const proto::ControlNodesRequest request;
  std::vector<RpcResult<proto::ControlNodesResponse>> results(addresses.size());
  TaskGroup calls(loop.event_loop);
  for (size_t index = 0; index < addresses.size(); ++index) {
    RpcPeer& peer = loop.rpc_node.get_peer(addresses[index], 0);
    calls.start_task(peer.call_method<proto::ControlNodesResponse>(request, kControllerTimeout),
                     results[index]);
  }
  co_await calls.wait_for_tasks();
  std::map<std::string, proto::ControlNodesResponse::StoreMember> members;
  for (size_t index = 0; index < addresses.size(); ++index) {
    const proto::ControlNodesResponse& response = results[index].response;
    rows.add_values({make_optional_text(response.controller_name()), "controller", addresses[index],
                     results[index].status == RpcStatus::kOk, response.is_leader()});
    // A member is alive if any controller reaches it.
    for (const auto& member : response.store_members()) members[member.address()].MergeFrom(member);
  }
  for (const auto& [address, member] : members) {
    rows.add_values(
        {make_optional_text(member.name()), "etcd", address, member.is_alive(), SystemValue()});
  }
}

Task<> write_node_probes(SessionContext& session, SystemRows& rows) {
  LoopContext& loop = session.loop;
  // The map can change during the calls.
  const auto nodes = loop.cluster_view.get_map().nodes;
  const proto::RpcIdleQuery request;
  std::map<NodeId, RpcResult<proto::RpcIdleQuery>> results;
  TaskGroup calls(loop.event_loop);
  for (const auto& [node_id, node] : nodes) {
    RpcPeer& peer = loop.rpc_node.get_peer(node.rpc_address, 0);
    calls.start_task(peer.call_method<proto::RpcIdleQuery>(request, kProbeTimeout),
                     results[node_id]);
  }
  co_await calls.wait_for_tasks();
  for (const auto& [node_id, result] : results) {
    rows.add_values(
        {node_id, result.status == RpcStatus::kOk || result.status == RpcStatus::kRemoteError});
  }
}

Task<> write_shard_majorities(SessionContext& session, SystemRows& rows) {
  const ClusterMap& map = session.loop.cluster_view.get_map();
  for (ShardId shard_id = 0; shard_id < map.shards.size(); ++shard_id) {
    rows.add_values(
        {shard_id, has_live_majority(map, shard_id), map.shards[shard_id].added_replica_count});
  }
  co_return;
}

Task<> write_shards(SessionContext& session, SystemRows& rows) {
  LoopContext& loop = session.loop;
  const ShardLoadSamples loads =
      co_await fetch_shard_loads(loop.rpc_node, loop.cluster_view.get_map(), kLoadTimeout);
  const ClusterMap& cluster_map = loop.cluster_view.get_map();
  const auto get_node_name = [&](NodeId node_id) {
    const auto node = cluster_map.nodes.find(node_id);
    return node == cluster_map.nodes.end() ? Value() : Value::from_string(node->second.name);
  };
  for (const ShardPlacement& shard : cluster_map.shards) {
    const std::string replica_names =
        absl::StrJoin(shard.replicas, ",", [&](std::string* output, NodeId node_id) {
          *output += format_value(get_node_name(node_id), TypeId::kText);
        });
    const std::optional<ShardLoadSample>& load = loads[rows.get_row_count()];
    rows.add_values({rows.get_row_count(), get_node_name(shard.primary), '{' + replica_names + '}',
                     shard.epoch, load ? SystemValue(load->size_bytes) : SystemValue(),
                     load ? Value::from_float(load->reads_per_second) : Value(),
                     load ? Value::from_float(load->writes_per_second) : Value()});
  }
}

Task<proto::AdminResponse> fetch_moves(SessionContext& session, proto::AdminRequest::Kind kind) {
  LoopContext& loop = session.loop;
  proto::AdminRequest request;
  request.set_kind(kind);
  return run_admin_request(
      loop.rpc_node, request,
      {.controller_addresses = loop.options.node.controller_addresses,
       .leader_timeout = 10s,
       .sleep_for = std::bind_front(&SessionTransaction::sleep_for, &session.transaction)});
}

Task<> write_moves(SessionContext& session, SystemRows& rows) {
  const proto::AdminResponse response =
      co_await fetch_moves(session, proto::AdminRequest::LIST_MOVES);
  const auto make_time = [](uint64_t nanoseconds) {
    if (nanoseconds == 0) return Value();
    return Value::from_integer(
        convert_unix_nanoseconds_to_timestamp(static_cast<int64_t>(nanoseconds)));
  };
  const auto node_names = index_node_names(response);
  for (const proto::ShardMove& move : response.moves()) {
    const MoveDescription text = describe_move(move, node_names);
    rows.add_values({move.id(), move.shard_id(), text.source, text.target, text.new_primary,
                     text.reason, text.phase, move.size_bytes(), move.copied_byte_count(),
                     move.lag_entry_count(), make_time(move.start_time()),
                     make_time(move.end_time()), make_optional_text(move.error())});
  }
}

Task<> write_planned_moves(SessionContext& session, SystemRows& rows) {
  const proto::AdminResponse response =
      co_await fetch_moves(session, proto::AdminRequest::PLAN_REBALANCE);
  const auto node_names = index_node_names(response);
  for (const proto::ShardMove& move : response.moves()) {
    const MoveDescription text = describe_move(move, node_names);
    rows.add_values({move.shard_id(), text.source, text.target, text.new_primary,
                     subtract_nodes(move.new_replicas(), move.old_replicas()).size(),
                     move.size_bytes()});
  }
}

Task<> write_prepared_transactions(SessionContext& session, SystemRows& rows) {
  LoopContext& loop = session.loop;
  const proto::ActivityResponse activity = co_await loop.transaction_driver->fetch_activity();
  for (const auto& prepared : activity.prepared_transactions()) {
    rows.add_values({prepared.transaction_id(), prepared.shard_id(),
                     get_home_shard(prepared.transaction_id()),
                     make_age(prepared.age_microseconds()), prepared.has_coordinator()});
  }
}

}  // namespace

void add_cluster_views(SystemTableList& list) {
  list.add_session_view("tessera_nodes",
                        "node_id int8, name text, role text, address text, zone text, "
                        "thread_count int4, is_alive bool, is_draining bool, is_suspected bool, "
                        "is_abandoned bool, max_cluster_version int8, cluster_version int8, "
                        "is_quorum_member bool",
                        write_nodes);
  list.add_session_view("tessera_shards",
                        "shard_id int8, primary_worker text, replica_workers text, epoch int8, "
                        "size_bytes int8, reads_per_second float8, writes_per_second float8",
                        write_shards);
  list.add_session_view("tessera_moves",
                        "move_id int8, shard_id int8, source_workers text, target_workers text, "
                        "new_primary_worker text, reason text, phase text, size_bytes int8, "
                        "copied_bytes int8, lag_entries int8, started_at timestamptz, "
                        "finished_at timestamptz, error text",
                        write_moves);
  list.add_session_view("tessera_rebalance_plan",
                        "shard_id int8, source_workers text, target_workers text, "
                        "new_primary_worker text, copy_count int8, size_bytes int8",
                        write_planned_moves);
  list.add_session_view("tessera_prepared_xacts",
                        "xact_id int8, shard_id int8, home_shard_id int8, age interval, "
                        "has_coordinator bool",
                        write_prepared_transactions);
}

void add_control_node_view(SystemTableList& list) {
  list.add_session_view("tessera_control_nodes",
                        "name text, role text, address text, is_alive bool, is_leader bool",
                        write_control_nodes);
}

void add_health_views(SystemTableList& list) {
  list.add_session_view("tessera_node_probes", "node_id int8, is_responding bool",
                        write_node_probes);
  list.add_session_view("tessera_shard_majorities",
                        "shard_id int8, has_majority bool, added_replica_count int8",
                        write_shard_majorities);
}

}  // namespace tessera
