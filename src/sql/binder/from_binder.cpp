#include "sql/binder/from_binder.h"

#include <absl/algorithm/container.h>

#include "sql/binder/errors.h"
#include "sql/binder/relation_uses.h"
#include "sql/binder/row_address.h"
#include "sql/binder/row_security.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/select_list.h"
#include "sql/binder/set_operation_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/binder/with_binder.h"

namespace tessera {
namespace {

// Planning is cubic in this number.
constexpr size_t kMaxRelationCount = 128;
constexpr uint32_t kMaxJoinColumnCount = 32767;

[[noreturn]] void throw_values_size_mismatch(int position) {
  throw_at_position(position, SqlState::kSyntaxError, "VALUES lists must all be the same length");
}

std::vector<std::string_view> list_common_names(const std::vector<Scope::Column>& left,
                                                const std::vector<Scope::Column>& right) {
  std::vector<std::string_view> names;
  for (const Scope::Column& column : left) {
    if (std::ranges::count(right, column.name, &Scope::Column::name) > 0) {
      names.push_back(column.name);
    }
  }
  return names;
}

// Removes the column of USING that is called `name` from `columns`, and returns it.
Scope::Column take_column(std::vector<Scope::Column>& columns, std::string_view name,
                          std::string_view side) {
  const auto count = std::ranges::count(columns, name, &Scope::Column::name);
  if (count == 0) {
    throw SqlError(SqlState::kUndefinedColumn,
                   "column \"{}\" specified in USING clause does not exist in {} table", name,
                   side);
  }
  if (count > 1) {
    throw SqlError(SqlState::kAmbiguousColumn,
                   "common column name \"{}\" appears more than once in {} table", name, side);
  }
  const auto position = std::ranges::find(columns, name, &Scope::Column::name);
  Scope::Column column = std::move(*position);
  columns.erase(position);
  return column;
}

// Returns `source` with one more column, which is always TRUE.
BoundSource add_presence_marker(BoundSource source, const std::vector<Scope::Column>& columns) {
  ExpressionList outputs;
  for (const Scope::Column& column : columns)
    outputs.push_back(make_column(outputs.size(), column.type));
  outputs.push_back(make_constant(Value::from_bool(true), TypeId::kBool));
  return std::make_unique<BoundSelect>(project_source(std::move(source), std::move(outputs)));
}

}  // namespace

BoundSource FromClause::bind_source(const ast::SelectStatement& select, bool is_locked) {
  is_locked_ = is_locked;
  if (select.locking) locking_ = &*select.locking;
  if (select.set_operation) {
    auto operation = std::make_unique<BoundSetOperation>(
        bind_set_operation(state_, select, *select.set_operation, scope_.get_parent()));
    scope_.add_derived_table("*SELECT*", store_columns(operation->operands[0].columns));
    return operation;
  }
  if (!select.values.empty()) return bind_values(select.values);
  if (select.from.empty()) return ValuesNode{.rows = {{}}};
  return bind_items(select.from).source;
}

std::optional<BoundFromItem> FromClause::bind_target(const ModificationTarget& target,
                                                     std::string_view alias,
                                                     std::span<const ast::FromItem> items) {
  target.add_to_scope(scope_, alias);
  add_row_address(scope_);
  if (items.empty()) return std::nullopt;
  scope_.add_row_identity();
  const Scope::Mark middle = scope_.get_mark();
  BoundFromItem from = bind_items(items);
  scope_.validate_relation_names({}, middle);
  reject_lateral_uses(0, from.first_column, 0);
  return from;
}

BoundFromItem FromClause::bind_items(std::span<const ast::FromItem> items) {
  BoundFromItem result = bind_item(items[0]);
  for (const ast::FromItem& item : items.subspan(1)) {
    state_.count_plan_level();
    const Scope::Mark middle = scope_.get_mark();
    result = join_items(std::move(result), bind_item(item));
    scope_.validate_relation_names({}, middle);
  }
  return result;
}

bool FromClause::is_item_locked(const ast::FromItem& item) const {
  if (is_locked_ || locking_ == nullptr) return is_locked_;
  const auto* table = std::get_if<ast::TableName>(&item.source);
  const std::string& alias = item.alias.empty() && table != nullptr ? table->name : item.alias;
  return locking_->tables.empty() ||
         std::ranges::count(locking_->tables, alias, &ast::TableName::name) > 0;
}

BoundFromItem FromClause::bind_item(const ast::FromItem& item) {
  const Scope::Mark start = scope_.get_mark();
  if (start.relation_offset >= kMaxRelationCount ||
      scope_.get_column_count() > kMaxJoinColumnCount) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "a FROM clause can have at most {} items and {} columns", kMaxRelationCount,
                   kMaxJoinColumnCount);
  }
  if (const auto* join = std::get_if<std::shared_ptr<const ast::Join>>(&item.source)) {
    const size_t first_lateral_use = lateral_uses_.size();
    BoundFromItem bound = bind_join(**join);
    if (item.alias.empty()) return bound;
    if (auto* recorder = find_using_join_recorder(state_)) {
      recorder->record_alias(scope_, **join, start);
      // Within a subquery, a LATERAL reference to an earlier item would have another meaning.
      for (const ExpressionPtr& use : std::span(lateral_uses_).subspan(first_lateral_use)) {
        visit_expression(*use, [&](const Expression& node) {
          if (node.kind == ExpressionKind::kColumn && node.index < bound.first_column)
            recorder->is_complete = false;
        });
      }
    }
    scope_.add_join_alias(start, item.alias, item.column_aliases);
    return bound;
  }
  BoundFromItem bound{.first_column = scope_.get_column_count()};
  Correlation correlation{.variable_count = state_.variable_count};
  const bool is_function = std::holds_alternative<ast::Expression>(item.source);
  const Scope item_scope(item.is_lateral || is_function ? &scope_ : scope_.get_parent(),
                         &correlation);
  if (const auto* name = std::get_if<ast::TableName>(&item.source)) {
    bound.source = bind_table(*name, item);
  } else if (is_function) {
    const auto& call = std::get<ast::Expression>(item.source);
    bound.source =
        run_at_position(call.position, [&] { return bind_function(call, item, item_scope); });
  } else {
    const auto& subquery = std::get<std::shared_ptr<const ast::SelectStatement>>(item.source);
    state_.is_source_locked = is_item_locked(item);
    auto select = std::make_unique<BoundSelect>(bind_select(state_, *subquery, &item_scope));
    scope_.add_derived_table(item.alias, store_columns(select->columns), item.column_aliases);
    bound.source = std::move(select);
    has_subquery_ = true;
  }
  if (auto* table = std::get_if<BoundTable>(&bound.source)) {
    bound.source = restrict_table(state_, std::move(*table), is_item_locked(item));
  } else if (state_.adds_presence_markers) {
    bound.source =
        add_presence_marker(std::move(bound.source), scope_.list_columns(start, scope_.get_mark()));
    scope_.add_presence_marker();
  }
  bound.column_count = scope_.get_column_count() - bound.first_column;
  bound.lateral_bindings = std::move(correlation.bindings);
  for (const auto& binding : bound.lateral_bindings) lateral_uses_.push_back(binding.value);
  return bound;
}

