#include "sql/planner/disjunctions.h"

#include <absl/algorithm/container.h>

#include "sql/binder/expression_builder.h"
#include "sql/binder/select_binder.h"
#include "sql/planner/conditions.h"
#include "sql/planner/keyed_scan.h"
#include "sql/planner/restrictions.h"

namespace tessera {
namespace {

// Each part costs a round of requests.
constexpr size_t kMaxPartCount = 8;

void append_disjuncts(const ExpressionPtr& condition, ExpressionList& disjuncts) {
  if (condition->kind != ExpressionKind::kOr) return disjuncts.push_back(condition);
  for (const ExpressionPtr& child : condition->children) append_disjuncts(child, disjuncts);
}

// Returns conditions with a selective key each, whose OR is `disjunction`, or else none.
ExpressionList divide_branches(const RelationDescriptor& table, const ExpressionPtr& disjunction) {
  // The branches that list values of one column can share a scan.
  struct Part {
    std::optional<uint32_t> listed_column;
    ExpressionList branches;
  };
  ExpressionList branches;
  append_disjuncts(disjunction, branches);
  std::vector<Part> parts;
  for (const ExpressionPtr& branch : branches) {
    std::optional<uint32_t> column = find_selective_column(table, branch);
    if (!column) return {};
    const ExpressionPtr key = make_column(*column, table.columns[*column].type);
    if (derive_restriction(branch, *key).equal_values.empty()) column.reset();
    const auto part = column ? std::ranges::find(parts, column, &Part::listed_column) : parts.end();
    (part == parts.end() ? parts.emplace_back(Part{column, {}}) : *part).branches.push_back(branch);
    if (parts.size() > kMaxPartCount) return {};
  }
  ExpressionList conditions;
  for (Part& part : parts)
    conditions.push_back(make_connective(ExpressionKind::kOr, std::move(part.branches)));
  return conditions;
}

// Returns filters with a selective key each, exactly one of which accepts each row of `filter`, or
// else none.
ExpressionList split_filter(const RelationDescriptor& table, const ExpressionPtr& filter) {
  if (!filter || !filter->contains_kind(ExpressionKind::kOr) || !is_movable(*filter) ||
      find_selective_column(table, filter)) {
    return {};
  }
  ExpressionList conjuncts;
  append_conjuncts(filter, conjuncts);
  for (size_t index = 0; index < conjuncts.size(); ++index) {
    const ExpressionList parts = divide_branches(table, conjuncts[index]);
    if (parts.size() < 2) continue;
    ExpressionList filters;
    ExpressionList exclusions;
    for (const ExpressionPtr& part : parts) {
      ExpressionList conditions = exclusions;
      conditions.push_back(part);
      conjuncts[index] = make_conjunction(std::move(conditions));
      filters.push_back(make_conjunction(conjuncts));
      exclusions.push_back(
          negate_if(true, make_expression(ExpressionKind::kIsTrue, TypeId::kBool, {part})));
    }
    return filters;
  }
  return {};
}

}  // namespace

bool can_split_disjunction(const RelationDescriptor& table, const ExpressionPtr& filter) {
  return !split_filter(table, filter).empty();
}

void split_disjunction(BoundSelect& select) {
  const auto* source = std::get_if<BoundTable>(&select.source);
  if (source == nullptr || select.lock_policy) return;
  const RelationDescriptor& table = *source->relation;
  ExpressionList filters = split_filter(table, select.where);
  if (filters.empty()) return;
  const ExpressionList columns = list_scan_columns(table);
  auto operation = std::make_unique<BoundSetOperation>();
  for (ExpressionPtr& filter : filters) {
    operation->operands.emplace_back(project_source(*source, columns)).where = std::move(filter);
  }
  select.where = nullptr;
  select.source = std::move(operation);
}

}  // namespace tessera
