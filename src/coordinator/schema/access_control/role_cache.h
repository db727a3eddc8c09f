#pragma once

#include <memory>

#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {

class RoleDirectory;

// The OID of pg_authid.
inline constexpr uint32_t kRoleListOid = 1260;

// What one event loop knows about the roles.
struct RoleCache {
  // The catalog entry that was decoded last, and the result.
  DescriptorPtr entry;
  std::shared_ptr<const RoleDirectory> roles;
};

}  // namespace tessera
