#include "sql/planner/restrictions.h"

#include <absl/algorithm/container.h>

#include "sql/binder/implication.h"
#include "sql/executor/restrictions.h"

namespace tessera {
namespace {

// Derives what conditions imply about one column or index key. A restriction only has to hold for
// every matching row, because the scan still evaluates the whole filter, so any conjunct can be
// left unused.
class RestrictionBuilder {
 public:
  explicit RestrictionBuilder(const Expression& key) : key_(key), column_type_(key.type.id) {}

  [[nodiscard]] ColumnRestriction derive_restriction(const Expression& condition) const {
    ColumnRestriction restriction{.column_index = key_.index};
    add_conjunct(condition, restriction);
    return restriction;
  }

 private:
  void add_conjunct(const Expression& condition, ColumnRestriction& restriction) const {
    const ExpressionList& children = condition.children;
    const bool is_negated = condition.kind == ExpressionKind::kNot;
    if (column_type_ == TypeId::kBool && is_column(is_negated ? *children[0] : condition)) {
      return add_equal_values({make_constant(Value::from_bool(!is_negated), TypeId::kBool)},
                              restriction);
    }
    switch (condition.kind) {
      case ExpressionKind::kAnd:
        for (const ExpressionPtr& child : children) add_conjunct(*child, restriction);
        return;
      case ExpressionKind::kOr:
        return add_disjunction(children, restriction);
      case ExpressionKind::kCall:
        if (const auto comparison = condition.function->comparison) {
          add_comparison(*children[0], *comparison, children[1], restriction);
          add_comparison(*children[1], swap_operands(*comparison), children[0], restriction);
        } else if (condition.function->name == "~~" && is_column(*children[0]) &&
                   is_key_value(*children[1]) &&
                   (column_type_ == TypeId::kText || column_type_ == TypeId::kVarchar)) {
          restriction.like_pattern = children[1];
        }
        return;
      case ExpressionKind::kNot:
        restriction.is_not_null |=
            children[0]->kind == ExpressionKind::kIsNull && is_column(*children[0]->children[0]);
        return;
      case ExpressionKind::kIsNull:
        restriction.is_null |= is_column(*children[0]);
        return;
      case ExpressionKind::kInList:
        if (is_column(*children[0]) &&
            std::all_of(children.begin() + 1, children.end(),
                        [&](const ExpressionPtr& value) { return is_key_value(*value); })) {
          add_equal_values({children.begin() + 1, children.end()}, restriction);
        }
        return;
      case ExpressionKind::kArrayComparison:
        if (condition.index == 0 && condition.function->comparison == ComparisonKind::kEqual &&
            is_column(*children[0]) && children[1]->is_row_independent() &&
            can_convert_exactly(get_element_type(children[1]->type.id), column_type_)) {
          restriction.equal_array = children[1];
        }
        return;
      case ExpressionKind::kInSubquery:
        // The subquery's column is comparable with the operand, so they have one representation.
        if (const TypeId type = children[0]->type.id; is_column(*children[0])) {
          restriction.subquery_index = condition.index;
          restriction.subquery_type = is_integer_type(type) ? TypeId::kInt8 : type;
        }
        return;
      default:
        return;
    }
  }

  void add_disjunction(const ExpressionList& branches, ColumnRestriction& restriction) const {
    ExpressionList values;
    for (const ExpressionPtr& branch : branches) {
      ExpressionList branch_values = derive_restriction(*branch).equal_values;
      if (branch_values.empty()) return add_common_bound(branches, restriction);
      absl::c_move(branch_values, std::back_inserter(values));
    }
    add_equal_values(std::move(values), restriction);
  }

