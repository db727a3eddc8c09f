#include "coordinator/schema/catalog/definition_log.h"

#include "coordinator/schema/catalog/catalog_rows.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

Task<> insert_log_row(SessionTransaction& transaction, const CatalogPlans& plans,
                      const RelationDescriptor& entry, bool is_dropped, bool hides_writes) {
  if (!is_streamed_entry(entry)) co_return;
  Row parameters{
      Value::from_integer(entry.database_oid), Value::from_integer(entry.oid),
      Value::from_integer(transaction.get_distributed_transaction().count_definition_change()),
      Value::from_string(is_dropped ? "" : encode_relation_descriptor(entry)),
      Value::from_bool(hides_writes)};
  co_await transaction.run_plan(plans.insert_definition_change, std::move(parameters));
}

}  // namespace

bool is_streamed_entry(const RelationDescriptor& entry) {
  return entry.kind == RelationKind::kPublication ||
         (entry.kind == RelationKind::kTable &&
          entry.persistence != RelationPersistence::kTemporary);
}

Task<> log_definition_change(SessionTransaction& transaction, const CatalogPlans& plans,
                             const RelationDescriptor* old_entry,
                             const RelationDescriptor* new_entry) {
  return insert_log_row(transaction, plans, new_entry != nullptr ? *new_entry : *old_entry,
                        /*is_dropped=*/new_entry == nullptr, /*hides_writes=*/false);
}

Task<> run_unpublished_writes(SessionTransaction& transaction, const CatalogPlans& plans,
                              const RelationDescriptor& table,
                              std::shared_ptr<const StatementPlan> write_plan) {
  co_await insert_log_row(transaction, plans, table, /*is_dropped=*/false, /*hides_writes=*/true);
  co_await transaction.run_plan(std::move(write_plan), {}, IsolationLevel::kReadCommitted);
  co_await log_definition_change(transaction, plans, &table, &table);
}

std::optional<DefinitionChange> decode_definition_change(std::string_view stored_row,
                                                         uint32_t database_oid) {
  const Row row = decode_row(stored_row);
  if (row[0].get_integer() != database_oid) return std::nullopt;
  return DefinitionChange{
      .oid = static_cast<uint32_t>(row[1].get_integer()),
      .number = static_cast<uint32_t>(row[2].get_integer()),
      .entry = row[3].get_string().empty() ? nullptr : decode_catalog_row(Row{row[3]}),
      // The rows of releases 0.5 to 0.8 lack this column.
      .hides_writes = row.size() > 4 && row[4].is_true()};
}

}  // namespace tessera
