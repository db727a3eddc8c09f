
#include "catalog/object_dependencies.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/binder/binder.h"

namespace tessera {
namespace {

bool is_owned_by(const RelationDescriptor& entry, const RelationDescriptor& table,
                 std::optional<uint32_t> column_index) {
  return get_owner_table_oid(entry) == table.oid &&
         (!column_index || get_sequence(entry).owner_column_index == *column_index);
}

}  // namespace

Task<> prepare_column_default(SessionContext& session, RelationDescriptor& table,
                              uint32_t column_index, ast::ColumnDefinition& column) {
  using enum ast::ColumnDefinition::Generation;
  if (column.generation != kNone && column.generation != kStored) {
    co_await create_column_sequence(session, table, column_index,
                                    bind_type(column.type, session.create_binding_context({})).id,
                                    column);
  }
}

Task<std::vector<DescriptorPtr>> lock_owned_sequences(SessionContext& session,
                                                      const RelationDescriptor& table,
                                                      std::optional<uint32_t> column_index) {
  std::vector<DescriptorPtr> sequences;
  if (table.kind != RelationKind::kTable) co_return sequences;
  const std::vector<DescriptorPtr> dependents = co_await session.catalog.list_dependents(table);
  for (const DescriptorPtr& dependent : dependents) {
    if (!is_owned_by(*dependent, table, column_index)) continue;
    DescriptorPtr entry = co_await session.catalog.lock_entry(get_oid_key(*dependent));
    if (entry && is_owned_by(*entry, table, column_index)) sequences.push_back(std::move(entry));
  }
  co_return sequences;
}

Task<std::optional<std::string>> find_owned_sequence(SessionContext& session,
                                                     const RelationDescriptor& table,
                                                     std::string_view column_name) {
  const std::optional<uint32_t> column_index = table.find_column(column_name);
  if (!column_index) throw make_undefined_column_error(table, column_name);
  // The sequence of a default is usually cached.
  for (const ObjectReference& reference : table.references) {
    const DescriptorPtr entry = co_await session.catalog.find_object(reference.oid);
    if (entry && is_owned_by(*entry, table, column_index))
      co_return format_qualified_name(entry->get_qualified_name());
  }
  const std::vector<DescriptorPtr> dependents = co_await session.catalog.list_dependents(table);
  for (const DescriptorPtr& entry : dependents) {
    if (is_owned_by(*entry, table, column_index))
      co_return format_qualified_name(entry->get_qualified_name());
  }
  co_return std::nullopt;
}

}  // namespace tessera
