#include "sql/planner/restrictions.h"

#include <absl/algorithm/container.h>

namespace tessera {
namespace {

ComparisonKind swap_operands(ComparisonKind comparison) {
  switch (comparison) {
    case ComparisonKind::kLess:
      return ComparisonKind::kGreater;
    case ComparisonKind::kLessOrEqual:
      return ComparisonKind::kGreaterOrEqual;
    case ComparisonKind::kGreater:
      return ComparisonKind::kLess;
    case ComparisonKind::kGreaterOrEqual:
      return ComparisonKind::kLessOrEqual;
    default:
      return comparison;
  }
}

bool is_restricted(const ColumnRestriction& restriction) {
  return !restriction.equal_values.empty() || restriction.equal_array ||
         restriction.subquery_index || restriction.lower_bound || restriction.upper_bound;
}

// Derives what conditions imply about one column. A restriction only has to hold for every matching
// row, because the scan still evaluates the whole filter, so any conjunct can be left unused.
class RestrictionBuilder {
 public:
  RestrictionBuilder(uint32_t column_index, TypeId column_type)
      : column_index_(column_index), column_type_(column_type) {}

  [[nodiscard]] ColumnRestriction derive_restriction(const Expression& condition) const {
    ColumnRestriction restriction{.column_index = column_index_};
    add_conjunct(condition, restriction);
    return restriction;
  }

 private:
  void add_conjunct(const Expression& condition, ColumnRestriction& restriction) const {
    const ExpressionList& children = condition.children;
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
        }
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
      if (branch_values.empty()) return;
      absl::c_move(branch_values, std::back_inserter(values));
    }
    add_equal_values(std::move(values), restriction);
  }

  void add_comparison(const Expression& operand, ComparisonKind comparison,
                      const ExpressionPtr& value, ColumnRestriction& restriction) const {
    if (!is_column(operand) || !is_key_value(*value)) return;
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
    if (operand.kind == ExpressionKind::kColumn) return operand.index == column_index_;
    return operand.kind == ExpressionKind::kCast && operand.type.typmod == kNoTypmod &&
           is_column(*operand.children[0]) && can_convert_exactly(operand.type.id, column_type_) &&
           find_cast(operand.children[0]->type, operand.type, CastContext::kImplicit);
  }

  [[nodiscard]] bool is_key_value(const Expression& value) const {
    return value.is_row_independent() && can_convert_exactly(value.type.id, column_type_);
  }

  uint32_t column_index_;
  TypeId column_type_;
};

bool has_one_value(const ScanNode& scan, uint32_t column_index) {
  return absl::c_any_of(scan.restrictions, [&](const ColumnRestriction& restriction) {
    return restriction.column_index == column_index && restriction.equal_values.size() == 1;
  });
}

}  // namespace

ScanNode build_scan(std::shared_ptr<const RelationDescriptor> relation, ExpressionPtr filter) {
  ScanNode scan{.relation = std::move(relation), .filter = std::move(filter)};
  if (scan.filter == nullptr) return scan;
  const RelationDescriptor& table = *scan.relation;
  const auto restrict_column = [&](uint32_t index) {
    ColumnRestriction restriction =
        RestrictionBuilder(index, table.columns[index].type.id).derive_restriction(*scan.filter);
    if (is_restricted(restriction)) scan.restrictions.push_back(std::move(restriction));
  };
  scan.restrictions.reserve(table.primary_key.size());
  for (const uint32_t index : table.primary_key) restrict_column(index);
  // A primary key contains the distribution column.
  if (table.primary_key.empty() && table.is_hash_distributed()) {
    restrict_column(table.placement.distribution_column);
  }
  return scan;
}

// Key columns are never NULL, so NULLS FIRST has no effect.
bool is_scan_sorted_by(const ScanNode& scan, std::span<const SortKey> keys) {
  std::span<const uint32_t> key_columns = scan.relation->primary_key;
  if (key_columns.empty()) return keys.empty();
  for (const SortKey& key : keys) {
    while (!key_columns.empty() && has_one_value(scan, key_columns[0])) {
      key_columns = key_columns.subspan(1);
    }
    // The earlier keys identify a row.
    if (key_columns.empty()) return true;
    if (key.expression->kind != ExpressionKind::kColumn) return false;
    if (has_one_value(scan, key.expression->index)) continue;
    if (key.is_descending || key.expression->index != key_columns[0]) return false;
    key_columns = key_columns.subspan(1);
  }
  return true;
}

}  // namespace tessera
