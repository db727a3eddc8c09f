#include "coordinator/events/deferrable_keys.h"

#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/state/session_context.h"
#include "sql/binder/index_definition.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/spill/spill_storage.h"

namespace tessera {

Task<> UniqueKeyVerifier::keep_duplicate_keys(DeferrableKeyWrites& keys) {
  std::vector<GlobalEntryOperation> duplicates;
  co_await run_operations(keys, &duplicates);
  keys.operations.clear();
  keys.spilled_operations.clear();
  for (const GlobalEntryOperation& operation : duplicates) {
    ++remaining_counts_[{operation.index_id, operation.key}];
    operation.encode_operation(keys.operations);
  }
}

Task<> UniqueKeyVerifier::verify_keys(const DeferrableKeyWrites& keys) {
  DeferrableKeyWrites last_writes{keys.table, keys.position, {}, keys.spilled_operations};
  if (remaining_counts_.empty()) last_writes.operations = keys.operations;
  for (std::string_view input = keys.operations; !input.empty() && !remaining_counts_.empty();) {
    const auto operation = GlobalEntryOperation::decode_operation(input);
    const auto entry = remaining_counts_.find({operation.index_id, operation.key});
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
  const BoundIndex index =
      bind_table_index(*keys.table, keys.position, session_.create_binding_context({}));
  SessionTransaction& transaction = session_.transaction;
  const auto start_check = [&](IsolationLevel level, std::vector<GlobalEntryOperation>* results) {
    transaction.begin_statement(/*is_last_statement=*/false, level);
    return verify_unique_keys({keys.table, index}, operations, transaction.get_format_context(),
                              transaction.get_distributed_transaction(), results);
  };
  std::vector<GlobalEntryOperation> newest_duplicates;
  co_await start_check(IsolationLevel::kReadCommitted,
                       duplicates != nullptr ? &newest_duplicates : nullptr);
  if (transaction.get_isolation_level() == IsolationLevel::kSerializable &&
      transaction.has_savepoint()) {
    // ROLLBACK TO releases the locks of the keys, so the check is repeated for the read set.
    std::vector<GlobalEntryOperation> snapshot_duplicates;
    co_await start_check(IsolationLevel::kSerializable, &snapshot_duplicates);
    if (snapshot_duplicates.size() > newest_duplicates.size()) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access due to concurrent delete");
    }
  }
  if (duplicates != nullptr) std::ranges::move(newest_duplicates, std::back_inserter(*duplicates));
}

}  // namespace tessera
