// The part of Execution that follows a committing transaction in a row lock.
//
// An UPDATE starts from the predecessor's provisional version, and its transaction then commits
// only after the predecessor. Its client must not notice that:
// 1. An answer that depends on a provisional value waits for the predecessor's outcome.
// 2. The transaction's later statements see all writes of the predecessor, on every shard.

#include <algorithm>

#include "transaction/participant/access/execution.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using State = ShardTransaction::State;

bool are_columns_equal(std::span<const uint32_t> columns, std::string_view left,
                       std::string_view right) {
  if (columns.empty()) return true;
  const Row left_row = decode_row(left);
  const Row right_row = decode_row(right);
  return left_row.size() == right_row.size() && std::ranges::all_of(columns, [&](uint32_t index) {
           return index >= left_row.size() || left_row[index] == right_row[index];
         });
}

}  // namespace

void Execution::accept_provisional_versions(const ProvisionalUpdate& update) {
  if (!request_.is_repeatable_read()) provisional_update_ = &update;
}

Task<> Execution::wait_for_preparations(const Target& target) {
  for (const auto& predecessor :
       target.primary->get_locks().find_active_transactions(request_.predecessor_ids())) {
    while (predecessor->state == State::kActive) {
      co_await wait_for_transaction(target, *predecessor);
    }
  }
}

Task<bool> Execution::take_snapshot_before_updates(const Target& target, RelationId relation_id,
                                                   std::span<const KeyRange> ranges) {
  if (provisional_update_ == nullptr || !provisional_update_->filters_by_key ||
      relation_id != request_.relation_id() || ranges.size() != 1 || !ranges[0].is_single_key) {
    co_return false;
  }
  const RowEntry& row = target.primary->get_locks().open_row(relation_id, ranges[0].start)->second;
  const ShardTransaction* writer = row.lock.find_holder(RowEntry::kWriteModes);
  if (row.escrow || row.lock.is_held_by(*target.transaction) ||
      (writer != nullptr && writer->is_undecided() && !row.is_overwritten_by(*writer))) {
    co_return false;
  }
  snapshot_ = environment_.generate_snapshot();
  const RowVersion version = co_await environment_.store.read_row(
      {relation_id, target.primary->get_shard_id()}, ranges[0].start, snapshot_);
  check_target(target);
  // Without a stored version, an undecided transaction has inserted the row.
  scans_outdated_versions_ = version.value.has_value();
  co_return scans_outdated_versions_;
}

Task<> Execution::wait_for_provisional_versions(const Target& target, const RowEntry& row) {
  while (!row.provisional_versions.empty()) {
    co_await wait_until_ended(target, {row.provisional_versions.back().writer->shared_from_this()});
  }
}

Task<RowVersion> Execution::read_provisional_version(const Target& target, RelationId relation_id,
                                                     std::string_view key, const RowEntry& row) {
  // The version can leave `row` during the read below, which can then miss it in the store.
  const auto& [writer, value] = row.provisional_versions.back();
  RowVersion provisional{.commit_timestamp = writer->timestamp, .value = value};
  auto& predecessors = target.transaction->predecessors;
  if (std::ranges::count(predecessors, writer, &ShardTransactionPointer::get) == 0) {
    predecessors.push_back(writer->shared_from_this());
  }
  has_provisional_reads_ = true;

  const RowVersion stored = co_await read_newest_version(target, relation_id, key);
  const auto has_same_output = [&](std::string_view other) {
    return are_columns_equal(provisional_update_->revealed_columns, *provisional.value, other);
  };
  // The answer to a request that commits follows the predecessor's outcome anyway.
  reveals_provisional_values_ |= request_.commits() || !stored.value ||
                                 !has_same_output(*stored.value) ||
                                 !std::ranges::all_of(row.provisional_versions, has_same_output,
                                                      &RowEntry::ProvisionalVersion::value);
  co_return provisional;
}

Task<> Execution::confirm_provisional_versions() {
  for (const Target& target : targets_) {
    if (target.transaction && !target.transaction->predecessors.empty()) {
      co_await wait_until_ended(target, target.transaction->predecessors);
    }
  }
}

Task<> Execution::prepare_answer(proto::ExecuteResponse& response) {
  if (reveals_provisional_values_) co_await confirm_provisional_versions();
  for (const Target& target : targets_) {
    for (const ShardTransactionPointer& predecessor : target.transaction->predecessors) {
      // The participants of a sequential commit have prepared before its COMMIT entry.
      if (!predecessor->has_voted || predecessor->state == State::kEnded) continue;
      response.add_predecessor_ids(predecessor->id);
      for (const TransactionId id : predecessor->preparing_ids) response.add_predecessor_ids(id);
    }
  }
}

}  // namespace tessera
