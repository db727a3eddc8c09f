#pragma once

#include <string>

#include "common/sql_error.h"

namespace tessera {

// Returns the SQLSTATE that `action` throws, or "00000".
template <typename Action>
std::string capture_sqlstate(Action action) {
  try {
    action();
  } catch (const SqlError& error) {
    return format_sqlstate(error.sqlstate);
  }
  return "00000";
}

}  // namespace tessera
