#include "simulation/cluster/move_workload.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/replication.pb.h"
#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr int kMaxClientCount = 6;
// Longer than the interval of removal queries.
constexpr Duration kCheckInterval = 1200ms;

TextRows run_query(SimulatedCluster& cluster, SqlClient& client, std::string text) {
  return cluster.simulator.run_task(client.get_loop(),
                                    client.execute_with_retries(std::move(text)));
}

bool has_shard_data(SimulatedKeyValueStore& store, ShardId shard_id) {
  const std::string prefix = make_shard_prefix(shard_id);
  const auto cursor = store.open_cursor({});
  cursor->seek_key(prefix);
  return cursor->is_valid() && cursor->get_key().starts_with(prefix);
}

}  // namespace

PlacementChecker::PlacementChecker(SimulatedCluster& cluster, MessageTap& tap) : cluster_(cluster) {
  tap.add_listener([this](const TappedFrame& frame) {
    if (auto heartbeat = frame.parse_request<proto::NodeHeartbeatRequest>()) {
      heartbeats_[frame.source.get_name()] = std::move(*heartbeat);
    } else if (const auto request = frame.parse_request<proto::ReplicationRequest>()) {
      for (const ShardId shard_id : request->removal_queries()) {
        unplaced_replicas_.emplace(frame.source.get_name(), shard_id);
      }
    }
  });
}

std::vector<std::string> PlacementChecker::wait_for_final_placement(Duration timeout) {
  const Duration deadline = cluster_.simulator.get_elapsed_time() + timeout;
  SqlClient& client = open_client(cluster_);
  while (true) {
    unplaced_replicas_.clear();
    cluster_.simulator.run_for(kCheckInterval);
    std::vector<std::string> violations = find_violations(client);
    if (violations.empty() || cluster_.simulator.get_elapsed_time() > deadline) return violations;
  }
}

std::vector<std::string> PlacementChecker::find_violations(SqlClient& client) {
  std::vector<std::string> violations;
  for (const auto& [name, shard_id] : unplaced_replicas_) {
    violations.push_back(fmt::format("{} still has a replica of shard {}", name, shard_id));
  }
  for (const auto& row :
       run_query(cluster_, client, "SELECT * FROM tessera_moves WHERE finished_at IS NULL")) {
    violations.push_back(fmt::format("unfinished move {}", row));
  }
  for (const auto& row :
       run_query(cluster_, client,
                 "SELECT shard_id, primary_worker, replica_workers FROM tessera_shards")) {
    const std::vector<std::string> replicas =
        absl::StrSplit(row[2], absl::ByAnyChar("{,}"), absl::SkipEmpty());
    if (replicas.size() != cluster_.shape.replica_count || replicas[0] != row[1]) {
      violations.push_back(fmt::format("shard has the placement {}", row));
    }
    for (auto& [process, store, role] : cluster_.workers) {
      const bool is_placed = std::ranges::count(replicas, process.get_name()) > 0;
      if (is_placed && !process.is_running()) {
        violations.push_back(fmt::format("{} of shard {} is down", process.get_name(), row));
      } else if (!is_placed && process.is_running() && has_shard_data(store, std::stoi(row[0]))) {
        violations.push_back(
            fmt::format("{} has orphaned data of shard {}", process.get_name(), row));
      }
    }
  }
  for (const auto& [process, store, role] : cluster_.workers) {
    const proto::NodeHeartbeatRequest& heartbeat = heartbeats_[process.get_name()];
    if (!process.is_running()) continue;
    for (const proto::ShardProgressReport& progress : heartbeat.shard_progress()) {
      violations.push_back(fmt::format("{} reports the members {} of shard {}", process.get_name(),
                                       progress.members(), progress.shard_id()));
    }
    if (heartbeat.lagging_shards().empty() && heartbeat.unserved_shards().empty()) continue;
    violations.push_back(fmt::format("{} lags on {} and does not serve {}", process.get_name(),
                                     heartbeat.lagging_shards(), heartbeat.unserved_shards()));
  }
  return violations;
}

void MoveWorkload::start_clients() {
  schedule_statement(cluster_.simulator.generate_duration(200ms, 2s));
}

