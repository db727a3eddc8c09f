// Measures the replication layer alone: three workers in one process, on real sockets and files,
// with 2,048 shards on 3 replicas each and a state machine that stores nothing.

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "replication/replica.h"
#include "runtime/process_runtime.h"
#include "storage/rocksdb_store.h"

namespace tessera {
namespace {

constexpr uint32_t kWorkerCount = 3;
constexpr uint32_t kShardCount = 2048;
constexpr uint32_t kFirstPort = 23410;
constexpr Duration kLoadInterval = 200us;

struct Workload {
  uint32_t loop_count = 1;
  double entries_per_second = 0;
  size_t payload_size = 0;
  Duration duration;
};

struct Counters {
  std::atomic<uint32_t> serving_count = 0;
  std::atomic<uint32_t> stop_count = 0;
  std::atomic<uint32_t> finished_loop_count = 0;
};

class TimingStateMachine;

struct LoopLoad {
  std::vector<TimingStateMachine*> primaries;
  std::vector<Duration> latencies;
  size_t lease_miss_count = 0;
};

class TimingStateMachine final : public ShardStateMachine {
 public:
  TimingStateMachine(EventLoop& loop, Replica& replica, LoopLoad& load, Counters& counters)
      : loop_(loop), replica_(replica), load_(load), counters_(counters) {}

  void append_entry(size_t payload_size) {
    if (!replica_.has_lease(loop_.get_wall_time())) ++load_.lease_miss_count;
    append_times_.push_back(loop_.get_time());
    replica_.append_entry(std::string(payload_size, 'x'));
  }
  void apply_entry(LogIndex, Epoch, std::string_view) override {
    if (append_times_.empty()) return;
    load_.latencies.push_back(loop_.get_time() - append_times_.front());
    append_times_.pop_front();
  }
  std::string save_state() override { return {}; }
  void restore_state(std::string_view) override {}
  void start_primary(Epoch) override {
    load_.primaries.push_back(this);
    ++counters_.serving_count;
  }
  void stop_primary() override {
    std::erase(load_.primaries, this);
    --counters_.serving_count;
    ++counters_.stop_count;
  }

 private:
  EventLoop& loop_;
  Replica& replica_;
  LoopLoad& load_;
  Counters& counters_;
  std::deque<TimePoint> append_times_;
};

// Appends at a fixed rate, whatever the latency, and then waits for the commits.
Task<> generate_load(EventLoop& loop, LoopLoad& load, Workload workload, Counters& counters) {
  const double rate = workload.entries_per_second / (kWorkerCount * workload.loop_count);
  const TimePoint start_time = loop.get_time();
  size_t entry_count = 0;
  for (Duration elapsed{}; elapsed < workload.duration; elapsed = loop.get_time() - start_time) {
    const double due_count = std::chrono::duration<double>(elapsed).count() * rate;
    for (; static_cast<double>(entry_count) < due_count && !load.primaries.empty(); ++entry_count) {
      load.primaries[loop.generate_random() % load.primaries.size()]->append_entry(
          workload.payload_size);
    }
    co_await loop.sleep_for(kLoadInterval);
  }
  while (load.latencies.size() < entry_count) co_await loop.sleep_for(1ms);
  ++counters.finished_loop_count;
}

struct BenchmarkWorker {
  BenchmarkWorker(const std::string& directory, const NodeInfo& node, Counters& counters)
      : runtime(create_process_runtime({.loop_count = node.loop_count,
                                        .data_directory = directory,
                                        .should_handle_signals = false})),
        key_value_store(open_rocksdb_store(directory + "/store", {})),
        storage(create_storage_engine(*runtime, *key_value_store)),
        rpc_server(create_rpc_server(*runtime, node.rpc_address, "benchmark")),
        loads(node.loop_count) {
    std::vector<ReplicationLoopContext> contexts;
    for (size_t index = 0; index < node.loop_count; ++index) {
      RpcNode& rpc_node = rpc_server->get_node(index);
      contexts.push_back({rpc_node, views.emplace_back(rpc_node), storage->get_store(index),
                          clocks.emplace_back(),
                          [this, index, &counters](ShardId, Replica& replica) {
                            return std::make_unique<TimingStateMachine>(
                                runtime->get_loop(index), replica, loads[index], counters);
                          }});
    }
    service = create_replication_service(*runtime, std::move(contexts), {});
    thread = std::thread([this] { runtime->run_loops(); });
  }
  ~BenchmarkWorker() { stop_worker(); }

