#pragma once

#include "cli/bench/workload.h"

// A workload like TPC-C, without its think times. Each transaction draws its own warehouse.
namespace tessera::bench {

struct TpccSize {
  int64_t warehouse_count = 0;
  int64_t item_count = 100'000;
  // Of each district, which also starts with that many orders.
  int64_t customer_count = 3000;
};

// Returns variables in which only the sizes are set.
Variables make_variables(const TpccSize& size);
// Returns the statements of a file in tpcc/sql.
std::vector<Statement> read_tpcc_statements(std::string_view file_name);
Workload create_tpcc_workload(const TpccSize& size);

}  // namespace tessera::bench
