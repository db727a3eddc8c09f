#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>

#include "simulation/environment.h"
#include "simulation/quorum/quorum_test_cluster.h"

namespace tessera {
namespace {

using Client = QuorumTestCluster::Client;

// What has been stable so far.
struct StableHistory {
  // The values that the shards' ceilings cover. They survive every recovery.
  QuorumValues committed;
  // All values, by the generation in which a client has reported them.
  std::map<uint64_t, QuorumValues> by_generation;
};

// Runs rounds on all clients under random faults, and checks each bound against the history.
class QuorumFaultRun {
 public:
  QuorumFaultRun(uint64_t seed, size_t worker_count)
      : cluster_(seed, worker_count), simulator_(cluster_.simulator) {
    for (SimulatedProcess* worker : cluster_.workers)
      old_images_.push_back(worker->get_disk().save_image());
    for (Client& client : cluster_.clients) start_sessions(client);
    processes_ = cluster_.workers;
    processes_.insert(processes_.end(), cluster_.controllers.begin(), cluster_.controllers.end());
    for (const Client& client : cluster_.clients) processes_.push_back(client.process);
  }
  ~QuorumFaultRun() { simulator_.crash_all_processes(); }

  void run_faults() {
    for (int step = 0; step < 60 && !testing::Test::HasFailure(); ++step) {
      inject_fault();
      if (simulator_.generate_boolean(0.15)) heal_faults();
      // The failure detector is late, and sometimes wrong.
      for (size_t index = 0; index < cluster_.workers.size(); ++index) {
        if (!simulator_.generate_boolean(0.5)) continue;
        cluster_.get_node(index).is_alive =
            cluster_.workers[index]->is_running() != simulator_.generate_boolean(0.1);
      }
      simulator_.run_for(
          simulator_.generate_duration(0ms, simulator_.generate_boolean(0.5) ? 5ms : 700ms));
    }
  }

  void check_liveness() {
    heal_faults();
    simulator_.run_for(5s);
    for (size_t index = 0; index < QuorumTestCluster::kClientCount; ++index) {
      const QuorumValues committed = history_.committed;
      EXPECT_TRUE(cluster_.fetch_bound(index, 1s).value_or(QuorumValues()).is_at_least(committed));
    }
    EXPECT_FALSE(cluster_.state.has_successor());
    EXPECT_EQ(cluster_.state.generation().members_size(),
              std::min(cluster_.workers.size(), kMaxQuorumSize));
    EXPECT_GT(checked_count_, 20);
    EXPECT_GT(cluster_.state.generation().number(), 1);
  }

  [[nodiscard]] uint64_t get_trace_hash() const { return simulator_.get_trace_hash(); }

 private:
  size_t draw_index(size_t count) { return simulator_.generate_random() % count; }

  void start_sessions(Client& client) {
    for (int index = 0; index < 2; ++index) client.get_loop().spawn_task(run_session(client));
  }

  Task<> run_session(Client& client) {
    EventLoop& loop = client.get_loop();
    QuorumClient& quorum = *client.quorum;
    while (true) {
      co_await loop.sleep_for(simulator_.generate_duration(
          0ms, simulator_.generate_boolean(0.7) ? 1ms : max_idle_time_));
      const StableHistory history = history_;
      const RoundNumber round_number = quorum.request_round(
          simulator_.generate_boolean(0.1) ? RoundPriority::kUrgent : RoundPriority::kNormal);
      const auto bound = co_await quorum.wait_for_bound(round_number, loop.get_time() + 1s);
      if (!bound) continue;
      check_bound(*bound, history, quorum.get_generation_number());
      record_stable_values(quorum);
      if (simulator_.generate_boolean(0.5)) continue;

      // Some jumps exceed the members' ceilings.
      QuorumValues values = *bound;
      values.timestamp +=
          simulator_.generate_duration(1ns, simulator_.generate_boolean(0.1) ? 20s : 1ms).count();
      if (simulator_.generate_boolean(0.2)) values.catalog_timestamp = values.timestamp;
      max_commit_timestamp_ = std::max(max_commit_timestamp_, values.get_maximum());
      if (cluster_.shard_ceiling) cluster_.shard_ceiling = max_commit_timestamp_;
      if (co_await quorum.wait_until_stable(values, loop.get_time() + 1s))
        history_.committed.raise_to(values);
      record_stable_values(quorum);
    }
  }

  void record_stable_values(const QuorumClient& quorum) {
    history_.by_generation[quorum.get_generation_number()].raise_to(quorum.get_stable_values());
  }

  void check_bound(const QuorumValues& bound, const StableHistory& history, uint64_t generation) {
    uint64_t first_generation = 0;
    for (const uint64_t number : cluster_.shard_recovery_generations) {
      if (number <= generation) first_generation = number;
    }
    QuorumValues expected = history.committed;
    for (const auto& [number, values] : history.by_generation) {
      if (number >= first_generation) expected.raise_to(values);
    }
    EXPECT_GE(bound.timestamp, expected.timestamp) << "in generation " << generation;
    EXPECT_GE(bound.catalog_timestamp, expected.catalog_timestamp);
    ++checked_count_;
  }

