#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>

#include "runtime/runtime.h"

namespace tessera {

class TlsContext;

struct ProcessRuntimeOptions {
  size_t loop_count = 1;
  // Loop threads are named "<thread_name>-<loop index>".
  std::string thread_name = "loop";
  // The root of the FileSystem, created if it does not exist. If it is empty, get_file_system must
  // not be called.
  std::string data_directory;
  // The maximum thread count of each BlockingPool. Threads start on demand.
  size_t log_thread_count = 4;
  size_t read_thread_count = 32;
  size_t background_thread_count = 4;
  // A busy loop polls this long before it sleeps, because waking an idle core delays every message
  // and costs its sender CPU time (journal/cpu-per-transaction.md).
  Duration busy_poll_duration{};
  // Whether SIGTERM and SIGINT call request_stop.
  bool should_handle_signals = true;
  // Called with the reason of terminate_on_corruption, on any thread, before the process exits.
  std::function<void(std::string_view)> corruption_handler;
  // If it is not null, connections between nodes use mutual TLS.
  std::shared_ptr<const TlsContext> tls_context;
};

// The Runtime of a real process: threads, TCP sockets and files. Construct the role, call
// run_loops, destroy the role, and destroy this object last. terminate_process logs its reason and
// exits with status 1 without running destructors.
class ProcessRuntime : public Runtime {
 public:
  // Whether a loop is computing in a long iteration, and none is blocked in one. Thread-safe.
  [[nodiscard]] virtual bool has_busy_loop() const = 0;
  // Runs each loop on its own thread until request_stop. Before it returns, the loops and pools
  // have stopped, queued work is dropped and spawned tasks are destroyed. Call it at most once.
  virtual void run_loops() = 0;
  // Thread-safe. It may precede run_loops.
  virtual void request_stop() = 0;
  // Runs `handler` on loop 0 after SIGTERM or SIGINT, and stops when its task has ended or a second
  // signal arrives. Call it before run_loops. The task must not throw.
  virtual void set_shutdown_handler(std::function<Task<>(ShutdownMode)> handler) = 0;
};

// Throws std::system_error if `options.data_directory` cannot be created.
std::unique_ptr<ProcessRuntime> create_process_runtime(const ProcessRuntimeOptions& options);

// The usual soft limit of 1,024 descriptors is far below a node's connection count.
void raise_descriptor_limit();

}  // namespace tessera
