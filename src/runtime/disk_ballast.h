#pragma once

#include <cstdint>
#include <string>

// An unnamed file that holds disk space which other programs cannot take. Writes that get ENOSPC
// release it, so that the process can still commit deletions and compact its files. Thread-safe.
namespace tessera {

// Without this call, or if the file system lacks O_TMPFILE or fallocate, the size stays 0.
void open_disk_ballast(const std::string& directory);
// Blocks. It does nothing if the size is close to `byte_count`, or if the space is not available.
void resize_disk_ballast(uint64_t byte_count);
// Frees 1 MiB. Returns false if the size is 0.
bool try_release_disk_ballast();
uint64_t get_disk_ballast_size();

}  // namespace tessera
