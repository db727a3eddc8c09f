#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/shared_memory.h"

namespace tessera {

// Returns a stream whose bytes pass through `memory`, without a system call while the reader's loop
// is awake (journal/shared-memory.md). The detached `socket` only reports the close.
std::unique_ptr<Stream> create_shared_memory_stream(std::unique_ptr<Stream> socket,
                                                    std::unique_ptr<SharedMemory> memory);

}  // namespace tessera
