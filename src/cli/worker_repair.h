#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "cli/controller_probe.h"

namespace tessera {

// Durably records that the worker's data is corrupt. Thread-safe; logs its own failure.
void mark_data_corrupt(const std::filesystem::path& data_directory, std::string_view reason);

// Exits if a leading controller answers that the data has been abandoned. Changes no file.
void exit_if_abandoned(const std::filesystem::path& data_directory, const std::string& worker_name,
                       const ControllerEndpoints& controllers);

// If the data is marked as corrupt, removes the saved maps whose reads fail. Call it before any
// other read of them.
void remove_unreadable_maps(const std::filesystem::path& data_directory);

// If the data is marked as corrupt, deletes it, so that the worker copies its shards from the other
// replicas. That is safe only while those serve every shard without this worker or are all running,
// so it first waits for that, however long it takes. Call it before the worker registers.
// Exits, and keeps the data, if that has been abandoned.
void discard_corrupt_data(const std::filesystem::path& data_directory,
                          const std::string& worker_name, const ControllerEndpoints& controllers);

}  // namespace tessera
