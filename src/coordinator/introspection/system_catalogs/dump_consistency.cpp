#include "coordinator/introspection/system_catalogs/dump_consistency.h"

#include "catalog/column_order.h"
#include "sql/plan/stored_text.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

bool is_same_column(const ColumnDescriptor& left, const ColumnDescriptor& right) {
  if (left.is_dropped || right.is_dropped) return left.is_dropped == right.is_dropped;
  return left.name == right.name && get_type_oid(left.type.id) == get_type_oid(right.type.id);
}

bool has_same_rows(const CatalogSnapshot& objects, const RelationDescriptor& table,
                   bool allows_added_columns) {
  const RelationObject* old_table = objects.find_relation(table.schema, table.name);
  if (old_table == nullptr || old_table->oid != table.oid) return false;
  const std::vector<ColumnDescriptor>& old_columns = old_table->descriptor->columns;
  // A snapshot numbers the columns in their order.
  const std::vector<uint32_t> indexes = list_ordered_columns(table);
  const auto [old_end, end] = std::ranges::mismatch(
      old_columns, indexes, is_same_column, {},
      [&](uint32_t index) -> const ColumnDescriptor& { return table.columns[index]; });
  return old_end == old_columns.end() && (allows_added_columns || end == indexes.end());
}

}  // namespace

Task<std::vector<ResultColumn>> resolve_dumped_columns(SessionContext& session,
                                                       const CompiledStatement& compiled) {
  session.transaction.begin_statement();
  const auto catalog = co_await session.system_catalog.load_transaction_catalog();
  const auto* copy = compiled.find_node<ast::CopyStatement>();
  const bool has_column_list = copy != nullptr && !copy->columns.empty();
  for (const DescriptorPtr& table : compiled.relations) {
    if (table->kind != RelationKind::kTable ||
        has_same_rows(*catalog->objects, *table, has_column_list)) {
      continue;
    }
    throw SqlError(SqlState::kSerializationFailure,
                   R"(could not serialize access: table "{}" was altered after the snapshot)",
                   table->name)
        .with_cause(ErrorCause::kOutdatedSnapshot);
  }
  std::vector<ResultColumn> columns = compiled.plan->result_columns;
  for (ResultColumn& column : columns) {
    if (!contains_type(column.type.id, is_enum_type)) continue;
    // A stored label is the same position in all versions of its enum.
    for (const DescriptorPtr& entry : catalog->objects->get_type_entries()) {
      if (is_enum_type(entry->get_defined_type()))
        column.type = replace_type_version(column.type, entry->get_defined_type());
    }
  }
  co_return columns;
}

}  // namespace tessera
