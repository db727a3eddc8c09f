
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/binder/binder.h"

namespace tessera {
namespace {

using Source = SessionCatalog::Source;

bool is_owned_by(const DescriptorPtr& entry, const RelationDescriptor& table,
                 std::string_view column_name) {
  if (!entry || !entry->sequence) return false;
  const SequenceDefinition& sequence = get_sequence(*entry);
  return sequence.owner_table == table.name &&
         (column_name.empty() || sequence.owner_column == column_name);
}

}  // namespace

Task<> prepare_column_default(SessionContext& session, RelationDescriptor& table,
                              ast::ColumnDefinition& column) {
  using enum ast::ColumnDefinition::Generation;
  if (column.generation != kNone && column.generation != kStored) {
    co_await create_column_sequence(
        session, table, bind_type(column.type, session.create_binding_context({})).id, column);
  }
}

Task<std::vector<DescriptorPtr>> lock_owned_sequences(SessionContext& session,
                                                      const RelationDescriptor& table,
                                                      std::string column_name) {
  std::vector<DescriptorPtr> sequences;
  for (const std::string& name : table.owned_sequences) {
    CatalogKey key{table.database_oid, table.schema, name};
    DescriptorPtr entry = co_await session.catalog.lock_entry(std::move(key));
    if (is_owned_by(entry, table, column_name)) sequences.push_back(std::move(entry));
  }
  co_return sequences;
}

Task<> update_sequence_owner(SessionContext& session, const RelationDescriptor& old_sequence,
                             const RelationDescriptor* new_sequence) {
  const RelationDescriptor& sequence = new_sequence != nullptr ? *new_sequence : old_sequence;
  const CatalogKey key{sequence.database_oid, sequence.schema, get_sequence(sequence).owner_table};
  if (key.name.empty()) co_return;
  const DescriptorPtr table = co_await session.catalog.lock_entry(key);
  if (!table || table->kind != RelationKind::kTable) co_return;
  RelationDescriptor changed = *table;
  std::erase(changed.owned_sequences, old_sequence.name);
  std::erase(changed.owned_sequences, sequence.name);
  if (new_sequence != nullptr) changed.owned_sequences.push_back(sequence.name);
  if (changed != *table) co_await store_table_version(session, table, std::move(changed));
}

Task<std::optional<std::string>> find_owned_sequence(SessionContext& session,
                                                     const RelationDescriptor& table,
                                                     std::string_view column_name) {
  if (!table.find_column(column_name)) throw make_undefined_column_error(table, column_name);
  for (const std::string& name : table.owned_sequences) {
    CatalogKey key{table.database_oid, table.schema, name};
    const DescriptorPtr entry = co_await session.catalog.find_entry(std::move(key), Source::kCache);
    if (is_owned_by(entry, table, column_name))
      co_return format_qualified_name(entry->get_qualified_name());
  }
  co_return std::nullopt;
}

}  // namespace tessera
