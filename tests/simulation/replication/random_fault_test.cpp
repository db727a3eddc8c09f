// Replays one seed with: TESSERA_FIRST_SEED=N TESSERA_SEED_COUNT=1 replication_simulation_test
// --gtest_filter='RandomFaults.*'

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "simulation/environment.h"
#include "simulation/replication/replication_cluster.h"

namespace tessera {
namespace {

constexpr int kRoundCount = 3;

ReplicationClusterOptions generate_options(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto choose_value = [&]<typename T>(std::initializer_list<T> values) {
    return values.begin()[random() % values.size()];
  };
  ReplicationClusterOptions options{.seed = seed};
  options.replica_count = choose_value({1, 2, 3, 3, 3, 3, 5});
  options.worker_count = options.replica_count + random() % 3;
  options.shard_count = choose_value({1, 3, 8});
  options.max_map_delay = choose_value({1ms, 50ms, 800ms});
  options.replication.segment_size = choose_value({4 << 10, 32 << 10, 256 << 10});
  options.replication.checkpoint_interval_bytes = choose_value({4 << 10, 128 << 10, 2 << 20});
  options.replication.retained_entry_bytes = choose_value({0, 16 << 10, 64 << 20});
  options.simulator.max_network_latency = choose_value({1ms, 1ms, 30ms});
  options.simulator.max_blocking_delay = choose_value({1ms, 1ms, 30ms});
  options.simulator.max_wall_clock_skew = choose_value({0s, 1s, 3600s});
  options.replication.catch_up_entry_bytes = choose_value({4 << 10, 256 << 10, 64 << 20});
  options.replication.copy_bytes_per_second = choose_value({256 << 10, 200 << 20});
  return options;
}

// Alternates between a period of faults under load and a recovery, after which all replicas must
// agree. In each round, as many disks can be lost as the replica count tolerates.
class RandomFaultRun {
 public:
  explicit RandomFaultRun(const ReplicationClusterOptions& options)
      : options_(options), cluster_(options_), simulator_(cluster_.get_simulator()) {
    old_disks_.resize(options_.worker_count);
  }

  void run_rounds(bool has_joint_memberships = false) {
    for (int round = 0; round < kRoundCount && !::testing::Test::HasFailure(); ++round) {
      lost_disk_nodes_.clear();
      written_shard_count_ = generate_index(options_.shard_count) + 1;
      if (round > 0) has_joint_memberships ? advance_replacements() : change_placement();
      spdlog::debug("round {}\n{}", round, describe_state());
      // Short intervals put faults between the steps of a takeover or a copy.
      const bool is_dense = generate_index(3) == 0;
      const Duration fault_interval = is_dense ? simulator_.generate_duration(2ms, 100ms)
                                               : simulator_.generate_duration(50ms, 1500ms);
      simulator_.get_options().connection_reset_probability = generate_index(3) == 0 ? 0.003 : 0;
      for (int count = 0; count < (is_dense ? 40 : 12) && !::testing::Test::HasFailure(); ++count) {
        run_load(simulator_.generate_duration(0ms, fault_interval));
        inject_fault();
        if (generate_index(2) == 0) plan_transfer();
      }
      run_load(fault_interval);
      heal_faults();
      run_load(200ms);
      ASSERT_TRUE(finish_transfers()) << "round " << round << "\n" << describe_state();
      ASSERT_TRUE(cluster_.wait_for_convergence()) << "round " << round << "\n" << describe_state();
      ASSERT_TRUE(cluster_.commit_entries(2));
    }
  }

 private:
  size_t generate_index(size_t count) { return simulator_.generate_random() % count; }
  NodeId choose_node() { return generate_index(options_.worker_count) + 1; }

  void run_load(Duration duration) {
    const Duration end_time = simulator_.get_elapsed_time() + duration;
    while (simulator_.get_elapsed_time() < end_time) {
      const ShardId shard_id = generate_index(written_shard_count_);
      for (size_t count = generate_index(4); count > 0; --count) {
        cluster_.submit_entry(shard_id, generate_index(20) == 0 ? generate_index(20000) : 16,
                              /*is_deferred=*/generate_index(4) == 0);
      }
      cluster_.submit_read(generate_index(options_.shard_count));
      cluster_.appoint_drained_targets();
      simulator_.run_for(simulator_.generate_duration(0ms, generate_index(2) == 0 ? 1ms : 60ms));
    }
  }

  // Changes or cancels the transfer of one shard.
  void plan_transfer() {
    const ShardId shard_id = generate_index(options_.shard_count);
    const ShardPlacement& placement = cluster_.get_placement(shard_id);
    const NodeId target = placement.replicas[generate_index(placement.replicas.size())];
    cluster_.set_transfer_target(shard_id, target == placement.primary ? 0 : target);
    cluster_.publish_map();
  }

