#pragma once

#include <cstdint>
#include <string_view>

namespace tessera {

// The result of hashtextextended: Bob Jenkins's lookup3 with PostgreSQL's initial state.
int64_t compute_postgres_hash(std::string_view text, int64_t seed);

}  // namespace tessera
