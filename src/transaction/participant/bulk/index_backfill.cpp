#include "transaction/participant/bulk/index_backfill.h"

#include "transaction/participant/access/row_history.h"
#include "transaction/participant/bulk/load_access.h"

namespace tessera {
namespace {

// Longer keys are left to RowWriter, which enforces the size limits.
constexpr size_t kMaxUnlockedKeySize = size_t{64} << 10;

// A deletion is in the lock table or in a spill until the store has it.
bool can_be_deleted(const RequestTarget& target, RowIdView entry_id, Timestamp snapshot) {
  ShardParticipant& primary = *target.primary;
  return primary.get_locks().get_rows().contains(entry_id) ||
         !primary.get_spills().list_spills(entry_id.first, entry_id.second).empty() ||
         can_have_history(target, {.row_id = entry_id, .start_timestamp = snapshot});
}

}  // namespace

// Nothing suspends between the tests and the append. So any other deletion of an entry follows the
// LOAD entry in the log, with a higher timestamp.
Task<std::vector<size_t>> IndexBackfill::write_entries(TableShard index, const RowBuffer& entries) {
  const RequestTarget& target = context_.get_target(index.shard_id);
  if (pending_byte_count_ > kMaxPendingLoadSize) co_await wait_until_applied();
  co_await wait_for_write_backlog(context_);
  context_.check_target(target);
  RequestContext::check_disk_space(target, index.relation_id);
  proto::ShardEntry log_entry;
  log_entry.set_kind(proto::ShardEntry::LOAD);
  log_entry.set_timestamp(context_.environment.clock.generate_timestamp());
  proto::LoadedRows& loaded = *log_entry.add_loaded_rows();
  loaded.set_relation_id(index.relation_id);
  std::vector<size_t> omitted_positions;
  for (size_t position = 0; position < entries.get_row_count(); ++position) {
    const std::string_view key = entries.get_key(position);
    const std::string_view value = entries.get_value(position);
    if (key.size() > kMaxUnlockedKeySize ||
        can_be_deleted(target, {index.relation_id, key}, context_.get_snapshot())) {
      omitted_positions.push_back(position);
    } else {
      append_loaded_row(key, value, *loaded.mutable_rows());
    }
  }
  pending_byte_count_ += loaded.rows().size();
  pending_entries_.emplace_back(&target, target.primary->append_bulk_entry(log_entry));
  co_return omitted_positions;
}

Task<> IndexBackfill::wait_until_applied() {
  for (const auto& [target, log_index] : pending_entries_) {
    co_await target->primary->wait_until_applied(log_index);
    context_.check_target(*target);
  }
  pending_entries_.clear();
  pending_byte_count_ = 0;
}

}  // namespace tessera
