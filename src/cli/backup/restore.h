#pragma once

#include <filesystem>

// Both functions throw std::runtime_error.
namespace tessera::backup {

// Checks that the backup in `path` is complete, and the checksum of each of its files.
void verify_backup(const std::filesystem::path& path, size_t thread_count);

// Loads the verified backup in `path` into the cluster that the PG* variables name, which must have
// no roles or relations of its own.
void restore_backup(const std::filesystem::path& path, size_t thread_count);

}  // namespace tessera::backup
