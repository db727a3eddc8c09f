// Prints the CPU time per MvccStore operation for one worker's share of the marketplace's orders.
// Usage: storage_benchmark NEW_DIRECTORY ROCKSDB_MIB ROW_CACHE_MIB

#include <ctime>
#include <filesystem>
#include <latch>
#include <numeric>
#include <random>
#include <thread>

#include "common/check.h"
#include "runtime/process_runtime.h"
#include "storage/key_format.h"
#include "storage/mvcc_store.h"
#include "storage/rocksdb_store.h"

namespace tessera {
namespace {

constexpr size_t kLoopCount = 4;
constexpr uint64_t kShardCount = 2048;
constexpr uint64_t kBuyerCount = 1'000'000;
constexpr uint64_t kOrdersPerBuyer = 5;
constexpr RelationId kOrders = 16384;

double read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::string make_order_key(uint64_t buyer_id, uint64_t order_id) {
  std::string key;
  append_big_endian(buyer_id, sizeof(buyer_id), key);
  append_big_endian(order_id, sizeof(order_id), key);
  return key;
}

TableShard get_table(uint64_t buyer_id) {
  return {kOrders, static_cast<ShardId>(buyer_id % kShardCount)};
}

// The operations of one loop. `index` counts the calls within a phase.
class Client {
 public:
  Client(MvccStore& store, size_t loop_index)
      : store_(store), loop_index_(loop_index), random_(loop_index) {}

  Task<> load_row(uint64_t index) {
    write_order(index / kOrdersPerBuyer * kLoopCount + loop_index_, index % kOrdersPerBuyer);
    co_return;
  }
  Task<> update_row(uint64_t /*index*/) {
    write_order(generate_buyer_id(), random_() % kOrdersPerBuyer);
    store_.raise_garbage_collection_horizon(clock_ - kBuyerCount);
    co_return;
  }
  Task<> update_hot_row(uint64_t /*index*/) {
    write_order(loop_index_, 2);
    co_return;
  }
  Task<> read_existing_row(uint64_t /*index*/) { return read_order(random_() % kOrdersPerBuyer); }
  Task<> read_absent_row(uint64_t index) { return read_order(kOrdersPerBuyer + index); }
  Task<> scan_random_buyer(uint64_t /*index*/) { return scan_buyer(generate_buyer_id()); }
  Task<> scan_hot_buyer(uint64_t /*index*/) { return scan_buyer(loop_index_); }
  Task<> drop_other_table(uint64_t index) {
    store_.drop_table({kOrders - 1, static_cast<ShardId>(index * kLoopCount + loop_index_)});
    co_return;
  }
  Task<> scan_shard(uint64_t index) {
    KeyRange range;
    RowBuffer rows;
    while (auto resume_key = co_await store_.scan_rows(get_table(index * kLoopCount + loop_index_),
                                                       range, kMaxTimestamp, 1024, rows)) {
      range.start = *resume_key;
      rows.clear_rows();
    }
  }
  Task<> flush_writes(uint64_t /*index*/) { return store_.flush_writes(); }
  [[nodiscard]] bool is_overloaded() const { return store_.is_overloaded(); }

 private:
  uint64_t generate_buyer_id() {
    return random_() % (kBuyerCount / kLoopCount) * kLoopCount + loop_index_;
  }
  void write_order(uint64_t buyer_id, uint64_t order_id) {
    // As in the workload: some numbers, and a digest repeated four times.
    value_.assign(make_order_key(random_() % kBuyerCount, clock_)).append(24, '\1');
    const std::string digest = fmt::format("{:016x}{:016x}", random_(), random_());
    for (int index = 0; index < 4; ++index) value_.append(digest);
    store_.write_version(get_table(buyer_id), make_order_key(buyer_id, order_id), ++clock_, value_);
  }
  Task<> read_order(uint64_t order_id) {
    const uint64_t buyer_id = generate_buyer_id();
    const std::string key = make_order_key(buyer_id, order_id);
    const RowVersion version = co_await store_.read_row(get_table(buyer_id), key, kMaxTimestamp);
    TESSERA_CHECK(version.value.has_value() == (order_id < kOrdersPerBuyer), "wrong read result");
  }
  Task<> scan_buyer(uint64_t buyer_id) {
    const KeyRange range{make_order_key(buyer_id, 0), make_order_key(buyer_id + 1, 0)};
    RowBuffer rows;
    co_await store_.scan_rows(get_table(buyer_id), range, kMaxTimestamp, 1024, rows);
    TESSERA_CHECK(rows.get_row_count() == kOrdersPerBuyer, "wrong scan result");
  }

