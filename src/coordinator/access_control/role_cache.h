#pragma once

#include "coordinator/catalog/descriptor_cache.h"

namespace tessera {

class RoleDirectory;

// What one event loop knows about the roles.
struct RoleCache {
  // The catalog entry that was decoded last, and the result.
  DescriptorPtr entry;
  std::shared_ptr<const RoleDirectory> roles;

  // A loop can miss the invalidation after a REVOKE, so it also polls the revision of the roles,
  // which every change of privileges replaces. From `refresh_time` one session does so while the
  // others continue, and from `expiry_time` none continues without it.
  uint64_t verified_revision = 0;
  TimePoint refresh_time = TimePoint::min();
  TimePoint expiry_time = TimePoint::min();
};

}  // namespace tessera
