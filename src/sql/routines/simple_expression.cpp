#include "sql/routines/simple_expression.h"

#include "sql/functions/internal_functions.h"

namespace tessera::procedural {
namespace {

ExpressionPtr find_simple_expression(const StatementPlan& plan) {
  if (!plan.subqueries.empty() || !plan.ctes.empty() || plan.has_session_calls ||
      plan.result_columns.size() != 1)
    return nullptr;
  const auto* project = std::get_if<ProjectNode>(&plan.root->operation);
  const PlanNode& source = project != nullptr ? *plan.root->inputs[0] : *plan.root;
  const auto* values = std::get_if<ValuesNode>(&source.operation);
  if (values == nullptr || values->rows.size() != 1) return nullptr;
  if (project == nullptr) return values->rows[0][0];
  return values->rows[0].empty() ? project->expressions[0] : nullptr;
}

// If `expression` is `$n || element`, and `element` does not use $n, returns the index of $n.
std::optional<uint32_t> find_appended_parameter(const ExpressionPtr& expression) {
  if (!expression || expression->kind != ExpressionKind::kCall ||
      (expression->function->name != "||" && expression->function->name != "array_append"))
    return std::nullopt;
  const Expression& array = *expression->children[0];
  const Expression& element = *expression->children[1];
  bool is_append = array.kind == ExpressionKind::kParameter &&
                   get_element_type(array.type.id) == element.type.id;
  visit_expression(element, [&](const Expression& node) {
    is_append &= node.kind != ExpressionKind::kParameter || node.index != array.index;
  });
  return is_append ? std::optional(array.index) : std::nullopt;
}

// Returns the subscript if `node` is `$n[subscript]`, with or without the binder's test for NULL.
ExpressionPtr find_parameter_subscript(const Expression& node) {
  if (node.children.size() != 2 || node.children[0]->kind != ExpressionKind::kParameter)
    return nullptr;
  const Expression* call = &node;
  if (node.kind == ExpressionKind::kLet) {
    const ExpressionList& branches = node.children[1]->children;
    if (node.children[1]->kind != ExpressionKind::kCase || branches.size() != 3 ||
        branches[0]->kind != ExpressionKind::kIsNull || branches[2]->children.size() != 2 ||
        branches[2]->children[0]->kind != ExpressionKind::kLetValue)
      return nullptr;
    call = branches[2].get();
  }
  const bool is_read =
      call->kind == ExpressionKind::kCall && call->function->name == kGetArrayElement;
  return is_read ? call->children[1] : nullptr;
}

ExpressionPtr replace_element_reads(const ExpressionPtr& root, size_t parameter_count,
                                    std::vector<SimpleExpression::ElementRead>& reads) {
  return rewrite_expression(root, [&](const ExpressionPtr& node) -> ExpressionPtr {
    ExpressionPtr subscript = find_parameter_subscript(*node);
    if (!subscript) return nullptr;
    subscript = replace_element_reads(subscript, parameter_count, reads);
    if (!is_arithmetic_expression(*subscript)) return node;
    reads.push_back({node->children[0]->index, subscript});
    return make_parameter(parameter_count + reads.size() - 1, node->type);
  });
}

}  // namespace

std::shared_ptr<const SimpleExpression> analyze_simple_expression(
    const StatementPlan& plan, std::span<const DataType> parameter_types) {
  SimpleExpression simple{find_simple_expression(plan)};
  if (!simple.root) return nullptr;
  simple.is_arithmetic = is_arithmetic_expression(*simple.root);
  // The assignment would apply a type modifier to the new element.
  if (const std::optional<uint32_t> index = find_appended_parameter(simple.root);
      index && parameter_types[*index].typmod == kNoTypmod)
    simple.appended_array_index = index;
  std::vector<SimpleExpression::ElementRead>& reads = simple.element_reads;
  simple.element_root = replace_element_reads(simple.root, parameter_types.size(), reads);
  visit_expression(*simple.element_root, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kParameter &&
        std::ranges::count(reads, node.index, &SimpleExpression::ElementRead::parameter_index) > 0)
      reads.clear();
  });
  return std::make_shared<SimpleExpression>(std::move(simple));
}

bool is_arithmetic_expression(const Expression& root) {
  constexpr uint32_t kMaxNodeCount = 256;
  return root.node_count <= kMaxNodeCount && !root.can_suspend() &&
         root.volatility != Volatility::kVolatile && get_type_info(root.type.id).length > 0 &&
         std::ranges::all_of(root.children,
                             [](const auto& child) { return is_arithmetic_expression(*child); });
}

}  // namespace tessera::procedural
