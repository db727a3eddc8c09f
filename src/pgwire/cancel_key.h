#pragma once

#include <cstdint>

namespace tessera {

// The contents of BackendKeyData and CancelRequest.
struct CancelKey {
  int32_t process_id = 0;
  uint32_t secret = 0;
};

}  // namespace tessera
