#pragma once

#include "sql/plan/shard_access.h"

namespace tessera {

// The program of a load whose inputs are row blocks (row_block.h). It writes their rows as they
// are. No plan fragment has this encoding.
inline constexpr std::string_view kBlockLoadProgram = "\xff row blocks";

// The arguments must outlive the result.
std::unique_ptr<ProgramExecution> start_block_load(std::span<const std::string_view> inputs,
                                                   ShardAccess& access);

}  // namespace tessera
