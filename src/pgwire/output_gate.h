#pragma once

#include "runtime/task.h"

namespace tessera {

// Withholds a connection's output while that depends on something that no client may know yet.
class OutputGate {
 public:
  virtual ~OutputGate() = default;

  [[nodiscard]] virtual bool is_open() const = 0;
  // Throws the SqlError that replaces the withheld output.
  virtual Task<> wait_until_open() = 0;
  // The withheld output has been discarded, so the gate opens.
  virtual void record_discarded_output() = 0;
};

}  // namespace tessera
