#include "coordinator/logical/published_subsets.h"

#include "catalog/publications.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/scope.h"
#include "sql/binder/stored_text_writer.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

SqlError make_partitioned_subset_error(const RelationDescriptor& table) {
  return {SqlState::kFeatureNotSupported,
          R"(a column list or row filter is not supported for the partitions of table "{}")",
          table.name};
}

ExpressionPtr bind_row_filter(StatementState& state, const RelationDescriptor& table,
                              const ast::Expression& filter) {
  Scope scope;
  scope.add_table(table);
  state.row_table = &table;
  return ExpressionBinder(state, scope, {.name = "publication WHERE", .allows_subqueries = false})
      .bind_condition(filter, "PUBLICATION WHERE");
}

// A stream binds the text without a catalog, so it can refer to nothing but the table's columns.
std::string write_row_filter(const BindingContext& context, const RelationDescriptor& table,
                             const ast::Expression& filter) {
  StatementState state(context);
  const ExpressionPtr condition = bind_row_filter(state, table, filter);
  std::string text = StoredTextWriter(state).write_expression(filter, table);
  state.builder.finish_statement();
  if (condition->volatility == Volatility::kImmutable && !condition->can_suspend() &&
      !mentions_whole_row(text) &&
      std::ranges::none_of(list_placeholders(text), &Placeholder::has_oid))
    return text;
  throw SqlError(SqlState::kFeatureNotSupported, "invalid publication WHERE expression")
      .with_detail(
          "Only columns, constants, built-in types and immutable built-in functions are allowed.");
}

}  // namespace

Task<PublishedSubset> bind_published_subset(SessionContext& session,
                                            const ast::PublishedTable& syntax,
                                            const RelationDescriptor& table) {
  if (table.partitioning) throw make_partitioned_subset_error(table);
  PublishedSubset subset;
  for (const std::string& name : syntax.columns) {
    const std::optional<uint32_t> index = table.find_column(name);
    if (!index) throw make_undefined_column_error(table, name);
    if (table.columns[*index].is_generated)
      throw SqlError(SqlState::kInvalidColumnReference,
                     R"(cannot use generated column "{}" in publication column list)", name);
    if (std::ranges::count(subset.columns, *index) > 0)
      throw SqlError(SqlState::kDuplicateObject,
                     R"(duplicate column "{}" in publication column list)", name);
    subset.columns.push_back(*index);
  }
  std::ranges::sort(subset.columns);
  if (const std::optional<ast::Expression>& filter = syntax.row_filter) {
    co_await run_binding(session, [&](const BindingContext& context) {
      subset.row_filter = write_row_filter(context, table, *filter);
    });
  }
  co_return subset;
}

Task<> drop_column_publications(SessionContext& session, const RelationDescriptor& table,
                                uint32_t index, const std::string& object, DropCascade& cascade) {
  const auto uses_column = [&](const RelationDescriptor& entry) {
    const PublishedSubset& subset = get_published_subset(entry, table.oid);
    return std::ranges::count(subset.columns, index) > 0 ||
           mentions_column(subset.row_filter, index);
  };
  for (const DescriptorPtr& publication :
       co_await session.catalog.lock_entries(table.database_oid, uses_column)) {
    cascade.add_dependent(
        fmt::format("publication of {} in {}", describe_entry(table), describe_entry(*publication)),
        object);
    // The stream could not filter the transaction's earlier writes.
    session.published_writes.record_publication_start(table);
    RelationDescriptor changed = *publication;
    auto& definition = std::get<PublicationDefinition>(changed.definition);
    std::erase(definition.table_oids, table.oid);
    definition.subsets.erase(table.oid);
    co_await session.catalog.replace_entry(*publication, std::move(changed));
  }
}

Task<> reject_filtered_column(SessionContext& session, const RelationDescriptor& table,
                              uint32_t index) {
  for (const DescriptorPtr& entry : co_await session.catalog.list_entries()) {
    if (!mentions_column(get_published_subset(*entry, table.oid).row_filter, index)) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cannot alter type of a column used by a publication WHERE clause")
        .with_detail(fmt::format(R"({} depends on column "{}")", describe_entry(*entry),
                                 table.columns[index].name));
  }
}

bool StreamedSubset::includes_row(const RelationDescriptor& table, std::string_view stored_row,
                                  EvaluationContext& context) const {
  const Row row = decode_stored_row(table, stored_row);
  return std::ranges::any_of(row_filters, [&](const ExpressionPtr& filter) {
    return evaluate_condition(filter, row, context);
  });
}

StreamedSubset combine_published_subsets(const SessionContext& session,
                                         std::span<const DescriptorPtr> publications,
                                         const RelationDescriptor& table) {
  StreamedSubset combined{list_published_columns(*publications.front(), table)};
  const BindingContext context = session.create_binding_context({});
  bool has_all_rows = false;
  for (const DescriptorPtr& publication : publications) {
    if (list_published_columns(*publication, table) != combined.columns) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          R"(cannot use different column lists for table "{}.{}" in different publications)",
          table.schema, table.name);
    }
    // A table with a subset can have been attached.
    for (const auto& [oid, subset] : publication->get_definition<PublicationDefinition>().subsets) {
      if (table.partitioning.find_partition(oid) != nullptr)
        throw make_partitioned_subset_error(table);
    }
    const std::string& text = get_published_subset(*publication, table.oid).row_filter;
    has_all_rows |= text.empty();
    if (has_all_rows) continue;
    StatementState state(context);
    state.stored_table = &table;
    combined.row_filters.push_back(
        bind_row_filter(state, table, parse_stored_expression(table, text)));
  }
  if (has_all_rows) combined.row_filters.clear();
  const auto has_full_identity = [](const Partition& partition) {
    return partition.properties.replica_identity == static_cast<char>(ReplicaIdentity::kFull);
  };
  // An update never changes the primary key, because that is a deletion and an insertion.
  combined.sends_old_rows =
      table.primary_key.empty() ||
      std::ranges::any_of(table.partitioning.get_tree().partitions, has_full_identity) ||
      list_identity_columns(table, combined.columns) != table.primary_key;
  return combined;
}

}  // namespace tessera