  // For keyset pagination, such as a > 5 OR (a = 5 AND b > 7). Branches that are closed ranges are
  // left to split_disjunction.
  void add_common_bound(const ExpressionList& branches, ColumnRestriction& restriction) const {
    constexpr size_t kMaxBranchCount = 8;
    if (branches.size() > kMaxBranchCount) return;
    ExpressionList lower_bounds;
    ExpressionList upper_bounds;
    for (const ExpressionPtr& branch : branches) {
      // Nested disjunctions would be derived twice at each level.
      if (branch->height > kMaxBranchCount) return;
      const ColumnRestriction part = derive_restriction(*branch);
      const bool has_value = part.equal_values.size() == 1;
      lower_bounds.push_back(has_value ? part.equal_values[0] : part.lower_bound);
      upper_bounds.push_back(has_value ? part.equal_values[0] : part.upper_bound);
    }
    const auto are_comparable = [](const ExpressionList& bounds) {
      return absl::c_all_of(bounds, [&](const ExpressionPtr& bound) {
        return bound && bound->type.id == bounds[0]->type.id;
      });
    };
    const bool is_lower = are_comparable(lower_bounds);
    ExpressionPtr& bound = is_lower ? restriction.lower_bound : restriction.upper_bound;
    if (bound || is_lower == are_comparable(upper_bounds)) return;
    const ExpressionList& bounds = is_lower ? lower_bounds : upper_bounds;
    bound = make_expression(is_lower ? ExpressionKind::kLeast : ExpressionKind::kGreatest,
                            bounds[0]->type.id, bounds);
    restriction.is_not_null = true;
  }

  void add_comparison(const Expression& operand, ComparisonKind comparison,
                      const ExpressionPtr& value, ColumnRestriction& restriction) const {
    if (!is_column(operand) || !is_key_value(*value)) return;
    restriction.is_not_null = true;
    switch (comparison) {
      case ComparisonKind::kEqual:
        return add_equal_values({value}, restriction);
      case ComparisonKind::kGreater:
      case ComparisonKind::kGreaterOrEqual:
        restriction.lower_bound = value;
        restriction.is_lower_inclusive = comparison == ComparisonKind::kGreaterOrEqual;
        return;
      case ComparisonKind::kLess:
      case ComparisonKind::kLessOrEqual:
        restriction.upper_bound = value;
        restriction.is_upper_inclusive = comparison == ComparisonKind::kLessOrEqual;
        return;
      case ComparisonKind::kNotEqual:
        return;
    }
  }

  // Keeps the shortest list.
  static void add_equal_values(ExpressionList values, ColumnRestriction& restriction) {
    if (restriction.equal_values.empty() || values.size() < restriction.equal_values.size()) {
      restriction.equal_values = std::move(values);
    }
  }

  // Whether `operand` is the column, possibly under casts that preserve its values and their order.
  [[nodiscard]] bool is_column(const Expression& operand) const {
    if (operand.kind == ExpressionKind::kColumn)
      return key_.kind == ExpressionKind::kColumn && operand.index == key_.index;
    if (are_expressions_equal(operand, key_)) return true;
    return operand.kind == ExpressionKind::kCast && operand.type.typmod == kNoTypmod &&
           is_column(*operand.children[0]) && can_convert_exactly(operand.type.id, column_type_) &&
           find_cast(operand.children[0]->type, operand.type, CastContext::kImplicit);
  }

  [[nodiscard]] bool is_key_value(const Expression& value) const {
    return value.is_row_independent() && can_convert_exactly(value.type.id, column_type_);
  }

