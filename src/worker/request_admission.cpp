#include "worker/request_admission.h"

#include <algorithm>

namespace tessera {
namespace {

RequestTarget find_target(ShardSet& shards, const proto::ExecuteRequest& request, int index) {
  const ShardId shard_id = request.shard_ids(index);
  const uint32_t prior_request_count = get_prior_request_count(request, index);
  auto primary = shards.find_primary(shard_id);
  if (!primary || primary->get_epoch() != request.epochs(index)) {
    if (shards.is_migrating(shard_id, request.transaction_id()))
      throw make_draining_error(shard_id);
    if (prior_request_count > 0 && !request.is_pipelined()) throw make_unavailable_error(shard_id);
    throw SqlError(SqlState::kNotPrimary, "shard {} has no primary of epoch {} here", shard_id,
                   request.epochs(index));
  }
  auto transaction = primary->get_locks().find_transaction(request.transaction_id());
  const uint32_t accepted_count = transaction ? transaction->requests.accepted_count : 0;
  if (request.is_pipelined() && prior_request_count > accepted_count) {
    throw SqlError(SqlState::kNotPrimary, "shard {} has refused an earlier request", shard_id);
  }
  if (prior_request_count != accepted_count || (transaction && !transaction->commit.is_active())) {
    throw make_unavailable_error(shard_id);
  }
  const TransactionMigration& migration = primary->get_migration();
  if ((migration.is_suspended() && (request.has_locking() || transaction)) ||
      migration.has_unadopted_member(request.locking().lock_group_id())) {
    throw make_draining_error(shard_id);
  }
  if (primary->is_draining() && request.has_locking() && !transaction &&
      !primary->admits_during_drain(request.transaction_id(),
                                    Duration(request.locking().transaction_age_nanoseconds()))) {
    throw make_draining_error(shard_id);
  }
  return {std::move(primary), std::move(transaction), static_cast<uint32_t>(index)};
}

// A predecessor can still prepare below the snapshot.
bool is_multi_shard_read(const proto::ExecuteRequest& request) {
  return request.shard_ids_size() > 1 && request.has_run_program() && !request.has_locking() &&
         request.snapshot() != 0 && request.predecessor_ids().empty();
}

// A shard without undecided transactions is stable at once if the checks of
// Execution::open_relation hold for all primaries of the loop.
AdmittedShards find_read_targets(ShardSet& shards, const proto::ExecuteRequest& request) {
  const std::shared_ptr<PrimaryTable> table = shards.get_primary_table();
  const Timestamp snapshot = request.snapshot();
  const bool are_all_readable =
      table->has_relation({request.relation_id(), request.relation_version()}, snapshot) &&
      std::ranges::all_of(request.joined_relations(),
                          [&](const auto& relation) {
                            return table->has_relation({relation.id(), relation.version()},
                                                       snapshot);
                          }) &&
      table->has_leases(snapshot);
  const std::span<const ShardId> shard_ids(request.shard_ids().data(), request.shard_ids_size());
  const std::span<const Epoch> epochs(request.epochs().data(), request.epochs_size());
  const std::vector<uint32_t>& undecided_counts = shards.get_environment().undecided_counts;
  AdmittedShards admitted{.table = table};
  admitted.targets.reserve(shard_ids.size());
  const bool defers_targets = are_all_readable && table->has_only_shards(shard_ids, epochs);
  for (size_t index = 0; index < shard_ids.size(); ++index) {
    const ShardId shard_id = shard_ids[index];
    const bool is_participant = get_prior_request_count(request, index) > 0;
    if (defers_targets && index > 0 && !is_participant && undecided_counts[shard_id] == 0) continue;
    const PrimaryTable::Entry* entry = table->find_entry(shard_id);
    if (entry == nullptr || entry->epoch != epochs[index] || is_participant) {
      admitted.targets.push_back(find_target(shards, request, static_cast<int>(index)));
    } else {
      // The table's reference count is in the CPU's cache, unlike the primary's.
      admitted.targets.push_back({.primary = {table, entry->primary.get()},
                                  .shard_index = static_cast<uint32_t>(index),
                                  .is_stable = are_all_readable && undecided_counts[shard_id] == 0,
                                  .has_only_stored_rows = !entry->has_spills,
                                  .is_load_counted = false});
    }
  }
  if (admitted.targets.size() == shard_ids.size()) admitted.table.reset();
  return admitted;
}

}  // namespace

AdmittedShards admit_request(ShardSet& shards, const proto::ExecuteRequest& request,
                             ConnectionId connection_id) {
  if (request.shard_ids().empty() || request.epochs_size() != request.shard_ids_size()) {
    throw SqlError(SqlState::kInternalError, "ExecuteRequest has {} shard_ids and {} epochs",
                   request.shard_ids_size(), request.epochs_size());
  }
  if (request.has_roll_back() && request.locking().savepoint_id() == 0) {
    throw SqlError(SqlState::kProtocolViolation, "a rollback names no savepoint");
  }
  if (is_multi_shard_read(request)) return find_read_targets(shards, request);
  RequestTargets targets;
  for (int index = 0; index < request.shard_ids_size(); ++index)
    targets.push_back(find_target(shards, request, index));
  // Monitoring reads the catalog all the time, which would make shard 0 look like the hottest one.
  const bool is_catalog_read = !request.has_locking() && request.relation_id() != 0 &&
                               request.relation_id() < kFirstUserRelationId;
  for (RequestTarget& target : targets) {
    if (!is_catalog_read) target.primary->load.count_request(request.has_locking());
    if (!request.has_locking()) continue;
    ShardTransactionPointer& transaction = target.transaction;
    if (!transaction) {
      transaction =
          target.primary->get_locks().add_transaction(request.transaction_id(), connection_id);
      transaction->start_time = shards.get_environment().loop.get_time();
    }
    ++transaction->requests.accepted_count;
    ++transaction->requests.running_count;
  }
  return {std::move(targets)};
}

}  // namespace tessera
