#include "coordinator/schema/catalog/definition_log.h"

#include "coordinator/schema/catalog/catalog_rows.h"
#include "types/row_codec.h"

namespace tessera {

bool is_streamed_entry(const RelationDescriptor& entry) {
  return entry.kind == RelationKind::kPublication ||
         (entry.kind == RelationKind::kTable &&
          entry.persistence != RelationPersistence::kTemporary);
}

Task<> log_definition_change(SessionTransaction& transaction, const CatalogPlans& plans,
                             const RelationDescriptor* old_entry,
                             const RelationDescriptor* new_entry) {
  const RelationDescriptor& entry = new_entry != nullptr ? *new_entry : *old_entry;
  if (!is_streamed_entry(entry)) co_return;
  Row parameters{
      Value::from_integer(entry.database_oid), Value::from_integer(entry.oid),
      Value::from_integer(transaction.get_distributed_transaction().count_definition_change()),
      Value::from_string(new_entry != nullptr ? encode_relation_descriptor(entry) : "")};
  co_await transaction.run_plan(plans.insert_definition_change, std::move(parameters));
}

std::optional<DefinitionChange> decode_definition_change(std::string_view stored_row,
                                                         uint32_t database_oid) {
  const Row row = decode_row(stored_row);
  if (row[0].get_integer() != database_oid) return std::nullopt;
  return DefinitionChange{
      .oid = static_cast<uint32_t>(row[1].get_integer()),
      .number = static_cast<uint32_t>(row[2].get_integer()),
      .entry = row[3].get_string().empty() ? nullptr : decode_catalog_row(Row{row[3]})};
}

}  // namespace tessera
