#include "sql/binder/record_uses.h"

#include <algorithm>

#include "sql/binder/expression_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

bool has_changed_columns(const BindingContext& context, const ViewSource& source) {
  const auto has_name = [](const ColumnDescriptor& column, const std::string& name) {
    return column.is_dropped || column.name == name;
  };
  return std::ranges::any_of(context.tables, [&](const auto& relation) {
    return relation && relation->oid == source.oid &&
           !std::ranges::equal(relation->columns, source.local_column_names, has_name);
  });
}

// Returns null unless `node` is in a view whose sources have changed.
const RecordUse* find_original_use(StatementState& state, const ast::Expression& node) {
  if (state.view_expansion == nullptr || state.uses_original_rows) return nullptr;
  std::optional<RecordUses>& uses = state.view_expansion->original_uses;
  if (!uses) {
    const RelationDescriptor& view = *state.expanding_views.back();
    uses = has_changed_sources(state.context, view)
               ? list_record_uses(state.context, view, state.view_expansion->query,
                                  /*uses_original_rows=*/true)
               : RecordUses();
  }
  return uses->find_use(node);
}

}  // namespace

RecordUse& RecordUses::add_use(const ast::Expression& node) {
  return uses_[node.position][format_expression(node)];
}

const RecordUse* RecordUses::find_use(const ast::Expression& node) const {
  const auto candidates = uses_.find(node.position);
  if (candidates == uses_.end()) return nullptr;
  const auto use = candidates->second.find(format_expression(node));
  return use == candidates->second.end() ? nullptr : &use->second;
}

bool has_changed_sources(const BindingContext& context, const RelationDescriptor& view) {
  const auto has_added_fields = [](const ObjectReference& reference) {
    return reference.original_field_count.has_value();
  };
  return std::ranges::any_of(view.references, has_added_fields) ||
         std::ranges::any_of(view.get_view().sources, [&](const ViewSource& source) {
           return has_changed_columns(context, source);
         });
}

DataType get_visible_result_type(const StatementState& state, const UserFunction& function) {
  if (!state.uses_original_rows || state.expanding_views.empty()) return function.value_type;
  for (const ObjectReference& reference : state.expanding_views.back()->references) {
    if (reference.oid != function.routine->oid || !reference.original_field_count) continue;
    const std::span<const RecordField> fields = get_record_fields(function.value_type.id);
    const size_t count = std::min<size_t>(*reference.original_field_count, fields.size());
    return intern_record_type({fields.begin(), fields.begin() + static_cast<ptrdiff_t>(count)});
  }
  return function.value_type;
}

RecordUse* find_recorded_use(StatementState& state, const ast::Expression& node) {
  if (state.record_uses == nullptr || state.expanding_views.size() != 1) return nullptr;
  return &state.record_uses->add_use(node);
}

std::vector<std::string> list_field_names(StatementState& state, const ast::Expression& node,
                                          TypeId record_type) {
  std::vector<std::string> names;
  for (const RecordField& field : get_record_fields(record_type)) names.push_back(field.name);
  const RecordUse* original = find_original_use(state, node);
  const std::vector<std::string>& original_names =
      original != nullptr && original->original_names.size() <= names.size()
          ? original->original_names
          : names;
  if (RecordUse* use = find_recorded_use(state, node)) *use = {original_names, names};
  return original_names;
}

RecordUses list_record_uses(BindingContext context, const RelationDescriptor& view,
                            const ast::SelectStatement& query, bool uses_original_rows) {
  context.relation_uses = nullptr;
  RecordUses uses;
  ViewExpansion expansion{query};
  StatementState state(context);
  state.adds_presence_markers = true;
  state.uses_original_rows = uses_original_rows;
  state.expanding_views = {&view};
  state.view_expansion = &expansion;
  state.record_uses = &uses;
  bind_select(state, query, nullptr);
  return uses;
}

std::vector<std::string> list_function_aliases(const ast::FromItem& item,
                                               std::vector<std::string> original_names,
                                               size_t field_count) {
  const auto original_count = std::ssize(original_names);
  std::vector<std::string> aliases = std::move(original_names);
  if (item.has_ordinality) aliases.emplace_back("ordinality");
  aliases.resize(std::max(aliases.size(), item.column_aliases.size()));
  std::ranges::copy(item.column_aliases, aliases.begin());
  const int position = std::get<ast::Expression>(item.source).position;
  for (auto index = original_count; std::cmp_less(index, field_count); ++index)
    aliases.insert(aliases.begin() + index,
                   fmt::format("{}{}_{}", kUnusedColumnPrefix, position, index));
  return aliases;
}

}  // namespace tessera
