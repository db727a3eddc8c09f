#pragma once

#include <cstddef>

namespace tessera {

// Like check_allocations, for code within the grammar, which must not throw. After it has returned
// false, the next check_allocations throws.
bool try_check_allocations(size_t expected_byte_count = 0) noexcept;

// Makes the grammar's next run on this thread read `token` first, unless it is 0. Such a token
// selects another start symbol, for which libpg_query has no parameter.
void set_grammar_mode_token(int token) noexcept;

}  // namespace tessera
