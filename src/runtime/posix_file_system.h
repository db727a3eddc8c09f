#pragma once

#include <memory>
#include <string>

#include "runtime/file_system.h"

namespace tessera {

// Returns the FileSystem below `root_directory`, which is created durably if it does not exist.
std::unique_ptr<FileSystem> create_posix_file_system(const std::string& root_directory);

}  // namespace tessera
