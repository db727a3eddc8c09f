#include "coordinator/events/deferrable_keys.h"

#include <algorithm>

#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/state/session_context.h"
#include "sql/binder/index_definition.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/index/global_index_requests.h"

namespace tessera {

bool DeferrableKeys::is_deferred(const IndexDescriptor& index) const {
  return session_.deferred_events.get_foreign_key_checks().is_deferred(index.oid, index.timing);
}

Task<> DeferrableKeys::enforce_keys(std::span<const DescriptorPtr> tables,
                                    std::string_view operations) {
  std::map<RelationId, std::string> operations_by_index;
  while (!operations.empty()) {
    const auto operation = GlobalEntryOperation::decode_operation(operations);
    operation.encode_operation(operations_by_index[operation.index_id]);
  }
  for (const DescriptorPtr& table : tables) {
    for (uint32_t position = 0; position < table->indexes.size(); ++position) {
      const IndexDescriptor& index = table->indexes[position];
      const auto written = operations_by_index.find(index.id);
      if (written == operations_by_index.end()) continue;
      if (!is_deferred(index)) {
        co_await verify_keys(table, position, written->second);
        continue;
      }
      PendingKeys& pending = pending_keys_[index.oid];
      pending.table = table;
      pending.operations += written->second;
      if (pending.operations.size() > kMaxPendingKeySize) {
        // If the write fails, the earlier statements' keys must remain.
        pending.spilled_operations.push_back(
            co_await write_block(session_.deferred_events.open_key_file(), pending.operations));
        pending.operations.clear();
      }
    }
  }
}

// If the transaction has rewritten a table, the copy has written all of its keys again.
Task<> DeferrableKeys::verify_pending_keys(bool includes_deferred) {
  if (pending_keys_.empty()) co_return;
  for (const auto& [index_oid, pending] : pending_keys_) {
    const DescriptorPtr table = co_await session_.catalog.find_object(pending.table->oid);
    if (!table) continue;
    const auto index = std::ranges::find(table->indexes, index_oid, &IndexDescriptor::oid);
    if (index != table->indexes.end() && (includes_deferred || !is_deferred(*index))) {
      Task<> verification = verify_keys(table, index - table->indexes.begin(), pending);
      co_await run_hiding_row_values(session_, std::move(verification));
    }
  }
}

Task<> DeferrableKeys::verify_table_keys(DescriptorPtr table) {
  for (uint32_t position = 0; position < table->indexes.size(); ++position) {
    const auto pending = pending_keys_.find(table->indexes[position].oid);
    if (pending == pending_keys_.end()) continue;
    Task<> verification = verify_keys(table, position, pending->second);
    co_await run_hiding_row_values(session_, std::move(verification));
  }
}

Task<> DeferrableKeys::verify_keys(DescriptorPtr table, uint32_t position,
                                   const PendingKeys& pending) {
  for (const SpilledBlock& block : pending.spilled_operations) {
    const std::string operations = co_await read_block(block);
    co_await verify_keys(table, position, operations);
  }
  co_await verify_keys(table, position, pending.operations);
}

Task<> DeferrableKeys::verify_keys(DescriptorPtr table, uint32_t position,
                                   std::string_view operations) {
  const BoundIndex index = bind_table_index(*table, position, session_.create_binding_context({}));
  SessionTransaction& transaction = session_.transaction;
  const auto start_check = [&](IsolationLevel level) {
    transaction.begin_statement(/*is_last_statement=*/false, level);
    return verify_unique_keys({table, index}, operations, transaction.get_format_context(),
                              transaction.get_distributed_transaction());
  };
  co_await start_check(IsolationLevel::kReadCommitted);
  if (transaction.get_isolation_level() != IsolationLevel::kSerializable ||
      !transaction.has_savepoint())
    co_return;
  // ROLLBACK TO releases the locks of the keys, so the check is repeated for the read set.
  try {
    co_await start_check(IsolationLevel::kSerializable);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kUniqueViolation) throw;
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent delete");
  }
}

}  // namespace tessera
