#pragma once

#include <utility>

#include "types/value_io.h"

namespace tessera {

// Resets extra_float_digits while the keys and the predicate of an index are evaluated. The cast of
// a float to text is immutable although it reads that setting, and a writer has to compute the same
// key for an old entry as the session that has inserted it.
class IndexKeyScope {
 public:
  explicit IndexKeyScope(FormatContext& context)
      : context_(context), saved_digits_(std::exchange(context.extra_float_digits, 1)) {}
  IndexKeyScope(const IndexKeyScope&) = delete;
  IndexKeyScope& operator=(const IndexKeyScope&) = delete;
  ~IndexKeyScope() { context_.extra_float_digits = saved_digits_; }

 private:
  FormatContext& context_;
  const int saved_digits_;
};

}  // namespace tessera
