#pragma once

#include <string_view>

#include "common/sql_error.h"

namespace tessera {

// Ends the message of a call whose peer has been silent for kRpcReceiveTimeout.
inline constexpr std::string_view kReceiveTimeoutReason = "nothing received within the timeout";

inline bool is_receive_timeout(const SqlError& error) {
  return error.sqlstate == SqlState::kConnectionFailure &&
         error.message.ends_with(kReceiveTimeoutReason);
}

}  // namespace tessera
