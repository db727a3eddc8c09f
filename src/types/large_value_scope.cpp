#include "types/large_value_scope.h"

#include "common/allocation_tracking.h"
#include "types/data_type.h"

namespace tessera {
namespace {

thread_local const absl::FunctionRef<void(size_t)>* current_callback = nullptr;

}  // namespace

LargeValueScope::LargeValueScope(absl::FunctionRef<void(size_t)> reserve_memory)
    : reserve_memory_(reserve_memory) {
  current_callback = &reserve_memory_;
}

LargeValueScope::~LargeValueScope() { current_callback = nullptr; }

void report_large_value(size_t byte_count) {
  if (current_callback != nullptr) (*current_callback)(byte_count);
  check_allocations();
}

}  // namespace tessera
