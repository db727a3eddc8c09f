#include "coordinator/virtual_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "coordinator/buffered_rows.h"

namespace tessera {
namespace {

constexpr RelationId kNodesRelationId = 100;
constexpr RelationId kShardsRelationId = 101;

std::string_view format_role(NodeRole role) {
  if (role == NodeRole::kWorker) return "worker";
  return role == NodeRole::kCoordinator ? "coordinator" : "controller";
}

std::vector<Row> list_node_rows(const ClusterMap& cluster_map) {
  std::vector<Row> rows;
  rows.reserve(cluster_map.nodes.size());
  for (const auto& [node_id, node] : cluster_map.nodes) {
    rows.push_back({Value::from_integer(node_id), Value::from_string(node.name),
                    Value::from_string(format_role(node.role)),
                    Value::from_string(node.rpc_address), Value::from_string(node.zone),
                    Value::from_integer(node.loop_count), Value::from_bool(node.is_alive)});
  }
  return rows;
}

std::vector<Row> list_shard_rows(const ClusterMap& cluster_map) {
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
    rows.push_back({Value::from_integer(std::ssize(rows)), get_node_name(shard.primary),
                    Value::from_string('{' + replica_names + '}'),
                    Value::from_integer(static_cast<int64_t>(shard.epoch))});
  }
  return rows;
}

}  // namespace

std::span<const std::shared_ptr<const RelationDescriptor>> get_virtual_tables() {
  using enum TypeId;
  const auto define_table = [](RelationId id, std::string name,
                               std::initializer_list<std::pair<std::string, TypeId>> columns) {
    auto table = std::make_shared<RelationDescriptor>();
    table->id = id;
    table->name = std::move(name);
    for (const auto& [column_name, type] : columns) {
      table->columns.push_back({.name = column_name, .type = type});
    }
    return table;
  };
  static const std::shared_ptr<const RelationDescriptor> kTables[] = {
      define_table(kNodesRelationId, "tessera_nodes",
                   {{"node_id", kInt8},
                    {"name", kText},
                    {"role", kText},
                    {"address", kText},
                    {"zone", kText},
                    {"thread_count", kInt4},
                    {"is_alive", kBool}}),
      define_table(kShardsRelationId, "tessera_shards",
                   {{"shard_id", kInt8},
                    {"primary_worker", kText},
                    {"replica_workers", kText},
                    {"epoch", kInt8}})};
  return kTables;
}

bool is_virtual_table(const ast::TableName& table) {
  return table.schema != "public" &&
         std::ranges::any_of(get_virtual_tables(),
                             [&](const auto& relation) { return relation->name == table.name; });
}

std::unique_ptr<RowSource> read_virtual_table(const RelationDescriptor& relation,
                                              const ClusterMap& cluster_map) {
  return std::make_unique<BufferedRows>(
      relation.id == kNodesRelationId ? list_node_rows(cluster_map) : list_shard_rows(cluster_map));
}

}  // namespace tessera
