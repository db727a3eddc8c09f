#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/key_range.h"
#include "common/lock_mode.h"
#include "storage/mvcc_store.h"
#include "transaction/log_entries.pb.h"

// The stored form of a spill: one SpilledRow per locked row, in a relation of its own.
namespace tessera {

// The id of that relation. A shard never reuses one.
using SpillId = RelationId;

constexpr SpillId make_spill_id(Timestamp creation_timestamp) {
  return creation_timestamp | (SpillId{1} << 63);
}

// It preserves the order, and is prefix-free even for the keys of locks that are no rows.
std::string make_spill_key(RelationId relation_id, std::string_view key);

// The savepoint levels (UndoLog::Mark::level) that a transaction has rolled back.
class UndoneLevels {
 public:
  UndoneLevels() = default;
  explicit UndoneLevels(const proto::UndoneLevels& saved)
      : bounds_(saved.bounds().begin(), saved.bounds().end()) {}

  // `first_level` has not been undone, and `last_level` is the highest level so far.
  void add_levels(uint32_t first_level, uint32_t last_level);
  [[nodiscard]] bool is_empty() const { return bounds_.empty(); }
  [[nodiscard]] bool contains_level(uint32_t level) const;
  void save_levels(proto::UndoneLevels& saved) const {
    saved.mutable_bounds()->Assign(bounds_.begin(), bounds_.end());
  }

 private:
  // The start and the end of each interval, ascending.
  std::vector<uint32_t> bounds_;
};

proto::SpilledRow decode_spilled_row(std::string_view bytes);
void remove_undone_changes(proto::SpilledRow& row, const UndoneLevels& undone_levels);
LockModes get_lock_modes(const proto::SpilledRow& row);

}  // namespace tessera
