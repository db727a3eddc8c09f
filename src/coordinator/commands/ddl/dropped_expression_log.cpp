#include "coordinator/commands/ddl/dropped_expression_log.h"

#include <algorithm>
#include <memory>

#include "coordinator/commands/ddl/rewrite_log.h"
#include "coordinator/schema/catalog/catalog_plans.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

constexpr RelationId kDroppedExpressionLogId = 48;

// Runs `text` for one column of `table` on each of its record shards, and returns whether any
// execution has returned a row.
Task<bool> run_on_record_shards(SessionContext& session, std::string_view text,
                                const RelationDescriptor& table, uint32_t column_index) {
  RelationDescriptor log =
      make_catalog_table(kDroppedExpressionLogId, "expressions", 2,
                         {{"table_oid", TypeId::kInt8}, {"column_index", TypeId::kInt8}});
  const Row key{Value::from_integer(table.oid), Value::from_integer(column_index)};
  bool has_row = false;
  for (const ShardId shard_id : list_record_shards(session.loop, table)) {
    // It has the record only together with the later definition.
    if (shard_id == 0) continue;
    log.placement.shard_id = shard_id;
    const auto plan = plan_internal_statement(text, {log});
    if (co_await session.transaction.run_plan(plan, key, IsolationLevel::kReadCommitted))
      has_row = true;
  }
  co_return has_row;
}

}  // namespace

bool is_generated_by_function(const ColumnDescriptor& column) {
  return column.is_generated && mentions_function(column.default_expression);
}

Task<> record_dropped_expressions(SessionContext& session, const RelationDescriptor& table,
                                  const RelationDescriptor& changed) {
  if (table.persistence == RelationPersistence::kTemporary) co_return;
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    if (changed.columns[index].is_generated || !is_generated_by_function(table.columns[index]))
      continue;
    co_await run_on_record_shards(
        session, "INSERT INTO expressions VALUES ($1, $2) ON CONFLICT DO NOTHING", table, index);
  }
}

Task<std::set<uint32_t>> take_dropped_expressions(SessionContext& session,
                                                  const RelationDescriptor& table) {
  constexpr std::string_view kDeletion =
      "DELETE FROM expressions WHERE table_oid = $1 AND column_index = $2 RETURNING table_oid";
  std::set<uint32_t> indexes;
  for (uint32_t index = 0; index < table.columns.size(); ++index) {
    if (!is_generated_by_function(table.columns[index])) continue;
    if (co_await run_on_record_shards(session, kDeletion, table, index)) indexes.insert(index);
  }
  co_return indexes;
}

}  // namespace tessera
