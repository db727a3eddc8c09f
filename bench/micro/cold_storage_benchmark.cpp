// Prints the cost of loading one event loop's orders into a store with a small memory budget, and
// of the marketplace's reads and writes while its files are kept out of the page cache.
// Usage: cold_storage_benchmark NEW_DIRECTORY MEMORY_MIB ROW_COUNT SHARD_COUNT

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <random>
#include <thread>

#include "common/check.h"
#include "runtime/process_runtime.h"
#include "runtime/task_group.h"
#include "storage/key_format.h"
#include "storage/rocksdb_store.h"
#include "worker/memory_budget.h"

namespace tessera {
namespace {

constexpr uint64_t kOrdersPerBuyer = 5;
constexpr RelationId kOrders = 16384;
constexpr uint64_t kClientCount = 16;
constexpr uint64_t kTransactionCount = 100'000;

struct Usage {
  std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now();
  double cpu_seconds = 0;
  double read_size = 0;
  double written_size = 0;
};

Usage measure_usage() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {.cpu_seconds = static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6,
          .read_size = 512.0 * static_cast<double>(usage.ru_inblock),
          .written_size = 512.0 * static_cast<double>(usage.ru_oublock)};
}

class Workload {
 public:
  Workload(EventLoop& loop, MvccStore& store, uint64_t row_count, uint64_t shard_count)
      : loop_(loop),
        store_(store),
        buyer_count_(row_count / kOrdersPerBuyer),
        shard_count_(shard_count) {}

  Task<> load_rows() {
    for (uint64_t index = 0; index < buyer_count_ * kOrdersPerBuyer; ++index) {
      write_order(index / kOrdersPerBuyer, index % kOrdersPerBuyer);
      if (index % 256 == 0) co_await loop_.yield_thread();
      while (store_.has_write_backlog()) co_await loop_.sleep_for(1ms);
    }
    co_await store_.flush_writes();
  }

  Task<> run_mix(bool has_writes) {
    TaskGroup clients(loop_);
    for (uint64_t index = 0; index < kClientCount; ++index)
      clients.start_task(run_client(has_writes));
    co_await clients.wait_for_tasks();
  }

 private:
  // Like the mix on a worker with three replicas, which applies three writes for each of its own.
  Task<> run_client(bool has_writes) {
    for (uint64_t index = 0; index < kTransactionCount / kClientCount; ++index) {
      const uint64_t buyer_id = random_() % buyer_count_;
      const uint64_t percentile = random_() % 100;
      if (percentile < 15) {
        const KeyRange range{make_key(buyer_id, 0), make_key(buyer_id + 1, 0)};
        RowBuffer rows;
        co_await store_.scan_rows(get_table(buyer_id), range, kMaxTimestamp, 1024, rows);
        TESSERA_CHECK(rows.get_row_count() >= kOrdersPerBuyer, "wrong scan result");
        continue;
      }
      const bool is_insert = percentile >= 60;
      const uint64_t order_id = is_insert ? random_() : random_() % kOrdersPerBuyer;
      const std::string key = make_key(buyer_id, order_id);
      const RowVersion version = co_await store_.read_row(get_table(buyer_id), key, kMaxTimestamp);
      TESSERA_CHECK(version.value.has_value() != is_insert, "wrong read result");
      for (int count = 0; count < 3 && has_writes && percentile >= 40; ++count) {
        write_order(random_() % buyer_count_, is_insert ? random_() : order_id);
      }
      co_await loop_.yield_thread();
    }
  }

  static std::string make_key(uint64_t buyer_id, uint64_t order_id) {
    std::string key;
    append_big_endian(buyer_id, sizeof(buyer_id), key);
    append_big_endian(order_id, sizeof(order_id), key);
    return key;
  }
  [[nodiscard]] TableShard get_table(uint64_t buyer_id) const {
    return {kOrders, static_cast<ShardId>(buyer_id % shard_count_)};
  }
  // A row compresses to about a half.
  void write_order(uint64_t buyer_id, uint64_t order_id) {
    const std::string value =
        make_key(random_() % buyer_count_, clock_) +
        fmt::format(
            "section {}, row {}, mobile entry, card payment {:016x}{:016x}, receipt by email "
            "to buyer{}@example.com, ticket {:016x}, transfer allowed",
            random_() % 400, random_() % 60, random_(), random_(), buyer_id, random_());
    store_.write_version(get_table(buyer_id), make_key(buyer_id, order_id), ++clock_, value);
  }

