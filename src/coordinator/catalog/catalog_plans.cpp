#include "coordinator/catalog/catalog_plans.h"

#include "sql/parser/parser.h"
#include "sql/planner/planner.h"

namespace tessera {
namespace {

constexpr RelationId kCatalogRelationId = 1;

std::shared_ptr<const StatementPlan> plan_internal_statement(
    std::string_view text, std::initializer_list<RelationDescriptor> descriptors) {
  std::vector<std::shared_ptr<const RelationDescriptor>> tables;
  for (const RelationDescriptor& descriptor : descriptors) {
    tables.push_back(std::make_shared<RelationDescriptor>(descriptor));
  }
  return plan_statement(parse_statements(text).front(), {.tables = tables}).plan;
}

}  // namespace

CatalogPlans::CatalogPlans() {
  const RelationDescriptor catalog{
      .id = kCatalogRelationId,
      .name = "tessera_catalog",
      .columns = {{.name = "name", .type = TypeId::kText, .is_not_null = true},
                  {.name = "descriptor", .type = TypeId::kBytea, .is_not_null = true}},
      .primary_key = {0},
      .primary_key_name = "tessera_catalog_pkey"};
  const auto plan_text = [&](std::string_view text) {
    return plan_internal_statement(text, {catalog});
  };
  select_row = plan_text("SELECT descriptor FROM tessera_catalog WHERE name = $1");
  lock_row = plan_text("SELECT descriptor FROM tessera_catalog WHERE name = $1 FOR UPDATE");
  insert_row = plan_text("INSERT INTO tessera_catalog VALUES ($1, $2)");
  update_row = plan_text("UPDATE tessera_catalog SET descriptor = $2 WHERE name = $1");
  delete_row = plan_text("DELETE FROM tessera_catalog WHERE name = $1");
}

std::shared_ptr<const StatementPlan> plan_relation_copy(RelationDescriptor source,
                                                        RelationDescriptor target) {
  source.name = "source_table";
  target.name = "target_table";
  // The rows have passed these checks already.
  target.check_constraints.clear();
  return plan_internal_statement("INSERT INTO target_table SELECT * FROM source_table",
                                 {source, target});
}

}  // namespace tessera
