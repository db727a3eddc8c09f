#pragma once

#include <memory>

#include "coordinator/schema/catalog/catalog_plans.h"
#include "coordinator/state/session_transaction.h"

// The catalog has only the net effect of a transaction. For change feeds, each change of a table or
// a publication is also a row of the table kDefinitionLogId, which only the change index retains.
namespace tessera {

struct DefinitionChange {
  uint32_t oid = 0;
  // The change precedes the transaction's writes with at least this `definition_count`.
  uint32_t number = 0;
  // Null if the entry has been dropped.
  DescriptorPtr entry{};
  // The table's writes up to its next change only move rows, so no feed sends them.
  bool hides_writes = false;
};

// Whether `entry` is a publication or a non-temporary table.
bool is_streamed_entry(const RelationDescriptor& entry);

// Records the change from `old_entry` to `new_entry`, one of which can be null, if it is streamed.
Task<> log_definition_change(SessionTransaction& transaction, const CatalogPlans& plans,
                             const RelationDescriptor* old_entry,
                             const RelationDescriptor* new_entry);
// Runs `write_plan`, whose writes to `table` no change feed sends. `table` is not a partition, and
// must keep its definition.
Task<> run_unpublished_writes(SessionTransaction& transaction, const CatalogPlans& plans,
                              const RelationDescriptor& table,
                              std::shared_ptr<const StatementPlan> write_plan);
// Returns nothing for the change of another database than `database_oid`.
std::optional<DefinitionChange> decode_definition_change(std::string_view stored_row,
                                                         uint32_t database_oid);

}  // namespace tessera