  EventLoop& loop_;
  MvccStore& store_;
  const uint64_t buyer_count_;
  const uint64_t shard_count_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Timestamp clock_ = 0;
};

// Keeps the newest files, which are a twentieth of the bytes, like a page cache of that size.
void evict_table_files(const std::string& directory) {
  std::vector<std::pair<std::filesystem::path, uint64_t>> files;
  uint64_t total_size = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::error_code error;
    const uint64_t size = entry.file_size(error);
    if (error) continue;
    files.emplace_back(entry.path(), size);
    total_size += size;
  }
  std::ranges::sort(files);
  uint64_t evicted_size = 0;
  for (const auto& [path, size] : files) {
    if (evicted_size >= total_size - total_size / 20) break;
    evicted_size += size;
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
  }
}

Task<> run_and_notify(Task<> task, std::promise<void>& completion) {
  co_await task;
  completion.set_value();
}

// Calls `on_tick` while `task` runs. The result includes the compactions that follow it.
void run_phase(const char* name, uint64_t operation_count, EventLoop& loop, Task<> task,
               const std::function<void()>& on_tick) {
  const Usage start = measure_usage();
  std::promise<void> completion;
  std::future<void> result = completion.get_future();
  loop.post_callback([&] { loop.spawn_task(run_and_notify(std::move(task), completion)); });
  while (result.wait_for(500ms) != std::future_status::ready) on_tick();
  Usage end = measure_usage();
  const std::chrono::duration<double> duration = end.time - start.time;
  for (double previous_seconds = 0; end.cpu_seconds - previous_seconds > 0.005;) {
    std::this_thread::sleep_for(1s);
    previous_seconds = std::exchange(end, measure_usage()).cpu_seconds;
  }
  const auto count = static_cast<double>(operation_count);
  fmt::print("{:12} {:6.1f} s; each: {:6.2f} us of CPU, {:6.0f} B read, {:5.0f} B written\n", name,
             duration.count(), 1e6 * (end.cpu_seconds - start.cpu_seconds) / count,
             (end.read_size - start.read_size) / count,
             (end.written_size - start.written_size) / count);
  std::fflush(stdout);
}

void run_benchmark(const std::string& directory, size_t memory_size, uint64_t row_count,
                   uint64_t shard_count) {
  TESSERA_CHECK(!std::filesystem::exists(directory), "directory {} exists", directory);
  const auto runtime = create_process_runtime({.should_handle_signals = false});
  RocksDbOptions store_options;
  WorkerOptions worker_options;
  divide_memory_budget(memory_size, memory_size, /*loop_count=*/1, store_options, worker_options);
  const auto key_value_store = open_rocksdb_store(directory, store_options);
  const auto engine = create_storage_engine(*runtime, *key_value_store);
  EventLoop& loop = runtime->get_loop(0);
  Workload workload(loop, engine->get_store(0), row_count, shard_count);
  const std::jthread loop_thread([&] { runtime->run_loops(); });
  run_phase("load", row_count, loop, workload.load_rows(), [] {});
  fmt::print("{} B per row\n", key_value_store->estimate_size("", kKeySpaceEnd) / row_count);
  evict_table_files(directory);
  for (const auto& [name, has_writes] :
       {std::pair("empty caches", false), std::pair("reads", false), std::pair("mix", true)}) {
    run_phase(name, kTransactionCount, loop, workload.run_mix(has_writes),
              [&] { evict_table_files(directory); });
  }
  runtime->request_stop();
}

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    fmt::print(stderr,
               "usage: cold_storage_benchmark NEW_DIRECTORY MEMORY_MIB ROW_COUNT SHARD_COUNT\n");
    return 2;
  }
  tessera::run_benchmark(arguments[1], std::stoull(arguments[2]) << 20, std::stoull(arguments[3]),
                         std::stoull(arguments[4]));
}
