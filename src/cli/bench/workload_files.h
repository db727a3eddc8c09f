#pragma once

#include <string_view>

namespace tessera::bench {

// Returns the text of workload/`file_name`, which the build embeds. The file must exist.
std::string_view get_workload_file(std::string_view file_name);
// The same for a file in cli/bench/tpcc/sql.
std::string_view get_tpcc_file(std::string_view file_name);

}  // namespace tessera::bench
