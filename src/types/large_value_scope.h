#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

namespace tessera {

inline constexpr size_t kMinLargeValueSize = size_t{1} << 20;

// While it exists, check_value_size on this thread passes each large size to `reserve_memory`,
// which can throw SqlError. Scopes cannot be nested, and must not span a suspension.
class LargeValueScope {
 public:
  explicit LargeValueScope(absl::FunctionRef<void(size_t)> reserve_memory);
  LargeValueScope(const LargeValueScope&) = delete;
  LargeValueScope& operator=(const LargeValueScope&) = delete;
  ~LargeValueScope();

 private:
  const absl::FunctionRef<void(size_t)> reserve_memory_;
};

}  // namespace tessera
