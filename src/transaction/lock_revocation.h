#pragma once

#include <cstdint>

#include "common/ids.h"

// DDL that cannot wait for the readers of a table revokes their ACCESS SHARE locks on every shard:
// it increments the version of the table's revocation relation, which has no rows. A transaction's
// requests and its commit name the locks that exist only on its coordinator, and a shard refuses
// them from the time that it has the DDL's request (journal/table-locks.md).
namespace tessera {

// An ACCESS SHARE lock: the OID of a table, and above it the table's revocation count.
using LockToken = uint64_t;

constexpr LockToken make_lock_token(uint32_t table_oid, uint32_t revocation_count) {
  return uint64_t{revocation_count} << 32 | table_oid;
}
constexpr uint32_t get_token_table_oid(LockToken token) { return static_cast<uint32_t>(token); }
constexpr uint32_t get_token_revocation_count(LockToken token) { return token >> 32; }

// UniqueIdAllocator returns no such id.
constexpr RelationId make_revocation_relation_id(uint32_t table_oid) {
  return uint64_t{1} << 62 | table_oid;
}

}  // namespace tessera
