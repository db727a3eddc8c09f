#include "coordinator/commands/ddl/table_labels.h"

#include "catalog/row_expiry.h"
#include "coordinator/commands/ddl/alter_table.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/plan/speculative_update.h"

namespace tessera {

Task<> apply_label(SessionContext& session, const ast::LabelStatement& statement) {
  using enum ast::LabelStatement::Property;
  const ast::TableName& name = statement.object.name;
  if (statement.property == kEscrowColumn) {
    const ast::AlterStatement alteration{statement.object,
                                         {{.kind = ast::AlterAction::Kind::kSetColumnOptions,
                                           .name = statement.column_name,
                                           .options = {{.name = "escrow"}}}}};
    co_await alter_object(session, alteration);
    co_return;
  }
  if (statement.property == kSpeculativeTable) {
    const ast::AlterStatement alteration{
        statement.object,
        {{.kind = ast::AlterAction::Kind::kSetOptions,
          .options = {{.name = std::string(kSpeculationOptionName)}}}}};
    co_await alter_object(session, alteration);
    co_return;
  }
  const DescriptorPtr table = co_await lock_existing_table(session, name);
  if (statement.property == kExpiryColumn) {
    const ast::AlterStatement alteration{
        statement.object,
        {{.kind = ast::AlterAction::Kind::kSetOptions,
          .options = {{.name = std::string(kExpiryColumnOption), .value = statement.column_name},
                      {.name = std::string(kExpiryAgeOption), .value = statement.age}}}}};
    co_await alter_object(session, alteration);
    // No row may expire before this session has restored the foreign keys and triggers of its dump.
    const Row keys{Value::from_integer(kExpiryLockKey),
                   Value::from_integer(static_cast<int32_t>(table->oid))};
    AdvisoryLocks::LockId id{encode_advisory_key(table->database_oid, keys), /*is_shared=*/true};
    co_await session.advisory_locks.acquire_session_lock(std::move(id), /*waits=*/true);
    co_return;
  }
  if (statement.property == kReferenceTable) {
    if (!table->placement.is_reference) co_await mark_reference_table(session, name);
  } else if (!table->is_hash_distributed() ||
             table->find_column(statement.column_name) != table->placement.distribution_column) {
    co_await distribute_table(session, name, statement.column_name, /*colocated_table=*/nullptr,
                              /*is_concurrent=*/false);
  }
}

}  // namespace tessera
