#include "sql/binder/using_join_recorder.h"

namespace tessera {
namespace {

// A join removes the qualifiers of its columns. Returns the one that `column` had, if any.
std::optional<ast::Expression> find_qualified_reference(const Scope& scope,
                                                        const Scope::Column& column) {
  for (const Scope::Relation& relation : scope.get_relations()) {
    ast::Expression reference{.kind = ast::ExpressionKind::kColumn,
                              .text = std::string(column.name),
                              .qualifier = std::string(relation.name)};
    try {
      const Scope::Column* match = scope.find_column(reference);
      if (!relation.name.empty() && match != nullptr && match->index == column.index &&
          match->merged_value == column.merged_value)
        return reference;
    } catch (const SqlError&) {
      // The name is ambiguous in this relation.
      continue;
    }
  }
  return std::nullopt;
}

bool merges_columns(const ast::Join& join) {
  const auto has_merged_columns = [](const ast::FromItem& item) {
    const auto* nested = std::get_if<std::shared_ptr<const ast::Join>>(&item.source);
    return nested != nullptr && item.alias.empty() && merges_columns(**nested);
  };
  return join.is_natural || !join.using_columns.empty() || has_merged_columns(join.left) ||
         has_merged_columns(join.right);
}

}  // namespace

std::optional<ast::Expression> qualify_column(const Scope& scope, const Scope& owner,
                                              const Scope::Column& column) {
  std::optional<ast::Expression> reference = find_qualified_reference(owner, column);
  if (!reference) return std::nullopt;
  // Another FROM item of the same name would hide the relation, or make its name ambiguous.
  ptrdiff_t relation_count = 0;
  for (const Scope* level = &scope; level != owner.get_parent(); level = level->get_parent()) {
    relation_count +=
        std::ranges::count(level->get_relations(), reference->qualifier, &Scope::Relation::name);
  }
  return relation_count == 1 ? reference : std::nullopt;
}

void UsingJoinRecorder::record_merge(const Scope& scope, const ast::Join& join,
                                     const Scope::Column& left, const Scope::Column& right,
                                     const Scope::Column& merged) {
  const std::string name(merged.name);
  merged_names_.insert(name);
  const auto& [left_column, right_column] = comparisons[&join][name] = {
      describe_column(scope, scope, left), describe_column(scope, scope, right)};
  if (!merged.merged_value || merged.merged_value == left.merged_value ||
      merged.merged_value == right.merged_value)
    return;
  Column column{.type = merged.type};
  if (join.kind != ast::Join::Kind::kRight) column.operands.push_back(left_column);
  if (join.kind == ast::Join::Kind::kRight || join.kind == ast::Join::Kind::kFull)
    column.operands.push_back(right_column);
  computed_columns_[merged.merged_value] = std::move(column);
}

void UsingJoinRecorder::record_alias(const Scope& scope, const ast::Join& join, Scope::Mark start) {
  if (!merges_columns(join)) return;
  auto& columns = aliased_joins[&join];
  columns.clear();
  for (const Scope::Column& column : scope.list_columns(start, scope.get_mark())) {
    columns.emplace_back(column.name, describe_column(scope, scope, column));
    // It is an ordinary column of the subquery.
    computed_columns_.erase(column.merged_value);
  }
}

void UsingJoinRecorder::record_reference(const Scope& scope, const ast::Expression& reference) {
  if (!reference.qualifier.empty() || !merged_names_.contains(reference.text)) return;
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->get_parent()) {
    if (const Scope::Column* column = owner->find_column(reference)) {
      references[reference.position] = describe_column(scope, *owner, *column);
      return;
    }
  }
}

void UsingJoinRecorder::record_output(const ast::Expression& item, const std::string& name) {
  if (merged_names_.contains(name)) output_names[&item] = name;
}

UsingJoinRecorder::Column UsingJoinRecorder::describe_column(const Scope& scope, const Scope& owner,
                                                             const Scope::Column& column) {
  const auto computed = computed_columns_.find(column.merged_value);
  if (computed != computed_columns_.end()) return computed->second;
  const std::optional<ast::Expression> reference = qualify_column(scope, owner, column);
  is_complete &= reference.has_value();
  return {.type = column.type, .reference = reference.value_or(ast::Expression())};
}

}  // namespace tessera
