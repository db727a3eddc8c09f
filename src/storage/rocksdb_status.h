#pragma once

#include <fmt/core.h>
#include <rocksdb/status.h>

#include <stdexcept>
#include <string>
#include <string_view>

#include "common/corruption_error.h"

namespace tessera {

// Throws CorruptionError or std::runtime_error unless `status` is a success.
inline void check_status(const rocksdb::Status& status, std::string_view operation) {
  if (status.ok()) return;
  const std::string message = fmt::format("could not {}: {}", operation, status.ToString());
  if (status.IsCorruption() || is_device_error(message)) throw CorruptionError(message);
  throw std::runtime_error(message);
}

}  // namespace tessera
