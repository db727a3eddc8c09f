#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <ranges>
#include <vector>

#include "transaction/participant/locks/row_entry.h"

namespace tessera {

// The locks that a transaction holds on one shard, in order of acquisition.
struct LockSet {
  // A relation lock that the last request has asked for tentatively. It is only compared.
  struct TentativeLock {
    const Lock* lock = nullptr;
    LockModes modes = 0;
  };

  struct RelationLock {
    RelationId relation_id = 0;
    const Lock* lock = nullptr;
    // Set by DDL, under an exclusive lock.
    std::optional<uint64_t> new_version;
  };

  using RelationLocks = absl::InlinedVector<RelationLock, 1>;

  [[nodiscard]] RelationLock* find_relation_lock(RelationId relation_id) {
    // A transaction with very many relations has created them, and uses the newest.
    for (RelationLock& lock : std::views::reverse(relations)) {
      if (lock.relation_id == relation_id) return &lock;
    }
    return nullptr;
  }

  std::vector<RowTable::iterator> rows;
  RelationLocks relations;
  TentativeLock tentative_lock;
  // Held until the transaction ends. The first request that waits for that creates it.
  std::unique_ptr<Lock> transaction_lock;
  // If not 0, its advisory locks do not conflict with those of transactions that have the same
  // value.
  uint64_t group_id = 0;
  // Its only row is a session-level advisory lock. After a migration, the watch sets this again.
  bool is_session_lock = false;
  // LOCK TABLE has given it a mode that excludes others.
  bool has_explicit_lock = false;
  // A row has had a RowEntry::TentativeGrant.
  bool has_tentative_rows = false;
  // See ShardAccess::mark_locks_internal.
  bool is_internal = false;
};

}  // namespace tessera
