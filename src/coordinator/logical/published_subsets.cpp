#include "coordinator/logical/published_subsets.h"

#include "catalog/publications.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/scope.h"
#include "sql/binder/stored_text_writer.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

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

// Returns the OIDs of `table` and its partitions that have a subset in `entry`, if that is a
// publication.
std::vector<uint32_t> list_subset_oids(const RelationDescriptor& entry,
                                       const RelationDescriptor& table) {
  std::vector<uint32_t> oids;
  for (const auto& [oid, subset] : entry.get_definition<PublicationDefinition>().subsets) {
    if (table.contains_table(oid)) oids.push_back(oid);
  }
  return oids;
}

}  // namespace

Task<PublishedSubset> bind_published_subset(SessionContext& session,
                                            const ast::PublishedTable& syntax,
                                            const RelationDescriptor& table) {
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

Task<> check_partitioned_subsets(SessionContext& session, const RelationDescriptor& publication) {
  const auto& definition = publication.get_definition<PublicationDefinition>();
  if (definition.publishes_via_root) co_return;
  for (const auto& [oid, subset] : definition.subsets) {
    const DescriptorPtr table = co_await session.catalog.find_entry(
        session.catalog.make_oid_key(oid), CatalogStore::Source::kCatalog);
    if (!table || !table->is_partitioned()) continue;
    throw SqlError(SqlState::kInvalidParameterValue,
                   R"(cannot use a {} for partitioned table "{}" in publication "{}")",
                   subset.row_filter.empty() ? "column list" : "WHERE clause", table->name,
                   publication.name)
        .with_detail("That requires publish_via_partition_root.");
  }
}

Task<> renumber_published_subsets(SessionContext& session, const RelationDescriptor& table,
                                  const ColumnNumbering& numbering) {
  const auto has_subset = [&](const RelationDescriptor& entry) {
    return !list_subset_oids(entry, table).empty();
  };
  for (const DescriptorPtr& publication :
       co_await session.catalog.lock_entries(table.database_oid, has_subset)) {
    RelationDescriptor changed = *publication;
    for (const uint32_t oid : list_subset_oids(*publication, table))
      numbering.renumber_user(oid, changed);
    co_await session.catalog.replace_entry(*publication, std::move(changed));
  }
}

Task<> drop_column_publications(SessionContext& session, const RelationDescriptor& table,
                                uint32_t index, const std::string& object, DropCascade& cascade) {
  const auto list_user_oids = [&](const RelationDescriptor& entry) {
    std::vector<uint32_t> oids = list_subset_oids(entry, table);
    std::erase_if(oids, [&](uint32_t oid) {
      const PublishedSubset& subset = get_published_subset(entry, oid);
      return std::ranges::count(subset.columns, index) == 0 &&
             !mentions_column(subset.row_filter, index);
    });
    return oids;
  };
  const auto uses_column = [&](const RelationDescriptor& entry) {
    return !list_user_oids(entry).empty();
  };
  for (const DescriptorPtr& publication :
       co_await session.catalog.lock_entries(table.database_oid, uses_column)) {
    cascade.add_dependent(
        fmt::format("publication of {} in {}", describe_entry(table), describe_entry(*publication)),
        object);
    RelationDescriptor changed = *publication;
    auto& definition = std::get<PublicationDefinition>(changed.definition);
    for (const uint32_t oid : list_user_oids(*publication)) {
      std::erase(definition.table_oids, oid);
      definition.subsets.erase(oid);
    }
    co_await session.catalog.replace_entry(*publication, std::move(changed));
  }
}

Task<> reject_filtered_column(SessionContext& session, const RelationDescriptor& table,
                              uint32_t index) {
  for (const DescriptorPtr& entry : co_await session.catalog.list_entries()) {
    const auto filters_by_column = [&](uint32_t oid) {
      return mentions_column(get_published_subset(*entry, oid).row_filter, index);
    };
    if (std::ranges::none_of(list_subset_oids(*entry, table), filters_by_column)) continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cannot alter type of a column used by a publication WHERE clause")
        .with_detail(fmt::format(R"({} depends on column "{}")", describe_entry(*entry),
                                 table.columns[index].name));
  }
}

ExpressionPtr bind_stored_filter(const SessionContext& session, const RelationDescriptor& table,
                                 const std::string& text) {
  const BindingContext context = session.create_binding_context({});
  StatementState state(context);
  state.stored_table = &table;
  return bind_row_filter(state, table, parse_stored_expression(table, text));
}

}  // namespace tessera
