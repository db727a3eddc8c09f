#include "simulation/cluster/scenario_cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "transaction/messages.pb.h"

namespace tessera {
namespace {

Task<> store_reply(SqlClient& client, std::string text, ScenarioCluster::Reply reply) {
  try {
    const TextRows rows = co_await client.execute_query(std::move(text));
    *reply = rows.empty() ? "" : rows[0][0];
  } catch (const SqlError& error) {
    spdlog::debug("the query failed: {}", error.what());
    *reply = fmt::format("error {}", format_sqlstate(error.sqlstate));
  }
}

Task<> send_timestamp(RpcPeer& peer, Timestamp timestamp) {
  proto::PrepareRequest request;
  request.set_min_timestamp(timestamp);
  co_await peer.call_method<proto::PrepareResponse>(request);
}

}  // namespace

ScenarioCluster::ScenarioCluster(const ClusterShape& cluster_shape, uint64_t seed)
    : SimulatedCluster(seed, cluster_shape), tap(simulator), monitor(tap) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  SqlClient& client = open_client(*this);
  const auto execute_query = [&](const char* text) {
    return simulator.run_task(client.get_loop(), client.execute_with_retries(text));
  };
  execute_query(
      "CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text, "
      "CONSTRAINT exclusive_balance CHECK (balance % 1 = 0)) WITH (speculative_increments);"
      "SELECT create_distributed_table('accounts', 'id');"
      "INSERT INTO accounts SELECT id, 0, '' FROM generate_series(0, 63) AS id");
  const TextRows shards =
      execute_query("SELECT primary_worker, replica_workers FROM tessera_shards ORDER BY shard_id");
  for (const auto& row : execute_query("SELECT id, get_shard_id_for_distribution_column("
                                       "'accounts', id) FROM generate_series(0, 63) AS id")) {
    Account& account = accounts.emplace_back(std::stoi(row[0]), std::stoi(row[1]));
    for (WorkerNode& worker : workers) {
      const std::string& name = worker.process.get_name();
      if (shards[account.shard_id][0] == name) {
        account.primary = &worker.process;
      } else if (shards[account.shard_id][1].find(name) != std::string::npos) {
        account.followers.push_back(&worker.process);
      }
    }
  }
  simulator.run_for(200ms);
}

ScenarioCluster::Reply ScenarioCluster::start_query(SqlClient& client, std::string text) {
  auto reply = std::make_shared<std::optional<std::string>>();
  client.get_loop().spawn_task(store_reply(client, std::move(text), reply));
  return reply;
}

std::string ScenarioCluster::wait_for_reply(const Reply& reply) {
  std::ignore = simulator.run_until([&] { return reply->has_value(); }, kRecoveryTimeout);
  return reply->value_or("timeout");
}

std::string ScenarioCluster::run_with_retries(const std::string& text) {
  SqlClient& client = open_client(*this, coordinators.size() - 1);
  const Duration deadline = simulator.get_elapsed_time() + kRecoveryTimeout;
  while (true) {
    std::string reply = run_query(client, text);
    if (reply != "error 40001" || simulator.get_elapsed_time() > deadline) return reply;
    simulator.run_for(10ms);
  }
}

void ScenarioCluster::raise_worker_clock(SimulatedProcess& worker, Duration offset) {
  SimulatedProcess& process = simulator.add_process("sender");
  RpcServer& server = process.own_object(create_rpc_server(process, "", "tessera"));
  simulator.run_task(process.get_loop(0),
                     send_timestamp(server.get_node(0).get_peer(worker.get_name() + ":1", 0),
                                    worker.get_loop(0).get_wall_time() + offset.count()));
}

const ScenarioCluster::Account& ScenarioCluster::find_remote_account(const Account& account) const {
  return *std::ranges::find_if(
      accounts, [&](const Account& other) { return other.primary != account.primary; });
}

std::string make_deposit(const ScenarioCluster::Account& account) {
  return fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id = {};", account.id);
}

std::string make_balance_query(const ScenarioCluster::Account& account) {
  return fmt::format("SELECT balance FROM accounts WHERE id = {};", account.id);
}

}  // namespace tessera
