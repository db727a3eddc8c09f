#pragma once

#include <string>
#include <vector>

#include "cli/bench/report.h"
#include "cli/bench/tpcc/tpcc_workload.h"

// The functions throw std::runtime_error.
namespace tessera::bench {

struct TpccLoadOptions {
  std::vector<std::string> endpoints{""};
  TpccSize size{.warehouse_count = 27};
  size_t thread_count = 8;
  bool should_drop_tables = false;
};

// Distributes the tables if the server has create_distributed_table.
void load_tpcc_database(const TpccLoadOptions& options);
// Runs the workload on the loaded data, and then checks its consistency.
RunReport run_tpcc_benchmark(RunOptions options);

}  // namespace tessera::bench
