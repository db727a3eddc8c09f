#include "sql/planner/keyed_scan.h"

#include <absl/algorithm/container.h>

#include "sql/binder/row_address.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"
#include "sql/planner/pipeline.h"

namespace tessera {
namespace {

// Whether `node` might not evaluate all of its children.
bool is_lazy(const Expression& node) {
  using enum ExpressionKind;
  return absl::c_linear_search(std::array{kAnd, kOr, kCase, kCoalesce, kInList, kLet}, node.kind);
}

}  // namespace

ExpressionList make_row_identity(const RelationDescriptor& relation, uint32_t first_column) {
  const uint32_t shard_column = first_column + relation.columns.size();
  return {make_column(shard_column, TypeId::kInt4), make_column(shard_column + 1, TypeId::kBytea)};
}

ExpressionList list_scan_columns(const RelationDescriptor& relation) {
  ExpressionList columns;
  for (const auto& column : relation.columns)
    columns.push_back(make_column(columns.size(), column.type));
  absl::c_copy(make_row_identity(relation, 0), std::back_inserter(columns));
  return columns;
}

KeyedScanBuilder::KeyedScanBuilder(std::shared_ptr<const RelationDescriptor> relation,
                                   uint32_t first_column, const ExpressionPtr& where,
                                   PlanningContext& context)
    : scan_{.relation = std::move(relation), .reads_input_keys = true},
      first_column_(first_column),
      context_(context),
      inputs_(make_row_identity(*scan_.relation, first_column)) {
  ExpressionList conjuncts;
  append_conjuncts(where, conjuncts);
  ExpressionList filters;
  for (const ExpressionPtr& conjunct : conjuncts) {
    ColumnSet columns;
    collect_columns(conjunct, columns);
    if (needs_coordinator(*conjunct) || uses_stored_key(conjunct)) {
      guard_columns(conjunct);
    } else if (absl::c_any_of(columns,
                              [&](const auto& entry) { return is_table_column(entry.first); })) {
      filters.push_back(localize_columns(conjunct));
    }
  }
  scan_.filter = make_conjunction(std::move(filters));
}

bool KeyedScanBuilder::is_table_column(uint32_t index) const {
  return index >= first_column_ && index < first_column_ + scan_.relation->columns.size() + 2;
}

ExpressionPtr KeyedScanBuilder::add_input(const ExpressionPtr& expression) {
  const bool is_column = expression->kind == ExpressionKind::kColumn;
  if (is_column && column_variables_.contains(expression->index)) {
    return column_variables_[expression->index];
  }
  inputs_.push_back(expression);
  scan_.input_variables.push_back(context_.variable_count++);
  ExpressionPtr variable = make_expression(ExpressionKind::kVariable, expression->type, {},
                                           scan_.input_variables.back());
  if (is_column) column_variables_[expression->index] = variable;
  return variable;
}

ExpressionPtr KeyedScanBuilder::localize_columns(const ExpressionPtr& expression) {
  return replace_columns(expression, [&](const Expression& column) {
    return is_table_column(column.index) ? make_column(column.index - first_column_, column.type)
                                         : add_input(make_column(column.index, column.type));
  });
}

ExpressionPtr KeyedScanBuilder::localize_expression(const ExpressionPtr& expression,
                                                    bool changes_settings) {
  if (changes_settings && expression->volatility != Volatility::kImmutable) {
    guard_columns(expression);
    return add_input(expression);
  }
  return rewrite_expression(expression, [&](const ExpressionPtr& node) -> ExpressionPtr {
    if (!needs_coordinator(*node)) return localize_columns(node);
    if (node->kind != ExpressionKind::kSubplan && node->kind != ExpressionKind::kSessionCall &&
        !is_lazy(*node)) {
      return nullptr;
    }
    guard_columns(node);
    return add_input(node);
  });
}

PlanNodePtr KeyedScanBuilder::take_locking_fragment(const ExpressionPtr& key_change_condition,
                                                    const ExpressionUses& uses) {
  LockNode lock{{kNoKeyUpdateLock}};
  if (key_change_condition) lock.key_change_condition = localize_columns(key_change_condition);
  ProjectNode projection;
  for (const ExpressionPtr& column : Pipeline::renumber_columns(uses)) {
    const bool is_stored = column->index < first_column_ + scan_.relation->columns.size();
    projection.expressions.push_back(is_stored ? localize_columns(column) : add_input(column));
  }
  return make_plan_node(std::move(projection), make_plan_node(std::move(lock), take_scan()));
}

const AggregateFunction* KeyedScanBuilder::find_bound_aggregate(size_t input_index) const {
  const size_t identity_count = inputs_.size() - scan_.input_variables.size();
  if (!scan_.filter || input_index < identity_count) return nullptr;
  const auto is_input = [&](const Expression& node) {
    return node.kind == ExpressionKind::kVariable &&
           node.index == scan_.input_variables[input_index - identity_count];
  };
  const auto is_bound = [&](const Expression& node) {
    const bool is_text_cast = node.kind == ExpressionKind::kCast && node.type.id == TypeId::kText &&
                              node.children[0]->type.id == TypeId::kVarchar;
    return is_input(is_text_cast ? *node.children[0] : node);
  };
  size_t use_count = 0;
  visit_expression(*scan_.filter, [&](const Expression& node) {
    if (is_input(node)) ++use_count;
  });
  if (use_count != 1) return nullptr;
  ExpressionList conjuncts;
  append_conjuncts(scan_.filter, conjuncts);
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (conjunct->kind != ExpressionKind::kCall) continue;
    using enum ComparisonKind;
    const ComparisonKind kind = conjunct->function->comparison.value_or(kEqual);
    if (kind == kEqual || kind == kNotEqual) continue;
    const bool is_left_operand = is_bound(*conjunct->children[0]);
    if (!is_left_operand && !is_bound(*conjunct->children[1])) continue;
    const bool is_lower_bound = is_left_operand == (kind == kLess || kind == kLessOrEqual);
    for (const auto& function : get_aggregate_overloads(is_lower_bound ? "min" : "max")) {
      const TypeId type = inputs_[input_index]->type.id;
      if (function.result_type == (type == TypeId::kVarchar ? TypeId::kText : type))
        return &function;
    }
  }
  return nullptr;
}

void KeyedScanBuilder::guard_columns(const ExpressionPtr& expression) {
  ColumnSet columns;
  collect_columns(expression, columns);
  for (const auto& [index, column] : columns) {
    // The shard and the key of a row never change.
    const bool is_identity = index >= first_column_ + scan_.relation->columns.size();
    if (!is_table_column(index) || is_identity || column_variables_.contains(index)) continue;
    // Equal values can differ, as in 1.0 and 1.00, or in the case of a citext.
    add_conjunct(make_call(get_function_overloads(kTestIdentity).front(),
                           {localize_columns(column), add_input(column)}, TypeId::kBool),
                 scan_.recheck_guard);
  }
}

}  // namespace tessera
