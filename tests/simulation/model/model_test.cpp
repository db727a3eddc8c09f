// Random transactions that combine the features, beside schema changes, moves and faults. A failure
// prints the transactions involved. SPDLOG_LEVEL=debug shows all statements and faults in order.

#include <gtest/gtest.h>

#include "simulation/model/model_workload.h"

namespace tessera::model {
namespace {

// `adjust_options` overrides some of the options that each seed draws.
void run_seeds(void (*adjust_options)(WorkloadOptions&), uint64_t default_seed_count,
               std::initializer_list<const char*> required_paths, bool always_spills = false) {
  expect_no_violations(
      [&](SimulatedCluster& cluster, std::mt19937_64& engine) {
        RandomSource random(engine());
        WorkloadOptions options(random);
        adjust_options(options);
        return std::make_unique<ModelWorkload>(cluster, random, options);
      },
      default_seed_count, "acknowledged transfer", required_paths, always_spills);
}

TEST(Model, MixedFeatures) {
  run_seeds([](WorkloadOptions& /*options*/) {}, /*default_seed_count=*/20,
            {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE", "reserved id",
             "recovery at a savepoint", "status in progress", "error 08007", "error 23503",
             "error 23505", "error 23514", "error 40P01", "error 55P03", "error 57014",
             "restored and committed", "move for request: done"});
}

TEST(Model, SchemaChanges) {
  run_seeds(
      [](WorkloadOptions& options) {
        options.schema_change_percentage = 15;
        options.has_blocking_schema_changes = true;
      },
      /*default_seed_count=*/8, {"schema change"});
}

TEST(Model, IndexChanges) {
  run_seeds(
      [](WorkloadOptions& options) {
        options.account_count = 48;
        options.schema_change_percentage = 20;
        options.has_blocking_schema_changes = false;
        options.account_percentage = 90;
        options.savepoint_percentage = 60;
        options.snapshot_isolation_percentage = 10;
        options.timeout_percentage = 3;
        options.link_delay_percentage = 40;
        options.multi_row_percentage = 80;
      },
      /*default_seed_count=*/10, {"schema change"});
}

TEST(Model, HotRows) {
  run_seeds(
      [](WorkloadOptions& options) {
        options.account_count = 4;
        options.counter_count = 2;
        options.schema_change_percentage = 0;
        options.snapshot_isolation_percentage = 5;
        options.multi_row_percentage = 5;
      },
      /*default_seed_count=*/10, {"conditional vote", "error 23514"});
}

TEST(Model, Serializable) {
  run_seeds(
      [](WorkloadOptions& options) {
        options.snapshot_isolation_percentage = 100;
        options.serializable_percentage = 100;
        options.read_percentage = 45;
      },
      /*default_seed_count=*/6, {"SERIALIZABLE"});
}

TEST(Model, LargeTransactions) {
  run_seeds([](WorkloadOptions& options) { options.large_write_percentage = 5; },
            /*default_seed_count=*/2, {"chunked commit"});
}

TEST(Model, Spills) {
  run_seeds([](WorkloadOptions& /*options*/) {}, /*default_seed_count=*/12,
            {"spill", "merged spill", "pending version", "purged version", "SERIALIZABLE",
             "recovery at a savepoint", "error 23505", "error 40P01", "restored and committed",
             "shard copy"},
            /*always_spills=*/true);
}

}  // namespace
}  // namespace tessera::model
