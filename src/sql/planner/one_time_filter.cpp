#include "sql/planner/one_time_filter.h"

#include "sql/planner/row_demand.h"

namespace tessera {
namespace {

void move_independent_conjuncts(ExpressionPtr& condition, ExpressionPtr& filter) {
  ExpressionList conjuncts;
  append_conjuncts(std::exchange(condition, nullptr), conjuncts);
  for (ExpressionPtr& conjunct : conjuncts) {
    ExpressionPtr& target = conjunct->is_row_independent() ? filter : condition;
    add_conjunct(std::move(conjunct), target);
  }
}

void move_join_conjuncts(BoundSource& source, ExpressionPtr& filter) {
  auto* join = std::get_if<std::unique_ptr<BoundJoin>>(&source);
  if (join == nullptr) return;
  const JoinKind kind = (*join)->kind;
  if (kind == JoinKind::kInner || kind == JoinKind::kLeft)
    move_join_conjuncts((*join)->left.source, filter);
  if (kind == JoinKind::kInner || kind == JoinKind::kRight)
    move_join_conjuncts((*join)->right.source, filter);
  if (kind == JoinKind::kInner) move_independent_conjuncts((*join)->condition, filter);
}

}  // namespace

ExpressionPtr take_one_time_filter(BoundSource& source, ExpressionPtr& where,
                                   const PlanningContext& context) {
  if (!context.session_accesses.has_side_effects() ||
      (!has_effectful_call(where) && !has_side_effects(source, context))) {
    return nullptr;
  }
  ExpressionPtr filter;
  move_join_conjuncts(source, filter);
  move_independent_conjuncts(where, filter);
  return filter;
}

void add_one_time_filter(ExpressionPtr filter, const ExpressionUses& later_uses,
                         Pipeline& pipeline) {
  if (filter == nullptr) return;
  pipeline.gather_columns(later_uses);
  // LIMIT 0 does not read its input.
  const DataType type = TypeId::kInt8;
  pipeline.add_operator(
      LimitNode{.count = make_expression(ExpressionKind::kCase, type,
                                         {std::move(filter), make_constant({}, type),
                                          make_constant(Value::from_integer(0), type)})});
}

}  // namespace tessera