  bool finish_transfers() {
    const auto is_finished = [this] {
      cluster_.appoint_drained_targets();
      for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
        if (cluster_.get_placement(shard_id).transfer_target != 0) return false;
      }
      return true;
    };
    return cluster_.poll_until(is_finished, 60s);
  }

  // Adds or removes a replica, or replaces one if at least two others remain.
  void change_placement() {
    for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
      const ShardPlacement& placement = cluster_.get_placement(shard_id);
      std::vector<NodeId> replicas = placement.replicas;
      const NodeId added_node = choose_node();
      const NodeId removed_node = replicas[generate_index(replicas.size())];
      if (replicas.size() == options_.replica_count) {
        if (std::ranges::count(replicas, added_node) > 0) continue;
        replicas.push_back(added_node);
        if (options_.replica_count < 3 || generate_index(2) == 0) {
          cluster_.set_replicas(shard_id, replicas);
          continue;
        }
      }
      std::erase(replicas, removed_node);
      if (removed_node == placement.primary) cluster_.appoint_primary(shard_id, replicas[0]);
      cluster_.set_replicas(shard_id, replicas);
    }
    cluster_.publish_map();
  }

  // Starts to replace up to two replicas, or else finishes that or rolls it back.
  void advance_replacements() {
    for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
      ShardPlacement& placement = cluster_.get_map().shards[shard_id];
      std::vector<NodeId> replicas = placement.replicas;
      if (placement.added_replica_count == 0) {
        for (NodeId node_id = 1; node_id <= options_.worker_count; ++node_id) {
          if (std::ranges::count(replicas, node_id) > 0) continue;
          placement.leaving_replicas.push_back(replicas[placement.added_replica_count++]);
          replicas.push_back(node_id);
        }
      } else {
        const auto first_removed =
            generate_index(2) == 0 ? replicas.begin() : replicas.begin() + options_.replica_count;
        replicas.erase(first_removed, first_removed + placement.added_replica_count);
        placement.added_replica_count = 0;
        placement.leaving_replicas.clear();
        if (std::ranges::count(replicas, placement.primary) == 0)
          cluster_.appoint_primary(shard_id, replicas[0]);
      }
      cluster_.set_replicas(shard_id, replicas);
    }
    cluster_.publish_map();
  }

  void crash_worker(NodeId node_id) {
    cluster_.get_process(node_id).crash_process(
        {.is_power_loss = generate_index(2) == 0, .is_silent = generate_index(3) == 0});
  }

  void restart_worker(NodeId node_id) {
    // After a failed write or sync, this tears the last frame.
    if (generate_index(3) == 0) cluster_.get_process(node_id).get_disk().simulate_power_loss();
    cluster_.restart_worker(node_id, generate_index(4) == 0 ? generate_index(3) + 1 : 0);
  }

  void lose_disk(NodeId node_id) {
    if (std::ranges::count(lost_disk_nodes_, node_id) == 0) {
      if (lost_disk_nodes_.size() >= options_.replica_count / 2) return;
      lost_disk_nodes_.push_back(node_id);
    }
    crash_worker(node_id);
    cluster_.restore_disk(node_id, generate_index(2) == 0 ? ReplicationCluster::DiskImage()
                                                          : old_disks_[node_id - 1]);
    restart_worker(node_id);
  }

  // Appoints any replica, lagging or dead ones included, for the shards of `node_id`.
  void replace_primary(NodeId node_id) {
    for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
      const ShardPlacement& placement = cluster_.get_placement(shard_id);
      if (placement.primary != node_id) continue;
      cluster_.appoint_primary(shard_id,
                               placement.replicas[generate_index(placement.replicas.size())]);
    }
    cluster_.publish_map();
  }

  void inject_fault() {
    const NodeId node_id = choose_node();
    SimulatedProcess& process = cluster_.get_process(node_id);
    const size_t fault = generate_index(21);
    spdlog::debug("{} ms: fault {} on node {}", simulator_.get_elapsed_time() / 1ms, fault,
                  node_id);
    switch (fault) {
      case 0:
        crash_worker(node_id);
        return replace_primary(node_id);
      case 1:
        crash_worker(node_id);
        return restart_worker(node_id);
      case 2:
        for (NodeId other = 1; other <= options_.worker_count; ++other) crash_worker(other);
        for (NodeId other = 1; other <= options_.worker_count; ++other) restart_worker(other);
        return;
      case 3:
      case 4:
        return lose_disk(node_id);
      case 5:
        old_disks_[node_id - 1] = cluster_.save_disk(node_id);
        return;
      case 6:
        if (process.is_running()) process.pause_process();
        cluster_.set_receives_maps(node_id, false);
        return replace_primary(node_id);
      case 7:
        if (process.is_paused()) process.resume_process();
        return;
      case 8:
        simulator_.isolate_process(process);
        cluster_.set_receives_maps(node_id, false);
        return replace_primary(node_id);
      case 9:
        return simulator_.block_link(process, cluster_.get_process(choose_node()));
      case 10:
        return simulator_.heal_partitions();
      case 11:
        return simulator_.reset_connections(process);
      case 12:
        return process.shift_wall_clock(simulator_.generate_duration(-100s, 100s));
      case 13:
        cluster_.set_receives_maps(node_id, false);
        return replace_primary(node_id);
      case 14:
        return process.get_disk().set_sync_failure_probability(0.1);
      case 15:
        return process.get_disk().set_write_failure_probability(0.1);
      case 16:
        return cluster_.get_store(node_id).set_overloaded(true);
      case 17:
        return heal_faults();
      case 20:
        // Varies the lease durations.
        return process.set_delays(
            {.network = generate_index(3) * simulator_.generate_duration(0ms, 150ms)});
      default:
        return replace_primary(node_id);
    }
  }

  void heal_faults() {
    simulator_.heal_partitions();
    simulator_.get_options().connection_reset_probability = 0;
    for (NodeId node_id = 1; node_id <= options_.worker_count; ++node_id) {
      SimulatedProcess& process = cluster_.get_process(node_id);
      const std::string& reason = process.get_termination_reason();
      EXPECT_TRUE(reason.empty() || reason.starts_with("could not write the log")) << reason;
      process.set_delays({});
      process.get_disk().set_sync_failure_probability(0);
      process.get_disk().set_write_failure_probability(0);
      cluster_.get_store(node_id).set_overloaded(false);
      cluster_.set_receives_maps(node_id, true);
      if (process.is_paused()) process.resume_process();
      if (!process.is_running()) restart_worker(node_id);
    }
    cluster_.publish_map();
  }

  std::string describe_state() {
    std::string text;
    for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
      const ShardPlacement& placement = cluster_.get_placement(shard_id);
      text += fmt::format("shard {}: epoch {}, primary {}, replicas {}, {} entries;", shard_id,
                          placement.epoch, placement.primary, fmt::join(placement.replicas, ","),
                          cluster_.get_history(shard_id).entries.size());
      for (const CheckedStateMachine* machine : cluster_.get_history(shard_id).machines) {
        text += fmt::format(" node {} applied {} serves {};", machine->get_node_id(),
                            machine->get_applied_count(), machine->get_primary_epoch());
      }
      text += "\n";
    }
    return text;
  }

  const ReplicationClusterOptions options_;
  ReplicationCluster cluster_;
  Simulator& simulator_;
  std::vector<ReplicationCluster::DiskImage> old_disks_;
  std::vector<NodeId> lost_disk_nodes_;
  // The other shards get reads only, so their primaries learn of new epochs through leases alone.
  size_t written_shard_count_ = 1;
};

