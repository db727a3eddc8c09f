#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "runtime/runtime.h"

namespace tessera {

// An append-only file without a name, which disappears with this object or its process. Only one
// operation may be in progress at a time. They throw 53100 or 58030.
class SpillFile {
 public:
  virtual ~SpillFile() = default;
  // Returns the offset of `data`.
  virtual Task<uint64_t> append_data(std::string data) = 0;
  virtual Task<std::string> read_data(uint64_t offset, size_t byte_count) = 0;
};

// Takes the rows and the work that do not fit on one event loop, which never waits for either.
class SpillStorage {
 public:
  virtual ~SpillStorage() = default;
  // Uses the disk only when the file is written.
  virtual std::shared_ptr<SpillFile> create_file() = 0;
  // The loop that runs each ComputationStep. If it is null, steps are plain calls.
  [[nodiscard]] virtual EventLoop* get_loop() const { return nullptr; }
};

// Call it while the role is constructed. Removes the files that a crash has left.
std::unique_ptr<SpillStorage> create_spill_storage(Runtime& runtime, size_t loop_index);

}  // namespace tessera
