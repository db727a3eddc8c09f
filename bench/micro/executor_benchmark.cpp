// Measures the executor's time and allocations on each side, for the workload's statements. The
// shards return prepared rows and discard writes, so storage and the network cost nothing.

#include <fmt/core.h>

#include <chrono>
#include <cstdlib>
#include <new>

#include "types/row_codec.h"
#include "unit/executor/in_memory_cluster.h"
#include "unit/executor/test_catalog.h"

namespace {
size_t allocation_count = 0;
}  // namespace

void* operator new(size_t size) {
  ++allocation_count;
  return std::malloc(size);
}
void operator delete(void* pointer) noexcept { std::free(pointer); }
void operator delete(void* pointer, size_t /*size*/) noexcept { std::free(pointer); }

namespace tessera {
namespace {

struct Cost {
  static Cost get_total() {
    const auto time = std::chrono::steady_clock::now().time_since_epoch();
    return {std::chrono::duration<double, std::micro>(time).count(),
            static_cast<double>(allocation_count)};
  }
  void add_since(const Cost& start) {
    const Cost end = get_total();
    microseconds += end.microseconds - start.microseconds;
    allocations += end.allocations - start.allocations;
  }

  double microseconds = 0;
  double allocations = 0;
};

// Returns `row_count` copies of one row.
class RepeatingCursor final : public RowCursor {
 public:
  RepeatingCursor(std::string_view row, size_t row_count) : row_(row), remaining_(row_count) {}

  Task<bool> read_rows(size_t max_row_count, RowBuffer& rows) override {
    rows.clear_rows();
    for (; remaining_ > 0 && rows.get_row_count() < max_row_count; --remaining_) {
      rows.append_row("eighteen-bytes-key", row_);
    }
    co_return remaining_ > 0;
  }

 private:
  std::string_view row_;
  size_t remaining_;
};

// Runs each request on one event loop, and adds its cost to `worker_cost`.
class CostFreeCluster final : public ShardDispatcher, public ShardAccess {
 public:
  [[nodiscard]] uint32_t get_shard_count() const override { return 2048; }
  Task<> acquire_snapshot(SnapshotKind /*kind*/) override { co_return; }
  std::unique_ptr<ShardStream> start_request(ShardRequest request) override {
    return std::make_unique<Stream>(*this, std::move(request));
  }
  Task<> yield_if_needed() override { co_return; }

  [[nodiscard]] std::span<const ShardId> get_shards() const override { return shards_; }
  std::unique_ptr<RowCursor> open_cursor(ShardId, RelationId, std::vector<KeyRange>) override {
    return std::make_unique<RepeatingCursor>(stored_row, rows_per_shard);
  }
  Task<LockedRow> lock_row(ShardId, RelationId, std::string_view, RowLockPolicy) override {
    co_return LockedRow{};
  }
  void write_row(ShardId, RelationId, std::string_view, std::optional<std::string>) override {}
  Task<bool> insert_row(ShardId, RelationId, std::string_view, std::string) override {
    co_return true;
  }
  Task<> fix_snapshot(ShardId, RelationId) override { co_return; }
  Task<> overwrite_row(ShardId, RelationId, std::string_view, std::optional<std::string>) override {
    co_return;
  }
  Task<std::optional<std::string>> lock_newest_row(ShardId, RelationId, std::string_view) override {
    co_return std::nullopt;
  }
  void release_unused_lock(ShardId, RelationId, std::string_view) override {}
  std::string generate_row_key(ShardId) override { throw std::logic_error("no primary key"); }
  Task<std::optional<ConflictingRow>> find_conflicting_row(ShardId, RelationId, std::string_view,
                                                           bool) override {
    co_return std::nullopt;
  }
  Task<bool> move_row(ShardId, RelationId, std::string_view, std::string_view,
                      std::string) override {
    co_return true;
  }
  [[nodiscard]] TimePoint get_time() const override { return {}; }

  std::string stored_row;
  size_t rows_per_shard = 0;
  Cost worker_cost;

 private:
  class Stream final : public ShardStream {
   public:
    Stream(CostFreeCluster& cluster, ShardRequest request)
        : cluster_(cluster), request_(std::move(request)) {}

    Task<bool> read_batch(std::string& batch) override {
      batch.clear();
      if (!has_more_) co_return false;
      const Cost start = Cost::get_total();
      if (!execution_) {
        cluster_.shards_.clear();
        cluster_.inputs_.clear();
        for (const ShardInput& shard : request_.shards) {
          cluster_.shards_.push_back(shard.shard_id);
          cluster_.inputs_.push_back(shard.data);
        }
        execution_ = cluster_.runner_->start_program(request_.program, request_.arguments,
                                                     cluster_.inputs_, cluster_);
      }
      while (has_more_ && batch.empty()) has_more_ = co_await execution_->produce_batch(batch);
      if (!has_more_) execution_.reset();
      cluster_.worker_cost.add_since(start);
      co_return !batch.empty();
    }