TEST(RandomFaults, KeepsCommittedEntriesAndExclusiveLeases) {
  const std::vector<uint64_t> seeds = list_seeds(100);
  spdlog::set_level(seeds.size() == 1 ? spdlog::level::debug : spdlog::level::off);
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    RandomFaultRun(generate_options(seed)).run_rounds();
    if (HasFailure()) return;
  }
}

TEST(RandomFaults, KeepsThemInJointMemberships) {
  const std::vector<uint64_t> seeds = list_seeds(30);
  spdlog::set_level(seeds.size() == 1 ? spdlog::level::debug : spdlog::level::off);
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    ReplicationClusterOptions options = generate_options(seed);
    options.replica_count = seed % 4 == 0 ? 5 : 3;
    options.worker_count = options.replica_count + (seed % 3 == 0 ? 2 : 1);
    RandomFaultRun(options).run_rounds(/*has_joint_memberships=*/true);
    if (HasFailure()) return;
  }
}

TEST(RandomFaults, KeepsThemWhileTheOnlyReplicaMoves) {
  const std::vector<uint64_t> seeds = list_seeds(30);
  spdlog::set_level(seeds.size() == 1 ? spdlog::level::debug : spdlog::level::off);
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    ReplicationClusterOptions options = generate_options(seed);
    options.replica_count = 1;
    options.worker_count = 2;
    RandomFaultRun(options).run_rounds(/*has_joint_memberships=*/true);
    if (HasFailure()) return;
  }
}

}  // namespace
}  // namespace tessera