  void stop_worker() {
    runtime->request_stop();
    if (thread.joinable()) thread.join();
  }
  void install_map(const ClusterMap& map, NodeId node_id) {
    const auto shared_map = std::make_shared<const ClusterMap>(map);
    for (size_t index = 0; index < views.size(); ++index) {
      runtime->get_loop(index).post_callback(
          [this, index, shared_map, node_id] { views[index].install_map(shared_map, node_id, 1); });
    }
  }

  std::unique_ptr<ProcessRuntime> runtime;
  std::unique_ptr<KeyValueStore> key_value_store;
  std::unique_ptr<StorageEngine> storage;
  std::unique_ptr<RpcServer> rpc_server;
  std::deque<ClusterView> views;
  std::deque<HybridClock> clocks;
  std::vector<LoopLoad> loads;
  std::unique_ptr<ReplicationService> service;
  std::thread thread;
};

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

double get_cpu_microseconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 +
                             usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

// Returns the milliseconds until `counter` reaches `expected_value`.
double wait_for_count(const std::atomic<uint32_t>& counter, uint32_t expected_value) {
  const auto start_time = std::chrono::steady_clock::now();
  while (counter != expected_value) std::this_thread::sleep_for(1ms);
  return to_milliseconds(std::chrono::steady_clock::now() - start_time);
}

void run_benchmark(const std::string& directory, const Workload& workload) {
  ClusterMap map;
  Counters counters;
  std::deque<BenchmarkWorker> workers;
  for (NodeId node_id = 1; node_id <= kWorkerCount; ++node_id) {
    map.nodes[node_id] = {.id = node_id,
                          .rpc_address = fmt::format("127.0.0.1:{}", kFirstPort + node_id),
                          .loop_count = workload.loop_count,
                          .incarnation = 1};
    workers.emplace_back(fmt::format("{}/{}", directory, node_id), map.nodes[node_id], counters);
  }
  for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
    map.shards.push_back({1, shard_id % kWorkerCount + 1, 1, {1, 2, 3}});
  }
  for (NodeId node_id = 1; node_id <= kWorkerCount; ++node_id) {
    workers[node_id - 1].install_map(map, node_id);
  }
  fmt::print("first start: {:.0f} ms\n", wait_for_count(counters.serving_count, kShardCount));
  std::this_thread::sleep_for(100ms);

  const double start_cpu = get_cpu_microseconds();
  for (BenchmarkWorker& worker : workers) {
    for (size_t index = 0; index < workload.loop_count; ++index) {
      EventLoop& loop = worker.runtime->get_loop(index);
      loop.post_callback([&, index] {
        loop.spawn_task(generate_load(loop, worker.loads[index], workload, counters));
      });
    }
  }
  const double elapsed =
      wait_for_count(counters.finished_loop_count, kWorkerCount * workload.loop_count);
  const double cpu = get_cpu_microseconds() - start_cpu;
  std::vector<Duration> latencies;
  size_t lease_miss_count = 0;
  for (const BenchmarkWorker& worker : workers) {
    for (const LoopLoad& load : worker.loads) {
      latencies.insert(latencies.end(), load.latencies.begin(), load.latencies.end());
      lease_miss_count += load.lease_miss_count;
    }
  }
  std::ranges::sort(latencies);
  const auto entry_count = static_cast<double>(latencies.size());
  fmt::print(
      "{:.0f} entries/s, {:.1f} us of CPU per entry, commit p50 {:.2f} ms, p99 {:.2f} ms, "
      "{} lease misses, {} stopped primaries\n",
      entry_count * 1000 / elapsed, cpu / entry_count,
      to_milliseconds(latencies.at(latencies.size() / 2)),
      to_milliseconds(latencies.at(latencies.size() * 99 / 100)), lease_miss_count,
      counters.stop_count.load());

  workers[0].stop_worker();
  std::this_thread::sleep_for(1500ms);
  for (ShardPlacement& placement : map.shards) {
    if (placement.primary != 1) continue;
    placement = {2, 2, 1, placement.replicas};
    --counters.serving_count;
  }
  for (const NodeId node_id : {2, 3}) workers[node_id - 1].install_map(map, node_id);
  fmt::print("takeover: {:.0f} ms\n", wait_for_count(counters.serving_count, kShardCount));
}

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  if (argument_count != 6) {
    fmt::print(
        stderr,
        "usage: {} NEW_DIRECTORY LOOPS_PER_WORKER ENTRIES_PER_SECOND PAYLOAD_BYTES SECONDS\n",
        arguments[0]);
    return 2;
  }
  tessera::run_benchmark(arguments[1],
                         {.loop_count = static_cast<uint32_t>(std::stoul(arguments[2])),
                          .entries_per_second = std::stod(arguments[3]),
                          .payload_size = std::stoul(arguments[4]),
                          .duration = std::chrono::seconds(std::stoul(arguments[5]))});
}
