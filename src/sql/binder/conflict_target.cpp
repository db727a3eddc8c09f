#include "sql/binder/conflict_target.h"

#include <set>

#include "sql/binder/errors.h"

namespace tessera {

void validate_conflict_target(const RelationDescriptor& relation,
                              const ast::OnConflictClause& clause) {
  if (const std::string& name = clause.constraint_name; !name.empty()) {
    if (name == relation.primary_key_name) return;
    if (std::ranges::count(relation.check_constraints, name, &CheckConstraint::name) > 0) {
      throw SqlError(SqlState::kWrongObjectType,
                     "constraint in ON CONFLICT clause has no associated index");
    }
    throw SqlError(SqlState::kUndefinedObject, R"(constraint "{}" for table "{}" does not exist)",
                   name, relation.name);
  }
  std::set<uint32_t> indexes;
  for (const ast::ColumnName& column : clause.columns) {
    const std::optional<uint32_t> index = relation.find_column(column.name);
    if (!index) {
      throw_at_position(column.position, SqlState::kUndefinedColumn, "column \"{}\" does not exist",
                        column.name);
    }
    indexes.insert(*index);
  }
  if (!indexes.empty() && !std::ranges::is_permutation(indexes, relation.primary_key)) {
    throw SqlError(
        SqlState::kInvalidColumnReference,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }
}

}  // namespace tessera
