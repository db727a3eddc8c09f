#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "storage/version_header.h"
#include "transaction/participant/locks/escrow_row.h"
#include "transaction/participant/locks/lock.h"
#include "transaction/participant/speculation/claim_set.h"

namespace tessera {

// A locked row, with the uncommitted writes of one holder.
struct RowEntry {
  static constexpr LockModes kWriteModes =
      get_mode_bit(kNoKeyUpdateLock) | get_mode_bit(kUpdateLock);

  // `kind`, the two flags and `predecessor_key` are as in VersionHeader, and describe the
  // transaction's net effect up to this write.
  struct Write {
    // Returns the size without the row's key.
    [[nodiscard]] size_t count_bytes() const {
      return (value ? value->size() : 0) + (snapshot_value ? snapshot_value->size() : 0) +
             (predecessor_key ? predecessor_key->size() : 0);
    }
    // Whether `value` belongs to the row that had this key before the transaction.
    [[nodiscard]] bool updates_prior_row() const { return value && kind == VersionKind::kChange; }

    uint32_t command_id = 0;
    // As in the request. 0 for index entries and built-in tables.
    uint32_t definition_count = 0;
    VersionKind kind = VersionKind::kChange;
    bool has_update_lock = false;
    bool locks_prior_version = false;
    // Empty for a deletion.
    std::optional<std::string> value;
    // Set if `value` is an increment of a version after the writer's REPEATABLE READ snapshot: the
    // row of that snapshot plus the writer's increments. Only increments may replace such a write.
    std::unique_ptr<std::string> snapshot_value{};
    std::unique_ptr<std::string> predecessor_key{};
  };

  // The present key of the row that had this entry's key before the writer moved it. It is no part
  // of Write, because the row can move again while this key belongs to another row.
  struct Successor {
    uint32_t command_id = 0;
    // Empty if the row has since been deleted, or has returned.
    std::optional<std::string> key;
  };

  // A lock that an UPDATE took before it knew whether it changes a key. The same statement can
  // exchange it for another mode, unless the holder's modes differ from `granted_modes` by then.
  struct TentativeGrant {
    uint32_t command_id = 0;
    LockModes prior_modes = 0;
    LockModes granted_modes = 0;
  };

  // The last write of a committing transaction that has released the row early. The writer keeps
  // kKeyShareLock until it ends.
  struct ProvisionalVersion {
    ShardTransaction* writer;
    std::string value;
  };

  // What the writer has found under the key if it found no row.
  enum class Deletion : uint8_t {
    kNone,
    // No version, or a deletion of a row that the writer does not see.
    kBeforeSnapshot,
    // A deletion of a row that the writer's own snapshot has. The writer still sees that row.
    kAfterSnapshot,
  };

  // Whether `writes` belong to `transaction`. Others can hold kKeyShareLock meanwhile.
  [[nodiscard]] bool is_writer(const ShardTransaction& transaction) const {
    return (lock.get_modes(transaction) & kWriteModes) != 0;
  }
  // Whether a holder of `modes` can have written the row or, if that counts, incremented it.
  [[nodiscard]] bool is_changed_under(LockModes modes, bool includes_increments) const {
    return ((modes & kWriteModes) != 0 && !writes.empty()) ||
           ((modes & get_mode_bit(kEscrowLock)) != 0 && includes_increments && escrow);
  }
  // Returns the newest write of a statement of `transaction` before `command_id`, or null.
  [[nodiscard]] const Write* find_write_before(const ShardTransaction& transaction,
                                               uint32_t command_id) const {
    if (writes.empty() || !is_writer(transaction)) return nullptr;
    for (auto write = writes.rbegin(); write != writes.rend(); ++write) {
      if (write->command_id < command_id) return &*write;
    }
    return nullptr;
  }

  Lock lock;
  Deletion prior_deletion = Deletion::kNone;
  TentativeGrant tentative_grant;
  // Oldest first, at most one per statement. The exception is a first write with a
  // `definition_count`, which follows an element with the result of the earlier increments.
  absl::InlinedVector<Write, 1> writes;
  // Oldest first, at most one per savepoint. Empty if `writes` is.
  std::vector<Successor> successors;
  // Null until the row is incremented, and after any other write ends. A write in `writes` includes
  // its transaction's earlier increments, and replaces them.
  std::unique_ptr<EscrowRow> escrow;
  // Null until one of those increments has a claim.
  std::unique_ptr<ClaimSet> claims;
  // Oldest first. They precede `writes`.
  std::vector<ProvisionalVersion> provisional_versions;
};

using RowId = std::pair<RelationId, std::string>;
using RowIdView = std::pair<RelationId, std::string_view>;

struct RowIdOrder {
  using is_transparent = void;
  bool operator()(RowIdView left, RowIdView right) const { return left < right; }
};

// The lock table and the write buffer of a shard. It is ordered so that scans find the uncommitted
// rows of a key range, and node-based because waiters and transactions point into it.
using RowTable = std::map<RowId, RowEntry, RowIdOrder>;

}  // namespace tessera