BoundFromItem FromClause::bind_join(const ast::Join& join) {
  using Kind = ast::Join::Kind;
  state_.count_plan_level();
  const Scope::Mark start = scope_.get_mark();
  BoundFromItem left = bind_item(join.left);
  const Scope::Mark middle = scope_.get_mark();
  const size_t first_lateral_use = lateral_uses_.size();
  BoundFromItem right = bind_item(join.right);
  scope_.validate_relation_names(start, middle);
  if (join.kind == Kind::kRight || join.kind == Kind::kFull) {
    reject_lateral_uses(left.first_column, right.first_column, first_lateral_use);
  }
  BoundFromItem item = join_items(std::move(left), std::move(right));
  BoundJoin& bound = *std::get<std::unique_ptr<BoundJoin>>(item.source);
  bound.kind = join.kind == Kind::kInner  ? JoinKind::kInner
               : join.kind == Kind::kLeft ? JoinKind::kLeft
               : join.kind == Kind::kFull ? JoinKind::kFull
                                          : JoinKind::kRight;
  if (join.condition) {
    scope_.set_visible_start(start);
    bound.condition = ExpressionBinder(state_, scope_, {.name = "JOIN conditions"})
                          .bind_condition(*join.condition, "JOIN/ON");
    scope_.set_visible_start({});
  } else if (join.is_natural || !join.using_columns.empty()) {
    bound.condition = merge_columns(join, start, middle);
  }
  if (join.kind == Kind::kRight || join.kind == Kind::kFull) scope_.mark_nullable(start, middle);
  if (join.kind == Kind::kLeft || join.kind == Kind::kFull)
    scope_.mark_nullable(middle, scope_.get_mark());
  return item;
}

ExpressionPtr FromClause::merge_columns(const ast::Join& join, Scope::Mark start,
                                        Scope::Mark middle) {
  using Kind = ast::Join::Kind;
  std::vector<Scope::Column> left_columns = scope_.list_columns(start, middle);
  std::vector<Scope::Column> right_columns = scope_.list_columns(middle, scope_.get_mark());
  std::vector<std::string_view> names(join.using_columns.begin(), join.using_columns.end());
  if (join.is_natural) names = list_common_names(left_columns, right_columns);
  if (BodyRecorder* body = find_body_recorder(state_))
    body->join_columns[&join].assign(names.begin(), names.end());
  std::vector<Scope::Column> columns;
  ExpressionList conditions;
  for (const std::string_view name : names) {
    if (std::ranges::count(columns, name, &Scope::Column::name) > 0) {
      throw SqlError(SqlState::kDuplicateColumn,
                     "column name \"{}\" appears more than once in USING clause", name);
    }
    const Scope::Column left = take_column(left_columns, name, "left");
    const Scope::Column right = take_column(right_columns, name, "right");
    const ExpressionList operands = {left.make_value(), right.make_value()};
    ExpressionList values = operands;
    const DataType type = state_.builder.unify_types(values, "JOIN/USING");
    conditions.push_back(state_.builder.build_operator("=", operands));
    // An inner join prefers the side that needs no cast.
    const bool uses_right = join.kind == Kind::kRight ||
                            (join.kind == Kind::kInner && left.type != type && right.type == type);
    Scope::Column& column = columns.emplace_back(uses_right ? right : left);
    if (join.kind == Kind::kFull || column.type != type) {
      column = {.name = name, .type = type};
      column.merged_value =
          join.kind == Kind::kFull
              ? make_expression(ExpressionKind::kCoalesce, type, std::move(values))
              : state_.builder.coerce(values[uses_right ? 1 : 0], type, CastContext::kExplicit);
    }
    if (auto* recorder = find_using_join_recorder(state_))
      recorder->record_merge(scope_, join, left, right, column);
  }
  absl::c_move(left_columns, std::back_inserter(columns));
  absl::c_move(right_columns, std::back_inserter(columns));
  scope_.merge_columns(start, std::move(columns));
  return make_conjunction(std::move(conditions));
}

