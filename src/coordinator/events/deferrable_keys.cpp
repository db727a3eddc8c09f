#include "coordinator/events/deferrable_keys.h"

#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/state/session_context.h"
#include "sql/binder/index_definition.h"
#include "sql/executor/index/exclusion_entries.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/spill/spill_storage.h"

namespace tessera {
namespace {

GlobalEntriesNode bind_entries(SessionContext& session, const DescriptorPtr& table,
                               uint32_t position) {
  return {table, bind_table_index(*table, position, session.create_binding_context({}))};
}

Task<> run_check(SessionContext& session, const GlobalEntriesNode& node,
                 std::string_view operations, IsolationLevel level,
                 std::vector<GlobalEntryOperation>* conflicts) {
  SessionTransaction& transaction = session.transaction;
  transaction.begin_statement(/*is_last_statement=*/false, level);
  return check_locked_keys(node, operations, transaction.get_format_context(),
                           transaction.get_distributed_transaction(), conflicts);
}

// Equal for the operations that read the same entries. The key of an operation lacks its range.
std::pair<RelationId, std::string> identify_check(const IndexDescriptor& index,
                                                  const GlobalEntryOperation& operation) {
  std::string key = operation.key;
  if (const std::optional<size_t> position = index.find_overlap_key())
    append_range_key(operation.values.at(*position), key);
  return {operation.index_id, std::move(key)};
}

std::vector<size_t> list_sorted_ordinals(std::span<const GlobalEntryOperation> operations) {
  std::vector<size_t> ordinals;
  for (const GlobalEntryOperation& operation : operations) ordinals.push_back(operation.ordinal);
  std::ranges::sort(ordinals);
  return ordinals;
}

}  // namespace

Task<> UniqueKeyVerifier::keep_duplicate_keys(DeferrableKeyWrites& keys) {
  std::vector<GlobalEntryOperation> duplicates;
  co_await run_operations(keys, &duplicates);
  keys.operations.clear();
  keys.spilled_operations.clear();
  for (const GlobalEntryOperation& operation : duplicates) {
    ++remaining_counts_[identify_check(keys.get_index(), operation)];
    operation.encode_operation(keys.operations);
  }
}

Task<> UniqueKeyVerifier::verify_keys(const DeferrableKeyWrites& keys) {
  DeferrableKeyWrites last_writes{keys.table, keys.position, {}, keys.spilled_operations};
  if (remaining_counts_.empty()) last_writes.operations = keys.operations;
  for (std::string_view input = keys.operations; !input.empty() && !remaining_counts_.empty();) {
    const auto operation = GlobalEntryOperation::decode_operation(input);
    const auto entry = remaining_counts_.find(identify_check(keys.get_index(), operation));
    if (entry != remaining_counts_.end() && entry->second > 1) {
      --entry->second;
    } else {
      operation.encode_operation(last_writes.operations);
    }
  }
  co_await run_hiding_row_values(session_, run_operations(last_writes, /*duplicates=*/nullptr));
}

Task<> UniqueKeyVerifier::run_operations(const DeferrableKeyWrites& keys,
                                         std::vector<GlobalEntryOperation>* duplicates) {
  for (const SpilledBlock& block : keys.spilled_operations) {
    const std::string operations = co_await read_block(block);
    co_await run_block(keys, operations, duplicates);
  }
  if (!keys.operations.empty()) co_await run_block(keys, keys.operations, duplicates);
}

Task<> UniqueKeyVerifier::run_block(const DeferrableKeyWrites& keys, std::string_view operations,
                                    std::vector<GlobalEntryOperation>* duplicates) {
  const GlobalEntriesNode node = bind_entries(session_, keys.table, keys.position);
  const SessionTransaction& transaction = session_.transaction;
  std::vector<GlobalEntryOperation> newest_duplicates;
  co_await run_check(session_, node, operations, IsolationLevel::kReadCommitted,
                     duplicates != nullptr ? &newest_duplicates : nullptr);
  if (transaction.get_isolation_level() == IsolationLevel::kSerializable &&
      transaction.has_savepoint()) {
    // ROLLBACK TO releases the locks of the keys, so the check is repeated for the read set.
    std::vector<GlobalEntryOperation> snapshot_duplicates;
    co_await run_check(session_, node, operations, IsolationLevel::kSerializable,
                       &snapshot_duplicates);
    if (snapshot_duplicates.size() > newest_duplicates.size()) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access due to concurrent delete");
    }
  }
  if (duplicates != nullptr) std::ranges::move(newest_duplicates, std::back_inserter(*duplicates));
}

Task<std::vector<size_t>> find_exclusion_conflicts(SessionContext& session, DescriptorPtr table,
                                                   uint32_t position, std::string operations) {
  const NestedStatementScope scope(session, StatementCaller::kPlan);
  const GlobalEntriesNode node = bind_entries(session, table, position);
  std::vector<GlobalEntryOperation> conflicts;
  co_await run_check(session, node, operations, IsolationLevel::kReadCommitted, &conflicts);
  const std::vector<size_t> ordinals = list_sorted_ordinals(conflicts);
  const IsolationLevel level = session.transaction.get_isolation_level();
  if (level == IsolationLevel::kReadCommitted || ordinals.empty()) co_return ordinals;
  // As for a unique key, the snapshot must have the conflict too.
  conflicts.clear();
  co_await run_check(session, node, operations, level, &conflicts);
  if (!std::ranges::includes(list_sorted_ordinals(conflicts), ordinals)) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent update");
  }
  co_return ordinals;
}

}  // namespace tessera
