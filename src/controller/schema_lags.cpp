#include "controller/schema_lags.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/schema_lag_codec.h"

namespace tessera {
namespace {

void merge_schema_lag(const SchemaLag& source, SchemaLag& target) {
  for (const auto& [shard_id, log_index] : source.log_indexes)
    target.log_indexes[shard_id] = std::max(target.log_indexes[shard_id], log_index);
  target.outdated_shard_ids.insert(source.outdated_shard_ids.begin(),
                                   source.outdated_shard_ids.end());
  for (const std::string& name : source.object_names) {
    if (target.object_names.size() < SchemaLag::kMaxObjectCount) target.object_names.insert(name);
  }
}

// Returns the part of `report` for which `sender_id` is still the appointed primary.
SchemaLag select_current_entries(const ClusterState& state, NodeId sender_id,
                                 const proto::SchemaLagReport& report) {
  SchemaLag lag = decode_schema_lag(report.lag());
  for (int index = 0; index < report.epochs_size(); ++index) {
    const proto::ClusterShardRecord& shard = state.shards.at(report.lag().shards(index).id());
    if (shard.primary() != sender_id || shard.epoch() != report.epochs(index))
      lag.log_indexes.erase(shard.id());
  }
  return lag;
}

// Without a serving primary, a replica cannot know whether it lags.
bool follows_serving_primary(const StateChange& change, const proto::ClusterNodeRecord& node,
                             const proto::ClusterShardRecord& shard) {
  const NodeMonitor& monitor = change.monitor;
  return monitor.is_serving(change.get_node(shard.primary()), shard) &&
         monitor.has_current_replica(node, shard) && monitor.is_caught_up(node, shard.id(), 0s);
}

}  // namespace

SchemaLagEditor::SchemaLagEditor(StateChange& change) : change_(change) {
  for (const auto& [id, node] : change.next.nodes) {
    if (node.has_schema_lag()) lags_[id] = decode_schema_lag(node.schema_lag());
  }
}

void SchemaLagEditor::remove_shard(NodeId node_id, ShardId shard_id) {
  lags_[node_id].log_indexes.erase(shard_id);
  lags_[node_id].outdated_shard_ids.erase(shard_id);
}

void SchemaLagEditor::store_lags() {
  for (auto& [id, lag] : lags_) {
    const auto entry = change_.next.nodes.find(id);
    if (entry == change_.next.nodes.end()) continue;
    proto::ClusterNodeRecord& node = entry->second;
    if (lag.log_indexes.empty()) lag.object_names.clear();
    if (lag == decode_schema_lag(node.schema_lag())) continue;
    if (lag == SchemaLag()) {
      node.clear_schema_lag();
    } else {
      if (!node.has_schema_lag()) spdlog::info("{} can lack schema changes", node.name());
      *node.mutable_schema_lag() = encode_schema_lag(lag);
    }
    change_.mark_changed(node);
  }
}

void update_schema_lags(StateChange& change) {
  const ClusterState& state = change.next;
  SchemaLagEditor editor(change);
  for (const proto::NodeHeartbeatRequest* heartbeat : change.monitor.get_heartbeats()) {
    const NodeId sender_id = heartbeat->node().id();
    const auto sender = state.nodes.find(sender_id);
    if (sender == state.nodes.end() || sender->second.is_abandoned()) continue;
    for (const proto::SchemaLagReport& report : heartbeat->ended_schema_lags()) {
      auto& recorded_indexes = editor.open_lag(report.node_id()).log_indexes;
      const SchemaLag ended = select_current_entries(state, sender_id, report);
      for (const auto& [shard_id, log_index] : ended.log_indexes) {
        // A later schema change can have raised the index.
        const auto recorded = recorded_indexes.find(shard_id);
        if (recorded != recorded_indexes.end() && recorded->second <= log_index)
          recorded_indexes.erase(recorded);
      }
    }
    for (const proto::SchemaLagReport& report : heartbeat->new_schema_lags()) {
      const SchemaLag added = select_current_entries(state, sender_id, report);
      if (!added.log_indexes.empty()) merge_schema_lag(added, editor.open_lag(report.node_id()));
    }
  }
  for (const auto& [id, node] : state.nodes) {
    SchemaLag& lag = editor.open_lag(id);
    std::erase_if(lag.log_indexes, [&](const auto& entry) {
      const proto::ClusterShardRecord& shard = state.shards.at(entry.first);
      return node.is_abandoned() || !has_replica(shard, node.id()) ||
             (entry.second == kUnknownSchemaLagIndex &&
              follows_serving_primary(change, node, shard));
    });
    std::erase_if(lag.outdated_shard_ids, [&](ShardId shard_id) {
      const proto::ClusterShardRecord& shard = state.shards.at(shard_id);
      return node.is_abandoned() || !has_replica(shard, node.id()) ||
             change.monitor.has_current_replica(node, shard);
    });
  }
  editor.store_lags();
}

void add_unknown_schema_lags(StateChange& change) {
  SchemaLagEditor editor(change);
  for (const proto::ClusterShardRecord& shard : change.next.shards) {
    for (const NodeId node_id : shard.replicas())
      editor.open_lag(node_id).log_indexes.try_emplace(shard.id(), kUnknownSchemaLagIndex);
  }
  editor.store_lags();
}

bool has_unknown_schema_lag(const proto::ClusterNodeRecord& node, ShardId shard_id) {
  const proto::SchemaLagRecord& lag = node.schema_lag();
  const auto entry =
      std::ranges::lower_bound(lag.shards(), shard_id, {}, &proto::SchemaLagRecord::Shard::id);
  return entry != lag.shards().end() && entry->id() == shard_id &&
         entry->log_index() == kUnknownSchemaLagIndex &&
         !std::ranges::binary_search(lag.outdated_shard_ids(), shard_id);
}

void adopt_schema_lag(const proto::ClusterNodeRecord& node, proto::ClusterNodeRecord& recorded) {
  if (!node.has_schema_lag()) return;
  SchemaLag lag = decode_schema_lag(recorded.schema_lag());
  merge_schema_lag(decode_schema_lag(node.schema_lag()), lag);
  *recorded.mutable_schema_lag() = encode_schema_lag(lag);
}

}  // namespace tessera
