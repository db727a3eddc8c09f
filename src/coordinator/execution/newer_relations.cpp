#include "coordinator/execution/newer_relations.h"

#include <algorithm>

#include "coordinator/schema/catalog/catalog_rows.h"
#include "coordinator/state/session_context.h"

namespace tessera {
namespace {

// Whether `plan` adds rows without reading any, except for those with the same primary keys.
bool is_blind_insert(const StatementPlan& plan) {
  const auto* insert = std::get_if<RoutedInsertNode>(&plan.root->operation);
  if (insert == nullptr || plan.command != CommandKind::kInsert) return false;
  const RelationDescriptor& table = *insert->relation;
  return !insert->on_conflict && plan.scans.empty() && plan.relations.size() == 1 &&
         plan.ctes.empty() && !plan.has_user_calls && plan.global_entry_fragments.empty() &&
         table.triggers.empty() && table.foreign_keys.empty() && table.referencing_keys.empty() &&
         std::ranges::none_of(table.indexes, &IndexDescriptor::is_unique);
}

// A SERIALIZABLE reader would have to validate the absence of the table, and a dump must not omit
// rows. Other writers could meet loaded rows, whose timestamps precede their commit.
bool can_read_as_empty(const SessionContext& session, const CompiledStatement& compiled) {
  return session.transaction.get_isolation_level() == IsolationLevel::kRepeatableRead &&
         (!compiled.plan->takes_locks || is_blind_insert(*compiled.plan)) &&
         !session.system_catalog.is_dump_transaction();
}

// A table that has been rewritten, truncated or replaced had rows that the snapshot should see.
Task<bool> has_entry_at_snapshot(SessionContext& session, const RelationDescriptor& table) {
  const CatalogPlans& plans = session.loop.catalog_plans;
  for (const CatalogKey& key : std::vector{get_oid_key(table), get_name_key(table)}) {
    const std::vector<Row> rows = co_await session.transaction.read_rows_at_snapshot(
        key.is_name() ? plans.select_name : plans.select_object, make_key_parameters(key));
    if (!rows.empty()) co_return true;
  }
  co_return false;
}

}  // namespace

bool NewerRelations::try_record_error(const SessionContext& session,
                                      const CompiledStatement& compiled, const SqlError& error) {
  if (error.cause != ErrorCause::kOutdatedSnapshot) return false;
  const auto is_refused = [&](RelationId id) { return std::to_string(id) == error.cause_data; };
  for (const DescriptorPtr& table : compiled.relations) {
    for (const IndexDescriptor& index : table->indexes) {
      if (!is_refused(index.id) || std::ranges::count(index_ids_, index.id) > 0) continue;
      index_ids_.push_back(index.id);
      return true;
    }
    if ((is_refused(table->id) || is_refused(table->primary_key_index_id)) &&
        can_read_as_empty(session, compiled) && !session.catalog.has_changed_entry(*table) &&
        std::ranges::count(tables_, table->id, &RelationDescriptor::id) == 0) {
      tables_.push_back(table);
      return true;
    }
  }
  return false;
}

Task<> NewerRelations::prepare_attempt(SessionContext& session, StatementCompiler& compiler,
                                       Portal& portal) {
  std::vector<RelationId> empty_ids;
  for (const DescriptorPtr& table : tables_) {
    if (co_await has_entry_at_snapshot(session, *table)) continue;
    empty_ids.push_back(table->id);
    if (table->primary_key_index_id != 0) empty_ids.push_back(table->primary_key_index_id);
    for (const IndexDescriptor& index : table->indexes) empty_ids.push_back(index.id);
  }
  if (!empty_ids.empty())
    empty_relation_ids_ = std::make_shared<std::vector<RelationId>>(std::move(empty_ids));
  if (index_ids_.empty()) co_return;
  const std::shared_ptr<const CompiledStatement> compiled = portal.statement->compiled;
  const std::span<const std::string> search_path = session.catalog.get_search_path();
  const BindingSettings settings =
      portal.binding_settings ? *portal.binding_settings
                              : BindingSettings{std::vector(search_path.begin(), search_path.end()),
                                                session.transaction.get_format_context()};
  // Later transactions use the original.
  portal.statement = std::make_shared<PreparedStatement>(*portal.statement);
  portal.statement->compiled = co_await compiler.compile_with_relations(
      *compiled, compiled->relations, settings, compiled->locks_on_demand, portal.is_cursor,
      index_ids_);
}

void NewerRelations::hide_table_rows(SessionTransaction& transaction) const {
  if (!empty_relation_ids_) return;
  StatementRecord statement = transaction.get_distributed_transaction().suspend_statement();
  statement.empty_relation_ids = empty_relation_ids_;
  transaction.resume_statement(statement);
}

}  // namespace tessera
