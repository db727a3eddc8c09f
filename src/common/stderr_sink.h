#pragma once

#include <spdlog/sinks/sink.h>

#include <memory>

namespace tessera {

// Returns a sink that writes to stderr, and never waits for the reader of a pipe or socket. What
// does not fit is queued for a thread, up to 4 MiB. Further records are dropped and counted.
std::shared_ptr<spdlog::sinks::sink> create_stderr_sink();

}  // namespace tessera
