#pragma once

#include <cstddef>

namespace tessera {

// Like check_allocations, for code within the grammar, which must not throw. After it has returned
// false, the next check_allocations throws.
bool try_check_allocations(size_t expected_byte_count = 0) noexcept;

}  // namespace tessera
