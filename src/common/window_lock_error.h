#pragma once

#include <chrono>

#include "common/sql_error.h"

namespace tessera {

// NOWAIT and SKIP LOCKED wait this long for a row that a speculating transaction has locked.
inline constexpr std::chrono::seconds kMaxWindowWait{1};

// The error after kMaxWindowWait.
inline SqlError make_window_lock_error() {
  return {
      SqlState::kSerializationFailure,
      "could not serialize access: a transaction with speculative increments has locked the row"};
}

inline bool is_window_lock_error(const SqlError& error) {
  return error.message == make_window_lock_error().message;
}

}  // namespace tessera
