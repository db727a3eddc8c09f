#pragma once

#include <filesystem>
#include <memory>

#include "replication/restart_proof.h"

namespace tessera {

// Maps the record of the worker in `data_directory` from a file in /dev/shm, which the result's
// destruction removes unless it still has the record of an earlier process. If the mapping fails,
// logs a warning and returns a record in private memory.
std::shared_ptr<RestartRecord> map_restart_record(const std::filesystem::path& data_directory);

}  // namespace tessera
