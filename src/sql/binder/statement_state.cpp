#include "sql/binder/statement_state.h"

#include "sql/binder/errors.h"

namespace tessera {

void StatementState::count_plan_level() {
  constexpr size_t kMaxPlanLevelCount = 1000;
  if (++plan_level_count <= kMaxPlanLevelCount) return;
  throw SqlError(SqlState::kStatementTooComplex, "statement is too complex")
      .with_detail(fmt::format(
          "It has more than {} joins, windows, correlated subqueries and queries within WITH.",
          kMaxPlanLevelCount));
}

ResolvedTable resolve_table(const BindingContext& context, const ast::TableName& name) {
  if (name.schema != "public") {
    for (const auto& relation : context.virtual_tables) {
      if (relation->name == name.name) return {relation, true};
    }
  }
  if (name.schema != "pg_catalog") {
    for (const auto& relation : context.tables) {
      if (relation != nullptr && relation->name == name.name) return {relation, false};
    }
  }
  if (name.schema != "public" && name.name.starts_with("pg_")) {
    throw_at_position(name.position, SqlState::kFeatureNotSupported,
                      "system catalog \"{}\" is not supported", name.name);
  }
  throw_at_position(name.position, SqlState::kUndefinedTable, "relation \"{}{}{}\" does not exist",
                    name.schema, name.schema.empty() ? "" : ".", name.name);
}

}  // namespace tessera
