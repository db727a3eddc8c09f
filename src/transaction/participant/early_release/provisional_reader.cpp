#include "transaction/participant/early_release/provisional_reader.h"

#include <algorithm>

#include "transaction/participant/early_release/provisional_versions.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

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

void ProvisionalReader::accept_provisional_versions(const ProvisionalUpdate& update) {
  if (!context_.is_repeatable_read()) provisional_update_ = &update;
  accepts_receipts_ = update.requires_receipts;
}

Task<> ProvisionalReader::wait_for_preparations(const RequestTarget& target) {
  for (const auto& predecessor :
       target.primary->get_locks().find_active_transactions(context_.request.predecessor_ids())) {
    while (predecessor->commit.is_active()) {
      co_await context_.wait_for_transaction(target, *predecessor);
    }
  }
}

Task<bool> ProvisionalReader::take_snapshot_before_updates(const RequestTarget& target,
                                                           RelationId relation_id,
                                                           std::span<const KeyRange> ranges) {
  if (provisional_update_ == nullptr || !provisional_update_->filters_by_key ||
      relation_id != context_.request.relation_id() || ranges.size() != 1 ||
      !ranges[0].is_single_key ||
      !target.primary->get_spills().list_spills(relation_id, ranges[0].start).empty()) {
    co_return false;
  }
  const RowEntry& row = target.primary->get_locks().open_row(relation_id, ranges[0].start)->second;
  const ShardTransaction* writer = row.lock.find_holder(RowEntry::kWriteModes);
  if (row.escrow || row.lock.is_held_by(*target.transaction) ||
      (writer != nullptr && writer->commit.is_undecided() && !is_overwritten_by(row, *writer))) {
    co_return false;
  }
  context_.take_snapshot();
  const RowVersion version = co_await context_.environment.store.read_row(
      {relation_id, target.primary->get_shard_id()}, ranges[0].start, context_.get_snapshot());
  context_.check_target(target);
  // Without a stored version, an undecided transaction has inserted the row.
  scans_outdated_versions_ = version.value.has_value();
  co_return scans_outdated_versions_;
}

Task<> ProvisionalReader::wait_for_provisional_versions(const RequestTarget& target,
                                                        const RowEntry& row) {
  while (!row.provisional_versions.empty()) {
    co_await context_.wait_until_ended(
        target, {row.provisional_versions.back().writer->shared_from_this()});
  }
}

Task<> ProvisionalReader::wait_for_visible_versions(const RequestTarget& target,
                                                    const RowEntry& row) {
  if (!requires_receipts()) co_return;
  requests_receipts_ = true;
  const EventLoop& loop = context_.environment.loop;
  const TimePoint deadline = loop.get_time() + kReceiptTimeout;
  while (loop.get_time() < deadline) {
    const auto version = std::ranges::find_if(row.provisional_versions, [](const auto& other) {
      return !other.writer->dependencies.is_visible();
    });
    if (version == row.provisional_versions.end()) co_return;
    const ShardTransactionPointer writer = version->writer->shared_from_this();
    co_await context_.wait_for_transaction(target, *writer, deadline);
  }
  co_await wait_for_provisional_versions(target, row);
}

Task<RowVersion> ProvisionalReader::read_provisional_version(const RequestTarget& target,
                                                             RelationId relation_id,
                                                             std::string_view key,
                                                             const RowEntry& row) {
  // The version can leave `row` during the read below, which can then miss it in the store.
  const auto& [writer, value] = row.provisional_versions.back();
  RowVersion provisional{.commit_timestamp = writer->commit.get_timestamp(), .value = value};
  target.transaction->dependencies.add_predecessor(*writer);
  has_provisional_reads_ = true;

  const RowVersion stored = co_await context_.read_newest_version(target, relation_id, key);
  const auto has_same_output = [&](std::string_view other) {
    return are_columns_equal(provisional_update_->revealed_columns, *provisional.value, other);
  };
  // The response to a request that commits follows the predecessor's outcome anyway.
  reveals_provisional_values_ |= context_.request.run_program().commits() || !stored.value ||
                                 !has_same_output(*stored.value) ||
                                 !std::ranges::all_of(row.provisional_versions, has_same_output,
                                                      &RowEntry::ProvisionalVersion::value);
  co_return provisional;
}

Task<> ProvisionalReader::confirm_provisional_versions() {
  for (const RequestTarget& target : context_.get_targets()) {
    if (target.transaction && !target.transaction->dependencies.is_empty()) {
      co_await context_.wait_until_ended(target,
                                         target.transaction->dependencies.get_predecessors());
    }
  }
}

Task<> ProvisionalReader::prepare_response(proto::ExecuteResponse& response) {
  if (reveals_provisional_values_) co_await confirm_provisional_versions();
  for (const RequestTarget& target : context_.get_targets()) {
    for (const TransactionId id : target.transaction->dependencies.list_preparing_ids()) {
      response.add_predecessor_ids(id);
    }
  }
}

}  // namespace tessera
