#include "coordinator/backup/table_copy.h"

#include <absl/strings/str_join.h>

#include "catalog/table_indexes.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/distribution.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "sql/binder/index_names.h"
#include "sql/plan/stored_text.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

// Whether each stored value of the named type `type` has the same meaning in `current`.
bool can_store_values(TypeId type, TypeId current) {
  if (type == current) return true;
  if (current == TypeId::kNone || is_domain_type(type) || is_domain_type(current) ||
      !is_enum_type(type) || !is_enum_type(current))
    return false;
  const EnumDefinition& definition = get_enum_definition(type);
  const EnumDefinition& current_definition = get_enum_definition(current);
  // A label can have been renamed.
  const bool is_same_type =
      definition.oid == current_definition.oid && definition.name == current_definition.name;
  return std::ranges::all_of(definition.labels, [&](const EnumLabel& label) {
    const auto found =
        std::ranges::find(current_definition.labels, label.position, &EnumLabel::position);
    return found != current_definition.labels.end() && (is_same_type || found->name == label.name);
  });
}

// Locks and returns the type that has the OID or else the name of the named type `type`, and that
// can store its values, or returns kNone.
Task<TypeId> lock_current_type(SessionContext& session, TypeId type) {
  const TypeIdentity& identity = get_type_identity(type);
  const std::vector<CatalogKey> keys{
      {.database_oid = session.catalog.get_database_oid(), .oid = get_type_entry_oid(type)},
      session.catalog.make_key({identity.schema, identity.name})};
  for (const CatalogKey& key : keys) {
    const DescriptorPtr entry = co_await session.catalog.lock_entry(key, EntryLock::kReference);
    if (entry && can_store_values(type, find_entry_type(*entry))) co_return find_entry_type(*entry);
  }
  co_return TypeId::kNone;
}

Task<ColumnDescriptor> copy_restored_column(SessionContext& session, const ColumnDescriptor& source,
                                            proto::BackupResponse& response) {
  ColumnDescriptor column{.name = source.name,
                          .type = source.type,
                          .is_not_null = source.is_not_null,
                          .is_escrow = source.is_escrow,
                          .is_dropped = source.is_dropped};
  if (column.type.domain != TypeId::kNone) {
    const TypeId domain = find_named_type(column.type);
    if (co_await lock_current_type(session, domain) == domain) co_return column;
    column.type = column.type.get_base_type();
    response.add_notices(
        fmt::format(R"(column "{}" has the base type of domain "{}", which has changed since)",
                    column.name, get_type_identity(domain).name));
  }
  const TypeId type = find_named_type(column.type);
  if (type == TypeId::kNone) co_return column;
  const TypeId current = co_await lock_current_type(session, type);
  if (current == TypeId::kNone) {
    const TypeIdentity& identity = get_type_identity(type);
    std::vector<std::string> labels;
    if (is_enum_type(type)) {
      for (const EnumLabel& label : get_enum_definition(type).labels)
        labels.push_back(quote_literal(label.name));
    }
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   R"(type "{}.{}" of column "{}" has been dropped or changed since)",
                   identity.schema, identity.name, column.name)
        .with_detail(labels.empty()
                         ? "Restore that time into a new cluster instead."
                         : fmt::format("Create it AS ENUM ({}). If that is refused too, restore "
                                       "that time into a new cluster instead.",
                                       absl::StrJoin(labels, ", ")));
  }
  column.type.id = is_array_type(column.type.id) ? get_array_type(current) : current;
  co_return column;
}

// Adds the enums in the stored text of an index to `table`. Returns false if `text` has another
// object, such as a function, whose results can have changed since the rows were indexed.
Task<bool> adopt_index_text(SessionContext& session, const RelationDescriptor& source,
                            std::string text, RelationDescriptor& table) {
  if (mentions_whole_row(text)) co_return false;
  for (const Placeholder& placeholder : list_placeholders(text)) {
    if (!placeholder.has_oid()) continue;
    const auto reference =
        std::ranges::find(source.references, placeholder.id, &ObjectReference::oid);
    if (reference == source.references.end() || reference->named_type == TypeId::kNone ||
        is_domain_type(reference->named_type))
      co_return false;
    const TypeId current = co_await lock_current_type(session, reference->named_type);
    if (current == TypeId::kNone || get_type_identity(current).oid != placeholder.id)
      co_return false;
    add_named_type_reference(current, table);
  }
  co_return true;
}

Task<> copy_restored_indexes(SessionContext& session, const RelationDescriptor& source,
                             RelationDescriptor& table, proto::BackupResponse& response) {
  std::vector<std::string> used_names{table.name};
  if (!source.primary_key.empty()) {
    table.primary_key_name =
        co_await session.catalog.choose_relation_name(table.schema, table.name, "", "pkey");
    used_names.push_back(table.primary_key_name);
  }
  for (IndexDescriptor index : source.indexes) {
    if (index.state != IndexState::kValid || index.has_outdated_entries ||
        !source.is_covered(index.partition_oid))
      continue;
    bool is_copied = co_await adopt_index_text(session, source, index.predicate, table);
    for (const IndexKey& key : index.keys)
      is_copied &= co_await adopt_index_text(session, source, key.expression, table);
    if (!is_copied) {
      response.add_notices(fmt::format(
          R"(index "{}" is omitted, because its expressions use other objects)", index.name));
      continue;
    }
    index.name = co_await session.catalog.choose_relation_name(
        table.schema, table.name, join_index_column_names(source, index), get_name_suffix(index),
        used_names);
    index.oid = 0;
    index.partition_oid = 0;
    used_names.push_back(index.name);
    table.indexes.push_back(std::move(index));
  }
  remove_unused_references(table);
}

}  // namespace

Task<> insert_table_copy(SessionContext& session,
                         const proto::BackupRequest::InsertTableCopy& request,
                         proto::BackupResponse& response) {
  session.transaction.check_writable("CREATE TABLE");
  if (is_temporary_schema(request.schema()))
    throw SqlError(SqlState::kInvalidTableDefinition, "a restored table cannot be temporary");
  const SessionCatalog::CommandScope scope(session.catalog);
  const RelationDescriptor source = decode_relation_descriptor(request.table());
  const ast::TableName name{.schema = request.schema(), .name = request.name()};
  RelationDescriptor table = co_await session.catalog.prepare_entry(name, RelationKind::kTable);
  co_await is_creation_skipped(session, table, /*if_not_exists=*/false);
  for (const ColumnDescriptor& column : source.columns)
    table.columns.push_back(co_await copy_restored_column(session, column, response));
  table.missing_values = source.missing_values;
  table.primary_key = source.primary_key;
  table.placement = source.placement;
  if (!table.is_hash_distributed()) assign_single_shard(session, table);
  table.placement.is_reference = source.placement.is_reference;
  co_await copy_restored_indexes(session, source, table, response);
  assign_relation_id(session, table);
  co_await bind_table_expressions(session, table);
  response.set_table(
      encode_relation_descriptor(*co_await session.catalog.insert_entry(std::move(table))));
}

}  // namespace tessera
