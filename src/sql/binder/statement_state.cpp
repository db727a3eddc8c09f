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
  const bool can_be_system_catalog = name.schema.empty() || name.schema == "pg_catalog";
  for (const auto& relation : context.virtual_tables) {
    if (relation->name != name.name) continue;
    const bool is_visible =
        relation->schema != "information_schema"
            ? can_be_system_catalog
            : name.schema == relation->schema ||
                  (name.schema.empty() &&
                   std::ranges::count(context.search_path, relation->schema) > 0);
    if (is_visible) return {relation, true};
  }
  const bool is_temporary = name.schema == kTemporarySchemaAlias;
  for (const std::string& schema :
       name.schema.empty() || is_temporary ? context.search_path : std::span(&name.schema, 1)) {
    if (is_temporary && !is_temporary_schema(schema)) continue;
    for (const auto& relation : context.tables) {
      if (relation != nullptr && relation->kind != RelationKind::kType &&
          relation->kind != RelationKind::kRoutine && relation->name == name.name &&
          relation->schema == schema) {
        return {relation, false};
      }
    }
  }
  if (name.schema == "information_schema" ||
      (can_be_system_catalog && name.name.starts_with("pg_"))) {
    throw_at_position(name.position, SqlState::kFeatureNotSupported,
                      "system catalog \"{}\" is not supported", name.name);
  }
  throw_at_position(name.position, SqlState::kUndefinedTable, "relation \"{}{}{}\" does not exist",
                    name.schema, name.schema.empty() ? "" : ".", name.name);
}

}  // namespace tessera
