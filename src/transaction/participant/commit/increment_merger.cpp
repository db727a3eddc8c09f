#include "transaction/participant/commit/increment_merger.h"

#include <algorithm>

#include "common/check.h"
#include "types/row_codec.h"

namespace tessera {

IncrementMerger::Backlogs::iterator IncrementMerger::open_backlog(const proto::RowWrite& write) {
  const auto found = backlogs_.find(KeyView(write.relation_id(), write.key()));
  if (found != backlogs_.end()) return found;
  return backlogs_
      .try_emplace({write.relation_id(), write.key()},
                   Backlog{.merged_row = decode_row(write.value())})
      .first;
}

void IncrementMerger::prepare_increment(const proto::RowWrite& write, TransactionId id,
                                        Timestamp timestamp) {
  auto& prepared = open_backlog(write)->second.prepared;
  TESSERA_CHECK(prepared.empty() || prepared.back().second < timestamp,
                "transaction {} prepared an increment out of order on shard {}", id, shard_id_);
  prepared.emplace_back(id, timestamp);
}

void IncrementMerger::commit_increment(const proto::RowWrite& write, TransactionId id,
                                       Timestamp timestamp) {
  const auto entry = open_backlog(write);
  Increment increment = decode_row(write.increment());
  set_assignment_order(increment, timestamp, id);
  encode_row(increment, entry->second.committed.emplace(timestamp, std::string())->second);
  merge_backlog(entry, id);
}

void IncrementMerger::abort_increment(const proto::RowWrite& write, TransactionId id) {
  merge_backlog(open_backlog(write), id);
}

void IncrementMerger::merge_backlog(Backlogs::iterator entry, TransactionId id) {
  const auto& [relation_id, key] = entry->first;
  auto& [merged_row, prepared, committed] = entry->second;
  // Outcomes arrive roughly in log order, so the search is short.
  const auto own = std::ranges::find_if(prepared, [id](const auto& it) { return it.first == id; });
  if (own != prepared.end()) prepared.erase(own);
  const Timestamp limit = prepared.empty() ? kMaxTimestamp : prepared.front().second;
  std::string version;
  IncrementSum sum;
  auto next = committed.begin();
  while (next != committed.end() && next->first < limit) {
    const Timestamp timestamp = next->first;
    for (; next != committed.end() && next->first == timestamp; ++next) {
      sum.add_to_row(merged_row, decode_row(next->second));
    }
    version.clear();
    encode_row(merged_row, version);
    store_.write_version({relation_id, shard_id_}, key, timestamp, version);
  }
  committed.erase(committed.begin(), next);
  if (prepared.empty()) backlogs_.erase(entry);
}

Row IncrementMerger::compute_committed_row(RelationId relation_id, std::string_view key,
                                           IncrementSum& sum) const {
  const auto found = backlogs_.find(KeyView(relation_id, key));
  TESSERA_CHECK(found != backlogs_.end(), "a row of shard {} has no prepared increment", shard_id_);
  Row row = found->second.merged_row;
  for (const auto& [timestamp, increment] : found->second.committed) {
    sum.add_to_row(row, decode_row(increment));
  }
  return row;
}

size_t IncrementMerger::count_unmerged_increments(RelationId relation_id,
                                                  std::string_view key) const {
  const auto found = backlogs_.find(KeyView(relation_id, key));
  return found == backlogs_.end() ? 0 : found->second.committed.size();
}

void IncrementMerger::save_state(proto::SavedShardState& state) const {
  for (const auto& [row_id, backlog] : backlogs_) {
    auto& saved = *state.add_increment_backlogs();
    saved.set_relation_id(row_id.first);
    saved.set_key(row_id.second);
    encode_row(backlog.merged_row, *saved.mutable_merged_row());
    for (const auto& [id, timestamp] : backlog.prepared) {
      auto& prepared = *saved.add_prepared();
      prepared.set_transaction_id(id);
      prepared.set_timestamp(timestamp);
    }
    for (const auto& [timestamp, increment] : backlog.committed) {
      auto& committed = *saved.add_committed();
      committed.set_timestamp(timestamp);
      committed.set_increment(increment);
    }
  }
}

void IncrementMerger::restore_state(const proto::SavedShardState& state) {
  backlogs_.clear();
  for (const auto& saved : state.increment_backlogs()) {
    Backlog& backlog = backlogs_[{saved.relation_id(), saved.key()}];
    backlog.merged_row = decode_row(saved.merged_row());
    for (const auto& prepared : saved.prepared()) {
      backlog.prepared.emplace_back(prepared.transaction_id(), prepared.timestamp());
    }
    for (const auto& committed : saved.committed()) {
      backlog.committed.emplace(committed.timestamp(), committed.increment());
    }
  }
}

}  // namespace tessera
