#include "coordinator/commands/ddl/truncate.h"

#include "catalog/partition_tables.h"
#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/partitions/partition_ddl.h"
#include "coordinator/events/triggers/after_triggers.h"
#include "coordinator/routines/sequences/sequence_functions.h"
#include "coordinator/routines/sequences/uncommitted_states.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/definition_locks.h"
#include "sql/binder/trigger_binder.h"

namespace tessera {
namespace {

// `timing` is kBeforeTrigger or 0.
Task<> run_truncate_triggers(SessionContext& session, std::span<const DescriptorPtr> tables,
                             TriggerType timing) {
  for (const DescriptorPtr& table : tables) {
    if (table->triggers.empty()) continue;
    TriggerEvents events;
    co_await run_binding(session, [&](const BindingContext& context) {
      events.triggers = bind_triggers(context, table, kTruncateEvent);
    });
    if (!events.triggers) continue;
    SessionServices& services = session;
    for (const BoundTrigger& trigger : events.triggers->triggers)
      events.functions.push_back(co_await services.load_trigger(*table, *trigger.descriptor));
    co_await run_statement_triggers(session, events, timing, kTruncateEvent);
  }
}

Task<> restart_owned_sequences(SessionContext& session, const RelationDescriptor& table) {
  const std::vector<DescriptorPtr> sequences = co_await lock_owned_sequences(session, table);
  if (!sequences.empty()) (co_await session.access.load_rights()).require_ownership(table);
  // A new id has no state yet, and a rollback returns to the old one.
  for (const DescriptorPtr& locked_sequence : sequences) {
    const DescriptorPtr sequence = co_await exclude_table_readers(session, locked_sequence);
    co_await retire_sequence_state(session, *sequence);
    RelationDescriptor restarted = *sequence;
    assign_relation_id(session, restarted);
    record_new_sequence_id(session, restarted.id);
    co_await session.catalog.replace_entry(*sequence, std::move(restarted));
  }
}

}  // namespace

Task<> truncate_tables(SessionContext& session, const ast::TruncateStatement& statement) {
  session.transaction.check_writable("TRUNCATE TABLE");
  std::vector<DescriptorPtr> tables;
  for (const ast::TableName& name : statement.tables) {
    tables.push_back(co_await lock_existing_table(session, name));
    reject_materialized_view(*tables.back(), "TRUNCATE");
    if (name.is_only && tables.back()->is_partitioned())
      throw SqlError(SqlState::kWrongObjectType, "cannot truncate only a partitioned table");
  }
  co_await add_truncated_tables(session, tables, statement.is_cascading);
  for (const DescriptorPtr& table : tables)
    co_await session.access.require_privilege(table, kTruncatePrivilege);
  co_await run_truncate_triggers(session, tables, kBeforeTrigger);
  for (DescriptorPtr& table : tables) {
    // An earlier table can have had the same root.
    if (table->partitioning) table = co_await session.catalog.lock_entry(get_oid_key(*table));
    if (statement.is_cascading) table = co_await exclude_table_readers(session, table);
    if (table->is_partition()) {
      co_await truncate_partition(session, table);
    } else {
      co_await replace_with_empty_table(session, table);
    }
    if (!statement.restarts_identity) continue;
    co_await restart_owned_sequences(session, *table);
    if (!table->is_partitioned()) continue;
    const PartitionProjector projector(*table);
    for (const Partition* partition : table->partitioning.list_subtree(table->oid)) {
      if (partition->oid != table->oid)
        co_await restart_owned_sequences(session, projector.project_partition(partition->oid));
    }
  }
  co_await run_truncate_triggers(session, tables, /*timing=*/0);
}

}  // namespace tessera
