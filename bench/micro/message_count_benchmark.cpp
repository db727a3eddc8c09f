// Counts the requests between nodes and the syncs in the deterministic simulation, for several
// cluster sizes. Usage: message_count_benchmark [WORKER_COUNT...]

#include <fmt/core.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "metadata/heartbeat.pb.h"
#include "replication/replication.pb.h"
#include "simulation/cluster/message_tap.h"
#include "simulation/cluster/sql_client.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

constexpr int kAccountCount = 2000;

const char* classify_request(const TappedFrame& frame) {
  if (const auto request = frame.parse_request<proto::ReplicationRequest>())
    return request->appends().empty() ? "leases" : "appends";
  if (frame.is_request<proto::ExecuteRequest>() || frame.is_request<proto::PrepareRequest>() ||
      frame.is_request<proto::CommitRequest>() || frame.is_request<proto::FinishRequest>()) {
    return "transaction";
  }
  if (frame.is_request<proto::PeerProbe>()) return "probes";
  if (frame.is_request<proto::NodeHeartbeatRequest>()) return "heartbeats";
  return frame.is_request<proto::ClusterMapDelta>() ? "maps" : "other";
}

class MessageCountRun {
 public:
  explicit MessageCountRun(uint32_t worker_count)
      : cluster_(/*seed=*/1, {.worker_count = worker_count, .shard_count = 2048}),
        tap_(cluster_.simulator) {
    tap_.add_listener([this](const TappedFrame& frame) {
      if (frame.frame.header.type == FrameType::kRequest) ++counts_[classify_request(frame)];
    });
  }
  MessageCountRun(const MessageCountRun&) = delete;
  MessageCountRun& operator=(const MessageCountRun&) = delete;
  ~MessageCountRun() { cluster_.simulator.crash_all_processes(); }

  void measure_phases() {
    run_statement(
        fmt::format("CREATE TABLE accounts (id int PRIMARY KEY, cents bigint);"
                    "SELECT create_distributed_table('accounts', 'id');"
                    "INSERT INTO accounts SELECT generate_series(1, {}), 100",
                    kAccountCount));
    cluster_.simulator.run_for(2s);
    measure_phase("second after a request", 2, [&](int) { cluster_.simulator.run_for(1s); });
    measure_phase("transfer", 200, [&](int index) {
      run_statement(
          fmt::format("UPDATE accounts SET cents = cents - 1 WHERE id = {};"
                      "UPDATE accounts SET cents = cents + 1 WHERE id = {}",
                      index + 1, kAccountCount - index));
    });
    measure_phase("DDL statement", 2, [&](int index) {
      run_statement(fmt::format("ALTER TABLE accounts ADD column_{} int", index));
    });
    measure_phase("move", 4, [&](int index) {
      run_statement(fmt::format(
          "SELECT tessera_move_shard(shard_id, (SELECT min(name) FROM tessera_nodes WHERE role = "
          "'worker' AND strpos(replica_workers, name) = 0)) FROM tessera_shards WHERE shard_id = "
          "{}",
          index + 8));
    });
    cluster_.simulator.run_for(25s);
    measure_phase("idle second", 3, [&](int) { cluster_.simulator.run_for(1s); });
  }

 private:
  void run_statement(const std::string& text) {
    cluster_.simulator.run_task(client_.get_loop(), client_.execute_with_retries(text));
  }

  double count_syncs() {
    uint64_t sync_count = 0;
    for (auto& worker : cluster_.workers) sync_count += worker.process.get_disk().get_sync_count();
    return static_cast<double>(sync_count);
  }

  void measure_phase(const char* unit, int unit_count, const std::function<void(int)>& run_unit) {
    counts_ = {{"syncs", -count_syncs()}};
    const Duration start_time = cluster_.simulator.get_elapsed_time();
    for (int index = 0; index < unit_count; ++index) run_unit(index);
    counts_["syncs"] += count_syncs();
    std::vector<std::string> parts;
    parts.reserve(counts_.size());
    for (const auto& [kind, count] : counts_)
      parts.push_back(fmt::format("{:.1f} {}", count / unit_count, kind));
    fmt::print("{} workers, per {} ({} ms): {}\n", cluster_.workers.size(), unit,
               (cluster_.simulator.get_elapsed_time() - start_time) / unit_count / 1ms,
               fmt::join(parts, ", "));
  }

  SimulatedCluster cluster_;
  MessageTap tap_;
  SqlClient& client_ = open_client(cluster_);
  std::map<std::string, double> counts_;
};

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  spdlog::set_level(spdlog::level::off);
  std::vector<std::string> worker_counts(arguments + 1, arguments + argument_count);
  if (worker_counts.empty()) worker_counts = {"4", "40", "300"};
  for (const std::string& worker_count : worker_counts)
    tessera::MessageCountRun(std::stoi(worker_count)).measure_phases();
}
