#pragma once

#include <stdexcept>

namespace tessera {

// Stored data fails a checksum or a consistency check. Unlike an I/O error or an unknown format
// version, it can be repaired only by discarding the data.
struct CorruptionError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace tessera
