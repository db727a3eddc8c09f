#include "transaction/participant/early_release/provisional_versions.h"

namespace tessera {
namespace {

void make_write_provisional(RowEntry& row, ShardTransaction& writer) {
  row.provisional_versions.push_back({&writer, std::move(row.writes.back().value).value_or("")});
  row.writes.clear();
  row.lock.release_to_increments(writer, get_mode_bit(kKeyShareLock));
  row.lock.get_locker_state(writer) = {};
}

}  // namespace

bool is_overwritten_by(const RowEntry& row, const ShardTransaction& writer) {
  return (row.lock.get_modes(writer) & RowEntry::kWriteModes) == get_mode_bit(kNoKeyUpdateLock) &&
         !row.writes.empty() && row.writes.back().updates_prior_row() && !row.escrow;
}

void release_row_early(RowEntry& row) {
  ShardTransaction* writer = row.lock.find_holder(RowEntry::kWriteModes);
  if (writer != nullptr && writer->dependencies.can_release_early() &&
      is_overwritten_by(row, *writer)) {
    make_write_provisional(row, *writer);
  }
}

void release_rows_early(ShardTransaction& transaction) {
  transaction.dependencies.allow_early_release();
  for (const auto& row : transaction.locks.rows) {
    if (row->second.lock.has_waiters()) release_row_early(row->second);
  }
}

void mark_commit_visible(ShardTransaction& transaction, Timestamp commit_timestamp) {
  transaction.dependencies.set_visible_timestamp(commit_timestamp);
  transaction.progress.notify_all();
}

// Nobody reads the value: a restored transaction has no new successors.
void restore_provisional_version(RowEntry& row) {
  ShardTransaction* writer = row.lock.find_holder(RowEntry::kWriteModes);
  if (writer != nullptr) make_write_provisional(row, *writer);
}

}  // namespace tessera
