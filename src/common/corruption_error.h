#pragma once

#include <cerrno>
#include <stdexcept>
#include <string_view>
#include <system_error>

namespace tessera {

// Stored data fails a checksum or a consistency check, or the device reports EIO. A sector is then
// unreadable, or the page cache has bytes that the disk lacks. Unlike a full disk or an unknown
// format version, this can be repaired only by discarding the data.
struct CorruptionError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Whether `message` describes EIO. RocksDB keeps only the text of an error number.
inline bool is_device_error(std::string_view message) {
  return message.find(std::generic_category().message(EIO)) != std::string_view::npos;
}

}  // namespace tessera
