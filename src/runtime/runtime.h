#pragma once

#include <cstddef>
#include <string_view>

#include "runtime/event_loop.h"
#include "runtime/file_system.h"

namespace tessera {

enum class ShutdownMode : uint8_t {
  // After SIGTERM: the role first moves its work to other nodes, or finishes it.
  kGraceful,
  // After SIGINT.
  kFast,
};

// The environment of one node process. A role (Worker, Coordinator, Controller) is constructed on
// one thread before the loops run, when it may call any loop's methods, and is destroyed after
// they have stopped.
class Runtime {
 public:
  virtual ~Runtime() = default;
  [[nodiscard]] virtual size_t get_loop_count() const = 0;
  virtual EventLoop& get_loop(size_t loop_index) = 0;
  // Returns the loop that accepts connections and runs failure detection. It does no other work,
  // so a process whose loops are busy still responds on it.
  virtual EventLoop& get_monitor_loop() { return get_loop(0); }
  virtual FileSystem& get_file_system() = 0;
  // Ends the process because continuing is unsafe, for example after a failed sync. Thread-safe.
  // In the simulation it returns, and none of the node's further output leaves it.
  virtual void terminate_process(std::string_view reason) = 0;
  // Like terminate_process, for a CorruptionError: the next process must not use the same data.
  virtual void terminate_on_corruption(std::string_view reason) { terminate_process(reason); }
  // Like terminate_process, for a node that has lost its membership. A restart would undo that.
  virtual void terminate_without_restart(std::string_view reason) { terminate_process(reason); }
};

}  // namespace tessera
