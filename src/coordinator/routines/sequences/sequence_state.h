#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>

#include "catalog/relation_descriptor.h"
#include "coordinator/routines/sequences/reservation_sizer.h"
#include "runtime/wait_queue.h"

namespace tessera {

// The first argument of a sequence function.
struct SequenceArgument {
  // The name as text. If it is absent, `oid` is the sequence, whose schema needs no privilege.
  std::optional<std::string_view> name;
  uint32_t oid = 0;
  // False for the default of an identity column.
  bool needs_privilege = true;
};

// The values of one sequence that an event loop has reserved for its sessions. An index counts
// increments from `base`.
struct SequenceRange {
  [[nodiscard]] bool is_empty() const { return next_index == end_index; }
  [[nodiscard]] bool has_returned_values() const { return next_index < returned_end_index; }

  int64_t base = 0;
  int64_t next_index = 0;
  int64_t end_index = 0;
  // An aborted run has returned the values from `next_index` to this one. Each is valid only while
  // no other loop has reserved a later value.
  int64_t returned_end_index = 0;
  // The number of setval calls before the reservation.
  int64_t reset_count = 0;
  // Not below the reservation's commit. A transaction that takes a value commits at or above it.
  Timestamp reservation_timestamp = 0;
  // The cache entry of the sequence that preceded the last read of `reset_count`. Each setval
  // invalidates that entry.
  std::shared_ptr<const RelationDescriptor> verified_entry;
  ReservationSizer sizer;
  // The sessions that wait for `released`.
  int64_t waiter_count = 0;
  // One session at a time waits for a shard, so that each session's values are in order.
  bool is_busy = false;
  WaitQueue released;
};

// By sequence id.
using SequenceRanges = std::map<RelationId, std::shared_ptr<SequenceRange>>;

// What currval and lastval return in one session.
struct SessionSequenceValues {
  // By OID.
  std::map<uint32_t, int64_t> current_values;
  // The sequence of the last nextval.
  uint32_t last_oid = 0;
  uint64_t nextval_count = 0;
  // Those calls that have preceded the validation of the cache.
  uint64_t unvalidated_count = 0;
  // The next commit calls start_retired_state_removal.
  bool has_retired_state = false;
  // The sequence ids that the transaction `defining_transaction_id` has allocated, and whether each
  // can have a state row.
  std::map<RelationId, bool> new_ids;
  TransactionId defining_transaction_id = 0;

  // What the argument of a nextval has resolved to, and the catalog's state then.
  struct ResolvedName {
    // Empty for a call with an OID.
    std::string text;
    std::array<uint64_t, 3> catalog_stamp{};
    std::shared_ptr<const RelationDescriptor> sequence;
    std::shared_ptr<SequenceRange> range;
    bool has_privilege = false;
  };
  // One for each recent argument, oldest first. The calls for one row can use several sequences.
  std::vector<ResolvedName> resolved_names;

  // Consecutive values that the session has taken.
  struct TakenValues {
    std::shared_ptr<SequenceRange> range;
    int64_t reset_count = 0;
    int64_t first_index = 0;
    int64_t end_index = 0;
  };
  // The state at mark_sequence_values, and the last values of each range since then.
  std::map<uint32_t, int64_t> marked_values;
  uint32_t marked_oid = 0;
  std::vector<TakenValues> taken_values;
};

}  // namespace tessera