void FromClause::reject_lateral_uses(uint32_t first_column, uint32_t end_column,
                                     size_t first_use) const {
  for (const ExpressionPtr& use : std::span(lateral_uses_).subspan(first_use)) {
    visit_expression(*use, [&](const Expression& node) {
      if (node.kind == ExpressionKind::kColumn && node.index >= first_column &&
          node.index < end_column) {
        throw SqlError(SqlState::kInvalidColumnReference,
                       "invalid LATERAL reference to column \"{}\"",
                       scope_.format_column(node.index));
      }
    });
  }
}

BoundSource FromClause::bind_values(std::span<const std::vector<ast::Expression>> rows) {
  ExpressionBinder binder(state_, scope_, {.name = "VALUES"});
  ValuesNode values;
  values.rows.reserve(rows.size());
  for (const auto& row : rows) {
    values.rows.push_back(binder.bind_row_fields(row));
    validate_output_count(values.rows.back().size());
    if (values.rows.back().size() != values.rows[0].size())
      throw_values_size_mismatch(row[0].position);
  }
  std::vector<ResultColumn> columns;
  ExpressionList column(rows.size());
  for (size_t index = 0; index < values.rows[0].size(); ++index) {
    const auto swap_column = [&] {
      for (size_t row = 0; row < rows.size(); ++row) column[row].swap(values.rows[row][index]);
    };
    swap_column();
    const DataType type = state_.builder.unify_types(column, "VALUES");
    swap_column();
    columns.push_back({fmt::format("column{}", index + 1), type});
  }
  scope_.add_derived_table("*VALUES*", store_columns(std::move(columns)));
  return values;
}

BoundSource FromClause::bind_table(const ast::TableName& name, const ast::FromItem& item) {
  if (CommonTableName* table =
          name.schema.empty() ? scope_.find_common_table(name.name) : nullptr) {
    BoundSource source =
        run_at_position(name.position, [&] { return bind_common_table_reference(state_, *table); });
    scope_.add_derived_table(item.alias.empty() ? name.name : item.alias,
                             store_columns(table->columns), item.column_aliases);
    return source;
  }
  for (const auto& table : state_.context.transition_tables) {
    if (!name.schema.empty() || name.name != table->name) continue;
    scope_.add_table(*table, item.alias, item.column_aliases);
    return VirtualTableNode{table};
  }
  auto [relation, is_virtual] = resolve_source(state_.context, state_.find_text_owner(), name);
  Scope::ColumnAccess access =
      is_virtual ? Scope::kFullAccess : get_column_access(state_, *relation);
  if (std::deque<bool>* reads = record_relation_read(state_, name, *relation)) access.uses = reads;
  scope_.add_table(*relation, item.alias, item.column_aliases, access);
  if (relation->kind == RelationKind::kView) {
    has_subquery_ = true;
    state_.is_source_locked = is_item_locked(item);
    return std::make_unique<BoundSelect>(expand_view(state_, *relation));
  }
  if (is_virtual) return VirtualTableNode{std::move(relation)};
  add_row_address(scope_);
  scope_.add_row_identity();
  if (state_.context.exposes_row_keys) {
    scope_.add_system_column(kRowShardColumnName,
                             make_column(scope_.get_column_count() - 2, TypeId::kInt4));
    scope_.add_system_column(kRowKeyColumnName,
                             make_column(scope_.get_column_count() - 1, TypeId::kBytea));
  }
  if (!name.is_only || !relation->is_partitioned()) return BoundTable{std::move(relation)};
  const auto empty_table = std::make_shared<RelationDescriptor>(*relation);
  empty_table->partition_scope = PartitionScope::kEmpty;
  return BoundTable{empty_table};
}

void validate_values_sizes(std::span<const std::vector<ast::Expression>> rows) {
  for (const auto& row : rows) {
    if (row.size() != rows[0].size()) throw_values_size_mismatch(row[0].position);
  }
}

}  // namespace tessera