   private:
    CostFreeCluster& cluster_;
    ShardRequest request_;
    std::unique_ptr<ProgramExecution> execution_;
    bool has_more_ = true;
  };

  std::unique_ptr<ProgramRunner> runner_ = create_fragment_runner();
  std::vector<ShardId> shards_;
  std::vector<std::string_view> inputs_;
};

struct Benchmark {
  const char* name;
  const char* sql;
  size_t rows_per_shard;
  size_t repetition_count;
  // The results are divided by this: 1 for costs per statement, otherwise the number of rows.
  size_t unit_count;
};

Task<bool> execute_repeatedly(std::shared_ptr<const StatementPlan> plan, CostFreeCluster& cluster,
                              size_t repetition_count) {
  InMemoryCluster services;
  RowBatch batch;
  for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
    const std::unique_ptr<StatementExecution> execution =
        start_statement(plan, Row(plan->parameter_types.size(), Value::from_integer(700'000)),
                        services.function_context, cluster, services);
    while (co_await execution->read_rows(batch, kNoRowLimit)) {
    }
  }
  co_return true;
}

void run_benchmarks() {
  TestCatalog catalog;
  catalog.create_table(
      "CREATE TABLE orders (buyer_id bigint, order_id bigint, listing_id bigint NOT NULL, "
      "quantity integer NOT NULL, amount_cents bigint NOT NULL, status text NOT NULL, "
      "created_at timestamptz NOT NULL DEFAULT now(), details text NOT NULL, "
      "PRIMARY KEY (buyer_id, order_id))",
      0);
  CostFreeCluster cluster;
  const Value number = Value::from_integer(700'000);
  encode_row(Row{number, number, number, number, number, Value::from_string("paid"), number,
                 Value::from_string(std::string(128, 'x'))},
             cluster.stored_row);
  const Benchmark benchmarks[] = {
      {"point select",
       "SELECT listing_id, quantity, amount_cents, status, created_at, details FROM orders "
       "WHERE buyer_id = $1 AND order_id = $2",
       1, 300'000, 1},
      {"point update",
       "UPDATE orders SET status = 'cart', quantity = $3 WHERE buyer_id = $1 AND order_id = $2", 1,
       300'000, 1},
      {"point insert",
       "INSERT INTO orders VALUES ($1, $2, $3, 1, 0, 'cart', DEFAULT, repeat('x', 128))", 0,
       300'000, 1},
      {"sort 5 rows",
       "SELECT order_id, amount_cents, status, created_at FROM orders WHERE buyer_id = $1 "
       "ORDER BY created_at DESC LIMIT 10",
       5, 300'000, 1},
      {"load, per row",
       "INSERT INTO orders SELECT 1 + id / 5, 1 + id % 5, 1 + id % 1000000, 1, 0, 'expired', "
       "now(), repeat(md5(id::text), 4) FROM generate_series(0, 4999999::bigint) AS id",
       0, 1, 5'000'000},
      {"load without md5",
       "INSERT INTO orders SELECT 1 + id / 5, 1 + id % 5, 1 + id % 1000000, 1, 0, 'expired', "
       "now(), repeat('x', 128) FROM generate_series(0, 4999999::bigint) AS id",
       0, 1, 5'000'000},
      {"audit, per row", "SELECT sum(amount_cents) FROM orders WHERE status = 'paid'", 2500, 1,
       2500 * 2048},
  };
  fmt::print("{:16}{:>16}{:>12}{:>16}{:>12}\n", "", "coordinator us", "allocations", "worker us",
             "allocations");
  for (const Benchmark& benchmark : benchmarks) {
    const std::shared_ptr<const StatementPlan> plan = catalog.plan_sql(benchmark.sql);
    cluster.rows_per_shard = benchmark.rows_per_shard;
    cluster.worker_cost = {};
    Cost total;
    const Cost start = Cost::get_total();
    run_synchronous_task(execute_repeatedly(plan, cluster, benchmark.repetition_count));
    total.add_since(start);
    const Cost& worker = cluster.worker_cost;
    const auto count = static_cast<double>(benchmark.repetition_count * benchmark.unit_count);
    fmt::print("{:16}{:16.3f}{:12.2f}{:16.3f}{:12.2f}\n", benchmark.name,
               (total.microseconds - worker.microseconds) / count,
               (total.allocations - worker.allocations) / count, worker.microseconds / count,
               worker.allocations / count);
  }
}

}  // namespace
}  // namespace tessera

int main() { tessera::run_benchmarks(); }
