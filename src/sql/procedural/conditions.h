#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/sql_state.h"

namespace tessera::procedural {

inline constexpr SqlState kOthersCondition = SqlState::kSuccessfulCompletion;

// Returns the codes of the lowercase condition `name`, or none. RAISE uses the first of several.
std::vector<SqlState> find_condition_codes(std::string_view name);

// Returns nothing unless `code` consists of five digits and uppercase letters.
std::optional<SqlState> parse_sqlstate(std::string_view code);

// Returns whether a handler for `condition` catches an error with `sqlstate`. A code that ends in
// 000 matches its class, and OTHERS matches all errors but query_canceled and assert_failure.
bool matches_condition(SqlState condition, SqlState sqlstate);

}  // namespace tessera::procedural
