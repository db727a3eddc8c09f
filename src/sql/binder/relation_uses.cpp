#include "sql/binder/relation_uses.h"

#include <absl/functional/function_ref.h>

#include "sql/binder/statement_state.h"
#include "sql/binder/view_binder.h"

namespace tessera {
namespace {

// Visits the tables that the rows of `item` come from. Unless `aliases` is empty, it selects items.
void visit_source_tables(const ast::FromItem& item, std::span<const ast::TableName> aliases,
                         absl::FunctionRef<void(const ast::TableName&)> visit) {
  if (const auto* join = std::get_if<std::shared_ptr<const ast::Join>>(&item.source)) {
    visit_source_tables((*join)->left, aliases, visit);
    return visit_source_tables((*join)->right, aliases, visit);
  }
  const auto* table = std::get_if<ast::TableName>(&item.source);
  const std::string& alias = item.alias.empty() && table != nullptr ? table->name : item.alias;
  if (!aliases.empty() && std::ranges::count(aliases, alias, &ast::TableName::name) == 0) return;
  if (table != nullptr) return visit(*table);
  if (const auto* query = std::get_if<std::shared_ptr<const ast::SelectStatement>>(&item.source)) {
    for (const ast::FromItem& source : (*query)->from) visit_source_tables(source, {}, visit);
  }
}

// Adds `use`, and the same use of the relations below it if it is a view.
void record_through_views(const BindingContext& context, const RelationUse& use) {
  context.relation_uses->push_back(use);
  if (use.relation->kind != RelationKind::kView) return;
  const ast::SelectStatement query = parse_view_query(*use.relation);
  for (const ast::FromItem& item : query.from) {
    visit_source_tables(item, {}, [&](const ast::TableName& name) {
      // In a stored query, only the name of a WITH query has no schema.
      if (name.schema.empty()) return;
      record_through_views(context, {resolve_source(context, use.relation, name).relation.get(),
                                     use.relation, use.privileges});
    });
  }
}

}  // namespace

std::deque<bool>* record_relation_read(StatementState& state, const ast::TableName& name,
                                       const RelationDescriptor& relation) {
  if (state.context.relation_uses == nullptr) return nullptr;
  // The scopes of a new view's query report to its recorder instead.
  const auto columns = state.view_recorder == nullptr && relation.version != 0
                           ? std::make_shared<ColumnUses>(relation.columns.size())
                           : nullptr;
  state.context.relation_uses->push_back({.relation = &relation,
                                          .view = state.find_reading_view(),
                                          .privileges = kSelectPrivilege,
                                          .syntax = &name,
                                          .columns = columns});
  return columns ? &columns->reads : nullptr;
}

ColumnUses* record_relation_write(StatementState& state, const RelationDescriptor& relation,
                                  Privileges privileges, std::optional<size_t> first_use_index) {
  if (state.context.relation_uses == nullptr) return nullptr;
  const auto columns = std::make_shared<ColumnUses>(relation.columns.size());
  const RelationUse write{.relation = &relation,
                          .privileges = privileges,
                          .column_reads = {columns, &columns->reads},
                          .columns = columns};
  if (!first_use_index) return state.context.relation_uses->emplace_back(write).columns.get();
  // Each updatable view has one FROM item, which is bound before its subqueries.
  const RelationDescriptor* source = &relation;
  for (RelationUse& use : std::span(*state.context.relation_uses).subspan(*first_use_index)) {
    // Other writes evaluate the view's condition on stored rows, whose values an error can reveal.
    if (privileges != kInsertPrivilege || use.view != source) break;
    use.view_column_reads = write.column_reads;
    source = use.relation;
  }
  record_through_views(state.context, write);
  return columns.get();
}

void record_row_locks(StatementState& state, const ast::SelectStatement& select,
                      const ast::LockingClause& locking) {
  const std::vector<RelationUse>* uses = state.context.relation_uses;
  if (uses == nullptr) return;
  for (const ast::FromItem& item : select.from) {
    visit_source_tables(item, locking.tables, [&](const ast::TableName& name) {
      const auto use = std::ranges::find(uses->rbegin(), uses->rend(), &name, &RelationUse::syntax);
      if (use == uses->rend()) return;
      record_through_views(state.context, {.relation = use->relation,
                                           .view = use->view,
                                           .privileges = kUpdatePrivilege,
                                           .columns = std::make_shared<ColumnUses>(0)});
    });
  }
}

}  // namespace tessera
