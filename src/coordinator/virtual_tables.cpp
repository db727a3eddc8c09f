#include "coordinator/virtual_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/buffered_rows.h"
#include "metadata/admin_client.h"
#include "transaction/shard_loads.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

constexpr RelationId kFirstVirtualRelationId = 1000;
// Short, because tessera_shards is also read to watch a failover.
constexpr Duration kLoadTimeout = 500ms;

using RowLister = Task<std::vector<Row>> (*)(LoopContext& loop);

Value make_bigint(uint64_t value) { return Value::from_integer(static_cast<int64_t>(value)); }

Value make_age(uint64_t microseconds) {
  return Value::from_interval({.microseconds = static_cast<int64_t>(microseconds)});
}

std::string_view format_role(NodeRole role) {
  if (role == NodeRole::kWorker) return "worker";
  return role == NodeRole::kCoordinator ? "coordinator" : "controller";
}

Task<std::vector<Row>> list_nodes(LoopContext& loop) {
  std::vector<Row> rows;
  for (const auto& [node_id, node] : loop.cluster_view.get_map().nodes) {
    rows.push_back({make_bigint(node_id), Value::from_string(node.name),
                    Value::from_string(format_role(node.role)),
                    Value::from_string(node.rpc_address), Value::from_string(node.zone),
                    Value::from_integer(node.loop_count), Value::from_bool(node.is_alive),
                    Value::from_bool(node.is_draining)});
  }
  co_return rows;
}

Task<std::vector<Row>> list_shards(LoopContext& loop) {
  const ShardLoadSamples loads =
      co_await fetch_shard_loads(loop.rpc_node, loop.cluster_view.get_map(), kLoadTimeout);
  const ClusterMap& cluster_map = loop.cluster_view.get_map();
  const auto get_node_name = [&](NodeId node_id) {
    const auto node = cluster_map.nodes.find(node_id);
    return node == cluster_map.nodes.end() ? Value() : Value::from_string(node->second.name);
  };
  std::vector<Row> rows;
  rows.reserve(cluster_map.shards.size());
  for (const ShardPlacement& shard : cluster_map.shards) {
    const std::string replica_names =
        absl::StrJoin(shard.replicas, ",", [&](std::string* output, NodeId node_id) {
          *output += format_value(get_node_name(node_id), TypeId::kText);
        });
    const std::optional<ShardLoadSample>& load = loads[rows.size()];
    rows.push_back({make_bigint(rows.size()), get_node_name(shard.primary),
                    Value::from_string('{' + replica_names + '}'), make_bigint(shard.epoch),
                    load ? make_bigint(load->size_bytes) : Value(),
                    load ? Value::from_float(load->reads_per_second) : Value(),
                    load ? Value::from_float(load->writes_per_second) : Value()});
  }
  co_return rows;
}

Task<proto::AdminResponse> fetch_moves(LoopContext& loop, proto::AdminRequest::Kind kind) {
  proto::AdminRequest request;
  request.set_kind(kind);
  return run_admin_request(
      loop.rpc_node, request,
      {.controller_addresses = loop.options.node.controller_addresses, .leader_timeout = 10s});
}

Task<std::vector<Row>> list_moves(LoopContext& loop) {
  const proto::AdminResponse response = co_await fetch_moves(loop, proto::AdminRequest::LIST_MOVES);
  const auto make_time = [](uint64_t nanoseconds) {
    if (nanoseconds == 0) return Value();
    return Value::from_integer(
        convert_unix_nanoseconds_to_timestamp(static_cast<int64_t>(nanoseconds)));
  };
  std::vector<Row> rows;
  const auto node_names = index_node_names(response);
  for (const proto::ShardMove& move : response.moves()) {
    const MoveDescription text = describe_move(move, node_names);
    rows.push_back({make_bigint(move.id()), make_bigint(move.shard_id()),
                    Value::from_string(text.source), Value::from_string(text.target),
                    Value::from_string(text.new_primary), Value::from_string(text.reason),
                    Value::from_string(text.phase), make_bigint(move.size_bytes()),
                    make_bigint(move.copied_byte_count()), make_bigint(move.lag_entry_count()),
                    make_time(move.start_time()), make_time(move.end_time()),
                    move.error().empty() ? Value() : Value::from_string(move.error())});
  }
  co_return rows;
}

Task<std::vector<Row>> list_planned_moves(LoopContext& loop) {
  const proto::AdminResponse response =
      co_await fetch_moves(loop, proto::AdminRequest::PLAN_REBALANCE);
  std::vector<Row> rows;
  const auto node_names = index_node_names(response);
  for (const proto::ShardMove& move : response.moves()) {
    const MoveDescription text = describe_move(move, node_names);
    rows.push_back({make_bigint(move.shard_id()), Value::from_string(text.source),
                    Value::from_string(text.target), Value::from_string(text.new_primary),
                    make_bigint(subtract_nodes(move.new_replicas(), move.old_replicas()).size()),
                    make_bigint(move.size_bytes())});
  }
  co_return rows;
}

