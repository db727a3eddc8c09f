#pragma once

#include <optional>

#include "coordinator/schema/catalog/descriptor_cache.h"

namespace tessera {

class RoleDirectory;

// A transaction that changes roles or routines announces a lock on this table, which is pg_authid.
inline constexpr uint32_t kRoleListOid = 1260;
// One that changes an owner or an access control list announces this one, pg_shdepend, directly
// before its commit.
inline constexpr uint32_t kPrivilegeListOid = 1214;

// What one event loop knows about the roles.
struct RoleCache {
  // The catalog entry that was decoded last, and the result.
  DescriptorPtr entry;
  std::shared_ptr<const RoleDirectory> roles;

  // A loop can miss the invalidation after a REVOKE, so it also polls the revision of the roles. A
  // change of privileges replaces it unless every loop has the announcement, which a poll treats
  // like a new revision. From `refresh_time` one session polls while the others continue, and from
  // `expiry_time` none continues without it.
  uint64_t verified_revision = 0;
  TimePoint refresh_time = TimePoint::min();
  TimePoint expiry_time = TimePoint::min();

  // While the catalog's shard is unavailable, any other shard can confirm the revision instead,
  // until `confirmation_expiry_time`. A change is either announced to this loop before it commits,
  // or increments the revocation count of kRoleListOid on every shard.
  uint64_t announcement_count = 0;
  // That count when the revision was read, unless an announced change could still commit then.
  std::optional<uint64_t> verified_announcement_count;
  uint32_t verified_revocation_count = 0;
  TimePoint confirmation_expiry_time = TimePoint::min();
};

}  // namespace tessera
