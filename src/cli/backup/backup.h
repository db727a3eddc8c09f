#pragma once

#include <filesystem>

namespace tessera::backup {

// Writes the roles, and one snapshot of each database, of the cluster that the PG* variables name
// to the new or empty directory `path`. Throws std::runtime_error.
void create_backup(const std::filesystem::path& path, size_t thread_count);

}  // namespace tessera::backup