Task<std::vector<Row>> list_prepared_transactions(LoopContext& loop) {
  const proto::ActivityResponse activity = co_await loop.transaction_driver->fetch_activity();
  std::vector<Row> rows;
  for (const auto& prepared : activity.prepared_transactions()) {
    rows.push_back({make_bigint(prepared.transaction_id()), make_bigint(prepared.shard_id()),
                    make_bigint(get_home_shard(prepared.transaction_id())),
                    make_age(prepared.age_microseconds()),
                    Value::from_bool(prepared.has_coordinator())});
  }
  co_return rows;
}

Task<std::vector<Row>> list_lock_waits(LoopContext& loop) {
  const proto::ActivityResponse activity = co_await loop.transaction_driver->fetch_activity();
  std::vector<Row> rows;
  for (const auto& wait : activity.lock_waits()) {
    rows.push_back({make_bigint(wait.transaction_id()), make_bigint(wait.blocking_transaction_id()),
                    make_bigint(wait.shard_id()), make_age(wait.age_microseconds())});
  }
  co_return rows;
}

// A descriptor's id is kFirstVirtualRelationId plus its index in both vectors.
class VirtualSchema {
 public:
  VirtualSchema() {
    using enum TypeId;
    add_table("tessera_nodes", list_nodes,
              {{"node_id", kInt8},
               {"name", kText},
               {"role", kText},
               {"address", kText},
               {"zone", kText},
               {"thread_count", kInt4},
               {"is_alive", kBool},
               {"is_draining", kBool}});
    add_table("tessera_shards", list_shards,
              {{"shard_id", kInt8},
               {"primary_worker", kText},
               {"replica_workers", kText},
               {"epoch", kInt8},
               {"size_bytes", kInt8},
               {"reads_per_second", kFloat8},
               {"writes_per_second", kFloat8}});
    add_table("tessera_moves", list_moves,
              {{"move_id", kInt8},
               {"shard_id", kInt8},
               {"source_workers", kText},
               {"target_workers", kText},
               {"new_primary_worker", kText},
               {"reason", kText},
               {"phase", kText},
               {"size_bytes", kInt8},
               {"copied_bytes", kInt8},
               {"lag_entries", kInt8},
               {"started_at", kTimestamptz},
               {"finished_at", kTimestamptz},
               {"error", kText}});
    add_table("tessera_rebalance_plan", list_planned_moves,
              {{"shard_id", kInt8},
               {"source_workers", kText},
               {"target_workers", kText},
               {"new_primary_worker", kText},
               {"copy_count", kInt8},
               {"size_bytes", kInt8}});
    add_table("tessera_prepared_xacts", list_prepared_transactions,
              {{"xact_id", kInt8},
               {"shard_id", kInt8},
               {"home_shard_id", kInt8},
               {"age", kInterval},
               {"has_coordinator", kBool}});
    add_table(
        "tessera_lock_waits", list_lock_waits,
        {{"xact_id", kInt8}, {"blocking_xact_id", kInt8}, {"shard_id", kInt8}, {"age", kInterval}});
  }

  std::vector<std::shared_ptr<const RelationDescriptor>> descriptors;
  std::vector<RowLister> listers;

 private:
  void add_table(std::string name, RowLister lister,
                 std::initializer_list<std::pair<std::string, TypeId>> columns) {
    RelationDescriptor table{.id = kFirstVirtualRelationId + listers.size(),
                             .name = std::move(name)};
    for (const auto& [column_name, type] : columns) {
      table.columns.push_back({.name = column_name, .type = type});
    }
    descriptors.push_back(std::make_shared<RelationDescriptor>(std::move(table)));
    listers.push_back(lister);
  }
};

const VirtualSchema& get_schema() {
  static const VirtualSchema kSchema;
  return kSchema;
}

class VirtualTableSource final : public RowSource {
 public:
  VirtualTableSource(RowLister lister, LoopContext& loop) : lister_(lister), loop_(loop) {}

  Task<bool> read_rows(RowBatch& batch) override {
    if (!rows_) rows_ = std::make_unique<BufferedRows>(co_await lister_(loop_));
    co_return co_await rows_->read_rows(batch, kNoRowLimit);
  }

 private:
  const RowLister lister_;
  LoopContext& loop_;
  std::unique_ptr<BufferedRows> rows_;
};

}  // namespace

std::span<const std::shared_ptr<const RelationDescriptor>> get_virtual_tables() {
  return get_schema().descriptors;
}

bool is_virtual_table(const ast::TableName& table) {
  return table.schema != "public" &&
         std::ranges::any_of(get_virtual_tables(),
                             [&](const auto& relation) { return relation->name == table.name; });
}

std::unique_ptr<RowSource> read_virtual_table(const RelationDescriptor& relation,
                                              LoopContext& loop) {
  return std::make_unique<VirtualTableSource>(
      get_schema().listers[relation.id - kFirstVirtualRelationId], loop);
}

}  // namespace tessera
