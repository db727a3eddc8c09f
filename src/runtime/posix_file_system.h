#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "runtime/file_system.h"

namespace tessera {

// Unless `path` exists, creates it with mode 0700, together with its missing ancestors, and syncs
// the parent of each new directory.
void create_private_directory(const std::filesystem::path& path);

// Returns the FileSystem below `root_directory`, which is created durably if it does not exist.
std::unique_ptr<FileSystem> create_posix_file_system(const std::string& root_directory);

}  // namespace tessera
