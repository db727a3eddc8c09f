#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/parser/parser.h"
#include "sql/planner/planner.h"

namespace tessera {

// Tables and session functions, and the plans of SQL statements over them.
class TestCatalog {
 public:
  static constexpr ShardId kUndistributedShard = 5;

  // Without `distribution_column`, the table is on kUndistributedShard.
  const RelationDescriptor& create_table(std::string_view sql,
                                         std::optional<uint32_t> distribution_column) {
    RelationDescriptor relation = build_relation_descriptor(
        std::get<ast::CreateTableStatement>(parse_statements(sql).at(0).node), get_context());
    relation.id = kFirstUserRelationId + tables.size();
    relation.version = 1;
    relation.placement = {.shard_id = kUndistributedShard};
    if (distribution_column) {
      relation.placement = {.kind = RelationPlacement::Kind::kHashDistributed,
                            .distribution_column = *distribution_column};
    }
    return *tables.emplace_back(std::make_shared<const RelationDescriptor>(std::move(relation)));
  }

  [[nodiscard]] std::shared_ptr<const StatementPlan> plan_sql(std::string_view sql) const {
    const std::vector<ast::Statement> statements = parse_statements(sql);
    if (const auto* copy = std::get_if<ast::CopyStatement>(&statements.at(0).node)) {
      return plan_copy_from(*copy, get_context()).plan;
    }
    return plan_statement(statements.at(0), get_context()).plan;
  }

  std::vector<std::shared_ptr<const RelationDescriptor>> tables;
  std::vector<SessionFunctionDefinition> session_functions;

 private:
  [[nodiscard]] BindingContext get_context() const {
    return {.tables = tables, .session_functions = session_functions};
  }
};

}  // namespace tessera