  void restart_process(SimulatedProcess& process) {
    process.restart_process();
    for (Client& client : cluster_.clients) {
      if (client.process == &process) start_sessions(client);
    }
  }

  // The quorum tolerates one old disk in a generation. The next two can contain the earlier
  // process.
  void restore_old_disk(size_t worker_index) {
    if (cluster_.state.generation().number() < next_old_disk_generation_) return;
    next_old_disk_generation_ = cluster_.state.generation().number() + 2;
    cluster_.replace_disk(worker_index, old_images_[worker_index]);
  }

  void pause_with_stopped_clocks(SimulatedProcess& process) {
    if (!process.is_running() || process.is_paused()) return;
    const Duration duration = simulator_.generate_duration(1ms, 2s);
    process.pause_process();
    simulator_.run_for(duration);
    process.resume_with_stopped_clocks(duration);
  }

  // Replaces all partitions by two sides. Some workers are on both.
  void split_network() {
    simulator_.heal_partitions();
    std::array<std::vector<SimulatedProcess*>, 2> sides;
    const double shared_worker_probability = simulator_.generate_boolean(0.5) ? 0.3 : 0;
    for (size_t index = 0; index < processes_.size(); ++index) {
      if (index >= cluster_.workers.size() ||
          !simulator_.generate_boolean(shared_worker_probability))
        sides[draw_index(2)].push_back(processes_[index]);
    }
    for (SimulatedProcess* first : sides[0]) {
      for (SimulatedProcess* second : sides[1]) simulator_.partition_processes(*first, *second);
    }
  }

  void inject_fault() {
    const size_t worker_index = draw_index(cluster_.workers.size());
    SimulatedProcess& process = *processes_[draw_index(processes_.size())];
    switch (draw_index(16)) {
      case 0:
        return process.crash_process({.is_power_loss = simulator_.generate_boolean(0.5),
                                      .is_silent = simulator_.generate_boolean(0.5)});
      case 1:
        return restart_process(process);
      case 2:
        return cluster_.replace_disk(worker_index, {});
      case 3:
        return restore_old_disk(worker_index);
      case 4:
        for (SimulatedProcess* worker : cluster_.workers) {
          if (simulator_.generate_boolean(0.2)) continue;
          worker->crash_process({.is_power_loss = true});
          worker->restart_process();
        }
        return;
      case 5:
      case 6:
        for (SimulatedProcess* other : processes_) {
          if (other == &process || simulator_.generate_boolean(0.5)) continue;
          simulator_.block_link(process, *other);
          if (simulator_.generate_boolean(0.7)) simulator_.block_link(*other, process);
        }
        return;
      case 7:
        if (process.is_running()) process.pause_process();
        return;
      case 8:
        return pause_with_stopped_clocks(process);
      case 9:
        return process.shift_wall_clock(simulator_.generate_duration(0s, 120s) - 60s);
      case 10:
        return simulator_.reset_connections(process);
      case 11:
        cluster_.shard_ceiling = std::nullopt;
        return cluster_.workers[worker_index]->set_delays({.log = 300ms});
      case 12:
      case 13:
        return split_network();
      case 14:
        for (auto& [id, node] : cluster_.map.nodes)
          node.is_draining = simulator_.generate_boolean(0.5);
        return;
      default:
        cluster_.get_node(worker_index).is_draining = true;
        old_images_[worker_index] = cluster_.workers[worker_index]->get_disk().save_image();
    }
  }

  void heal_faults() {
    simulator_.heal_partitions();
    cluster_.shard_ceiling = max_commit_timestamp_;
    for (SimulatedProcess* process : processes_) {
      process->set_delays({});
      if (!process->is_running()) restart_process(*process);
      if (process->is_paused()) process->resume_process();
    }
    for (auto& [id, node] : cluster_.map.nodes) {
      node.is_alive = true;
      node.is_draining = false;
    }
  }

  QuorumTestCluster cluster_;
  Simulator& simulator_;
  std::vector<SimulatedProcess*> processes_;
  std::vector<SimulatedDisk::Image> old_images_;
  uint64_t next_old_disk_generation_ = 0;
  StableHistory history_;
  Timestamp max_commit_timestamp_ = 0;
  uint64_t checked_count_ = 0;
  // Frequent rounds soon copy a value to all members, which would hide its loss by a majority.
  const Duration max_idle_time_ = simulator_.generate_boolean(0.3) ? 100ms : 1500ms;
};

TEST(QuorumFaults, EveryBoundIncludesAllEarlierStableValues) {
  constexpr std::array<size_t, 5> kWorkerCounts{1, 3, 5, 6, 9};
  for (const uint64_t seed : list_seeds(40)) {
    SCOPED_TRACE(testing::Message() << "TESSERA_FIRST_SEED=" << seed);
    QuorumFaultRun run(seed, kWorkerCounts[seed % kWorkerCounts.size()]);
    run.run_faults();
    run.check_liveness();
    if (HasFailure()) return;
  }
}

TEST(QuorumFaults, RunIsAFunctionOfItsSeed) {
  const auto compute_trace_hash = [] {
    QuorumFaultRun run(1, 5);
    run.run_faults();
    return run.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(), compute_trace_hash());
}

}  // namespace
}  // namespace tessera
