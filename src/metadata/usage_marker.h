#pragma once

#include "runtime/file_system.h"

// From its first map until a clean stop, a worker has an empty file `in_use.TIME`, named after the
// creation time of its first map file. A copy of the files has another creation time. If it has the
// marker, the worker can have acknowledged entries after the copy was taken.
//
// The functions block and throw like FileSystem, and require MapFile::load_map to have run.
namespace tessera {

// True if the data directory is a copy of one that was in use, or whose process had crashed.
bool is_unclosed_copy(FileSystem& file_system);

// Replaces the marker of another directory, if there is one.
void create_usage_marker(FileSystem& file_system);
// Keeps the marker of another directory.
void remove_usage_marker(FileSystem& file_system);

}  // namespace tessera