  const Expression& key_;
  TypeId column_type_;
};

ColumnRestriction derive_column_restriction(const RelationDescriptor& table,
                                            const ExpressionPtr& filter, uint32_t column_index) {
  return derive_restriction(filter, *make_column(column_index, table.columns[column_index].type));
}

bool covers_all_rows(const RelationDescriptor& table, const IndexDescriptor& index) {
  return table.is_covered(index.partition_oid) && index.state == IndexState::kValid &&
         index.predicate.empty() && !index.is_inverted && !index.is_exclusion;
}

}  // namespace

bool is_restricted(const ColumnRestriction& restriction) {
  return !restriction.equal_values.empty() || restriction.equal_array ||
         restriction.subquery_index || restriction.lower_bound || restriction.upper_bound ||
         restriction.like_pattern || restriction.is_null;
}

ColumnRestriction derive_restriction(const ExpressionPtr& filter, const Expression& key) {
  return filter ? RestrictionBuilder(key).derive_restriction(*filter) : ColumnRestriction{};
}

std::optional<uint32_t> find_selective_column(const RelationDescriptor& table,
                                              const ExpressionPtr& filter) {
  const auto is_selective = [&](std::optional<uint32_t> column, bool has_order) {
    if (!column || table.columns[*column].type.id == TypeId::kBool) return false;
    const ColumnRestriction restriction = derive_column_restriction(table, filter, *column);
    return is_equality(&restriction) ||
           (has_order && restriction.lower_bound && restriction.upper_bound);
  };
  if (table.is_hash_distributed() && is_selective(table.placement.distribution_column, false))
    return table.placement.distribution_column;
  if (!table.primary_key.empty() && is_selective(table.primary_key[0], true))
    return table.primary_key[0];
  for (const IndexDescriptor& index : table.indexes) {
    if (covers_all_rows(table, index) && is_selective(index.keys[0].column, true))
      return index.keys[0].column;
  }
  return std::nullopt;
}

bool is_leading_key_column(const RelationDescriptor& table, uint32_t column_index) {
  return (!table.primary_key.empty() && table.primary_key[0] == column_index) ||
         absl::c_any_of(table.indexes, [&](const IndexDescriptor& index) {
           return covers_all_rows(table, index) && index.keys[0].column == column_index;
         });
}

bool selects_one_row(const RelationDescriptor& table, const ExpressionPtr& filter) {
  const auto has_one_value = [&](std::optional<uint32_t> column) {
    return column && derive_column_restriction(table, filter, *column).equal_values.size() == 1;
  };
  return (!table.primary_key.empty() && absl::c_all_of(table.primary_key, has_one_value)) ||
         absl::c_any_of(table.indexes, [&](const IndexDescriptor& index) {
           return covers_all_rows(table, index) && index.has_unique_entries() &&
                  std::ranges::all_of(index.keys, has_one_value, &IndexKey::column);
         });
}

ScanNode build_scan(std::shared_ptr<const RelationDescriptor> relation, ExpressionPtr filter) {
  ScanNode scan{.relation = std::move(relation), .filter = std::move(filter)};
  if (scan.filter == nullptr) return scan;
  const RelationDescriptor& table = *scan.relation;
  // A filter sees only stored columns. A whole row tests the shard column, which is never NULL
  // here.
  scan.filter = rewrite_expression(scan.filter, [&](const ExpressionPtr& node) {
    const bool is_shard_column =
        node->kind == ExpressionKind::kColumn && node->index == table.columns.size();
    return is_shard_column ? make_constant(Value::from_integer(0), node->type) : nullptr;
  });
  const auto restrict_column = [&](uint32_t index) {
    ColumnRestriction restriction = derive_column_restriction(table, scan.filter, index);
    if (is_restricted(restriction)) scan.restrictions.push_back(std::move(restriction));
  };
  scan.restrictions.reserve(table.primary_key.size());
  for (const uint32_t index : table.primary_key) restrict_column(index);
  if (table.is_hash_distributed() &&
      !absl::c_linear_search(table.primary_key, table.placement.distribution_column)) {
    restrict_column(table.placement.distribution_column);
  }
  if (!table.partitioning) return scan;
  for (const uint32_t index : table.partitioning.list_key_columns(table.oid)) {
    if (std::ranges::count(scan.restrictions, index, &ColumnRestriction::column_index) == 0)
      restrict_column(index);
  }
  return scan;
}

}  // namespace tessera
