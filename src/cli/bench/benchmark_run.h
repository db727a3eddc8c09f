#pragma once

#include "cli/bench/report.h"
#include "cli/bench/run_options.h"

namespace tessera::bench {

// Runs `workload` with report.options, and adds the statistics to `report`.
void run_clients(const Workload& workload, RunReport& report);

// Runs the mix, printing progress to stderr, and then checks the database. Throws
// std::runtime_error if the run cannot start.
RunReport run_benchmark(RunOptions options);

}  // namespace tessera::bench
