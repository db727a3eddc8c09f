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
#include "transaction/participant/locks/escrow_row.h"
#include "transaction/participant/locks/lock.h"
#include "transaction/participant/speculation/claim_set.h"

namespace tessera {

// A locked row, with the uncommitted writes of one holder.
struct RowEntry {
  static constexpr LockModes kWriteModes =
      get_mode_bit(kNoKeyUpdateLock) | get_mode_bit(kUpdateLock);

  struct Write {
    uint32_t command_id = 0;
    // The writer did not hold kUpdateLock yet. False if unknown, as after a spill or a move.
    bool precedes_update_lock = false;
    // Empty for a deletion.
    std::optional<std::string> value;
    // Set if `value` is an increment of a version after the writer's REPEATABLE READ snapshot: the
    // row of that snapshot plus the writer's increments. Only increments may replace such a write.
    std::unique_ptr<std::string> snapshot_value{};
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
    // A deletion that the snapshots of running statements can precede.
    kRecent,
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
  // Oldest first, at most one per statement.
  absl::InlinedVector<Write, 1> writes;
  // Null until the row is incremented, and after any other write ends. A write in `writes` includes
  // its transaction's earlier increments, and replaces them.
  std::unique_ptr<EscrowRow> escrow;
  // Null until one of those increments is speculative.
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
