#pragma once

#include <utility>

#include "common/sql_error.h"

namespace tessera {

template <typename... Arguments>
[[noreturn]] void throw_at_position(int position, SqlState sqlstate,
                                    fmt::format_string<Arguments...> format,
                                    Arguments&&... arguments) {
  SqlError error(sqlstate, format, std::forward<Arguments>(arguments)...);
  error.position = position;
  throw error;
}

// Returns `operation()`. If it throws a SqlError without a position, the error gets `position`.
template <typename Operation>
decltype(auto) run_at_position(int position, const Operation& operation) {
  try {
    return operation();
  } catch (SqlError& error) {
    if (error.position == 0) error.position = position;
    throw;
  }
}

}  // namespace tessera