void MoveWorkload::schedule_statement(Duration max_interval) {
  Simulator& simulator = cluster_.simulator;
  simulator.schedule_event(simulator.generate_duration(0s, max_interval), [this, max_interval] {
    if (is_stopping_) return;
    schedule_statement(max_interval);
    auto& node = cluster_.coordinators[draw_below(cluster_.coordinators.size())];
    if (!node.process.is_running() || running_client_count_ >= kMaxClientCount) return;
    // Half of the moves are of shard 0, which often returns to a worker that it has just left.
    const std::string shard =
        std::to_string(draw_below(2) == 0 ? 0 : draw_below(cluster_.shape.shard_count));
    const std::string worker = fmt::format("'worker{}'", draw_below(cluster_.workers.size()));
    std::vector<std::pair<std::string, std::string>> calls = {
        {"tessera_cancel_move", shard},      {"tessera_cancel_move", shard},
        {"tessera_cancel_all_moves", ""},    {"tessera_rebalance", ""},
        {"tessera_drain_worker", worker},    {"tessera_activate_worker", worker},
        {"tessera_activate_worker", worker}, {"tessera_remove_node", worker}};
    if (changes_replica_count_) {
      calls.resize(14, {"tessera_set_replica_count",
                        std::to_string(cluster_.shape.replica_count + draw_below(3))});
    }
    calls.resize(20, {"tessera_move_shard", shard + ", " + worker});
    const auto& [function, arguments] = calls[draw_below(calls.size())];
    node.process.get_loop(0).spawn_task(run_statement(node, function, arguments));
  });
}

Task<> MoveWorkload::run_statement(SimulatedCluster::CoordinatorNode& node, std::string function,
                                   std::string arguments) {
  ++running_client_count_;
  const absl::Cleanup decrement_count = [this] { --running_client_count_; };
  SqlClient& client = node.process.own_object(std::make_unique<SqlClient>(node));
  const std::string statement = fmt::format("SELECT {}({})", function, arguments);
  spdlog::info("at {} ms: {}", cluster_.simulator.get_elapsed_time() / 1ms, statement);
  SqlState outcome = SqlState::kSuccessfulCompletion;
  try {
    co_await client.execute_query(statement);
  } catch (const SqlError& error) {
    outcome = error.sqlstate;
    spdlog::info("{}: {}", statement, error.message);
    if (outcome != SqlState::kObjectNotInPrerequisiteState &&
        outcome != SqlState::kUndefinedObject) {
      violations_.push_back(fmt::format("{}: {}", statement, error.message));
    }
  }
  ++outcome_counts_[fmt::format("{} {}", function, format_sqlstate(outcome))];
}

std::vector<std::string> MoveWorkload::check_final_state() {
  Simulator& simulator = cluster_.simulator;
  const Duration deadline = simulator.get_elapsed_time() + 2 * kRecoveryTimeout;
  SqlClient& client = open_client(cluster_);
  // A drain waits indefinitely if other drains have left it no target. A removed worker exits.
  for (bool is_idle = false; !is_idle;) {
    if (simulator.get_elapsed_time() > deadline) {
      violations_.emplace_back("an administrative function has not returned");
      break;
    }
    is_idle = running_client_count_ == 0;
    simulator.run_for(2s);
    cluster_.heal_cluster();
    try {
      run_query(cluster_, client,
                "SELECT tessera_activate_worker(name) FROM tessera_nodes WHERE is_draining");
      if (changes_replica_count_) {
        run_query(
            cluster_, client,
            fmt::format("SELECT tessera_set_replica_count({})", cluster_.shape.replica_count));
      }
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kUndefinedObject &&
          !(changes_replica_count_ && error.sqlstate == SqlState::kObjectNotInPrerequisiteState))
        throw;
      is_idle = false;
    }
  }
  for (std::string& violation : checker_.wait_for_final_placement()) {
    violations_.push_back(std::move(violation));
  }
  for (const auto& row : run_query(cluster_, client, "SELECT reason, phase FROM tessera_moves")) {
    ++outcome_counts_[fmt::format("move for {}: {}", row[0], row[1])];
  }
  return violations_;
}

}  // namespace tessera