  MvccStore& store_;
  size_t loop_index_;
  std::mt19937_64 random_;
  Timestamp clock_ = kBuyerCount;
  std::string value_;
};

struct Phase {
  const char* name;
  Task<> (Client::*operation)(uint64_t);
  uint64_t operation_count;
};

Task<> run_operations(EventLoop& loop, Client& client, Phase phase, double& loop_seconds,
                      std::latch& completion) {
  const double start_seconds = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (uint64_t index = 0; index < phase.operation_count / kLoopCount; ++index) {
    co_await (client.*phase.operation)(index);
    if (index % 256 == 0) co_await loop.yield_thread();
    while (client.is_overloaded()) co_await loop.sleep_for(1ms);
  }
  loop_seconds = read_clock(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
  completion.count_down();
}

// Waits for the background threads, so that a phase is charged with the compactions it causes.
void wait_until_idle() {
  double previous_seconds = 0;
  while (read_clock(CLOCK_PROCESS_CPUTIME_ID) - previous_seconds > 0.003) {
    previous_seconds = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    std::this_thread::sleep_for(200ms);
  }
}

void run_phase(Runtime& runtime, std::vector<Client>& clients, Phase phase) {
  const double start_wall_seconds = read_clock(CLOCK_MONOTONIC);
  const double start_cpu_seconds = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  std::vector<double> loop_seconds(kLoopCount);
  std::latch completion(kLoopCount);
  for (size_t index = 0; index < kLoopCount; ++index) {
    EventLoop& loop = runtime.get_loop(index);
    loop.post_callback([&, index] {
      loop.spawn_task(run_operations(loop, clients[index], phase, loop_seconds[index], completion));
    });
  }
  completion.wait();
  const double wall_seconds = read_clock(CLOCK_MONOTONIC) - start_wall_seconds;
  wait_until_idle();
  const double scale = 1e6 / static_cast<double>(phase.operation_count);
  fmt::print("{:32} {:6.2f} s  loop {:9.2f} us  all threads {:9.2f} us\n", phase.name, wall_seconds,
             scale * std::accumulate(loop_seconds.begin(), loop_seconds.end(), 0.0),
             scale * (read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_seconds));
  std::fflush(stdout);
}

void run_benchmark(const std::string& directory, size_t memory_budget, size_t row_cache_budget) {
  TESSERA_CHECK(!std::filesystem::exists(directory), "directory {} exists", directory);
  const auto runtime =
      create_process_runtime({.loop_count = kLoopCount, .should_handle_signals = false});
  const auto key_value_store =
      open_rocksdb_store(directory, {.block_cache_budget = memory_budget / 2,
                                     .write_buffer_budget = memory_budget / 2,
                                     .row_cache_budget = row_cache_budget});
  const auto engine = create_storage_engine(*runtime, *key_value_store);
  std::vector<Client> clients;
  for (size_t index = 0; index < kLoopCount; ++index) {
    clients.emplace_back(engine->get_store(index), index);
  }
  const std::jthread loop_thread([&] { runtime->run_loops(); });
  const Phase flush{"flush", &Client::flush_writes, kLoopCount};
  const Phase read{"read existing row", &Client::read_existing_row, 1'000'000};
  const Phase scan{"scan 5 rows", &Client::scan_random_buyer, 400'000};
  const Phase hot_scan{"scan across 50,000 versions", &Client::scan_hot_buyer, 100'000};
  for (const Phase& phase : {{"load row", &Client::load_row, kBuyerCount * kOrdersPerBuyer},
                             flush,
                             {"update random row", &Client::update_row, 5'000'000},
                             {"read existing row, cold", &Client::read_existing_row, 1'000'000},
                             read,
                             {"read absent row", &Client::read_absent_row, 1'000'000},
                             scan,
                             {"scan shard", &Client::scan_shard, kShardCount},
                             {"update hot row", &Client::update_hot_row, 50'000 * kLoopCount},
                             hot_scan,
                             flush,
                             hot_scan,
                             read,
                             {"drop table", &Client::drop_other_table, kShardCount},
                             flush,
                             read,
                             scan}) {
    run_phase(*runtime, clients, phase);
  }
  runtime->request_stop();
}

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: storage_benchmark NEW_DIRECTORY ROCKSDB_MIB ROW_CACHE_MIB\n");
    return 2;
  }
  tessera::run_benchmark(arguments[1], std::stoull(arguments[2]) << 20,
                         std::stoull(arguments[3]) << 20);
}
