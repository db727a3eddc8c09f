#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "cli/bench/workload.h"

namespace tessera::bench {

using Seconds = std::chrono::duration<double>;

// Converts an option's value for arithmetic on time points.
inline std::chrono::nanoseconds to_duration(double seconds) {
  return std::chrono::round<std::chrono::nanoseconds>(Seconds(seconds));
}

// The options of `bench run`; docs/reference/bench.md describes them. Times are in seconds.
struct RunOptions {
  // libpq connection strings. An empty one stands for the PG* variables.
  std::vector<std::string> endpoints{""};
  // Sizes of 0 are read from the database.
  MixOptions mix;
  // "simple", "extended" or "prepared".
  std::string protocol = "prepared";
  IdRequest id_request = IdRequest::kNone;
  size_t client_count = 64;
  size_t thread_count = 4;
  // Transactions per second. 0 selects a closed loop.
  double offered_rate = 0;
  double duration = 30;
  double warmup_duration = 2;
  double progress_interval = 1;
  // 0 disables audits during the run.
  double audit_interval = 0;
  double timeout = 30;
  int max_try_count = 100;
  bool should_print_json = false;
};

}  // namespace tessera::bench
