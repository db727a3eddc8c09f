#pragma once

#include <absl/strings/str_join.h>

#include <map>
#include <string>
#include <vector>

#include "sql/parser/parser.h"
#include "sql/planner/planner.h"
#include "unit/executor/in_memory_cluster.h"

namespace tessera {

// Parses, plans and runs statements on an InMemoryCluster. All methods throw SqlError.
class TestDatabase {
 public:
  using Lines = std::vector<std::string>;

  // If `distributes_tables`, each table is distributed by its first column.
  explicit TestDatabase(bool distributes_tables = true) : distributes_tables_(distributes_tables) {
    add_session_function("pg_sleep", {TypeId::kFloat8}, TypeId::kVoid, Volatility::kVolatile);
    add_session_function("current_user", {}, TypeId::kName, Volatility::kStable);
    add_session_function("user_function", {TypeId::kInt8}, TypeId::kText, Volatility::kVolatile)
        .state_access = StateAccess::kOpaque;
    // Returns its arguments as text.
    auto& describe = add_session_function("describe", {TypeId::kInt8, TypeId::kAny, TypeId::kText},
                                          TypeId::kText, Volatility::kStable);
    describe.argument_names = {"number", "value", "label"};
    describe.default_arguments = {Value::from_string("default")};
    cluster.function_handler = [](const SessionFunction& function, std::span<const Value> values) {
      if (function.name != "describe") return Value::from_string("");
      return Value::from_string(fmt::format(
          "{} {} {}", values[0].get_integer(),
          format_value(values[1],
                       values[1].get_kind() == ValueKind::kInteger ? TypeId::kInt8 : TypeId::kText),
          values[2].get_string()));
    };
    virtual_tables_.push_back(std::make_shared<RelationDescriptor>(RelationDescriptor{
        .name = "test_view", .columns = {{.name = "number", .type = TypeId::kInt4}}}));
  }

  [[nodiscard]] BindingContext get_context() const {
    return {tables_, virtual_tables_, session_functions_, cluster.function_context,
            &stored_expression_cache_};
  }

  [[nodiscard]] PlannedStatement plan_sql(std::string_view sql) const {
    return plan_statement(parse_statements(sql).at(0), get_context());
  }

  // Returns the result in the format of record_results.py, with the rows in the order received.
  Lines execute_sql(std::string_view sql) {
    const ast::Statement statement = std::move(parse_statements(sql).at(0));
    if (const auto* create = std::get_if<ast::CreateTableStatement>(&statement.node)) {
      create_table(*create);
      return {};
    }
    if (const auto* prepare = std::get_if<ast::PrepareStatement>(&statement.node)) {
      return prepare_statement(*prepare);
    }
    if (const auto* execute = std::get_if<ast::ExecuteStatement>(&statement.node)) {
      const auto& plan = prepared_plans_.at(execute->name);
      const auto arguments = plan_execute_arguments(*execute, plan->parameter_types, get_context());
      return execute_plan(plan, cluster.execute_plan(arguments).rows.at(0));
    }
    return execute_plan(
        plan_statement(statement, get_context(), {}, ParameterPolicy::kDeclaredOnly).plan, {});
  }

  void create_table(const ast::CreateTableStatement& statement) {
    auto relation =
        std::make_shared<RelationDescriptor>(build_relation_descriptor(statement, get_context()));
    relation->id = kFirstUserRelationId + tables_.size();
    relation->version = 1;
    if (distributes_tables_) relation->placement.kind = RelationPlacement::Kind::kHashDistributed;
    tables_.push_back(std::move(relation));
  }

  InMemoryCluster cluster;

 private:
  SessionFunctionDefinition& add_session_function(std::string name, std::vector<TypeId> types,
                                                  TypeId result_type, Volatility volatility) {
    SessionFunctionDefinition& function = session_functions_.emplace_back();
    function.name = std::move(name);
    function.argument_types = std::move(types);
    function.result_type = result_type;
    function.volatility = volatility;
    function.state_access = StateAccess::kNone;
    return function;
  }

  Lines prepare_statement(const ast::PrepareStatement& prepare) {
    std::vector<DataType> types;
    for (const ast::TypeName& name : prepare.parameter_types) types.push_back(resolve_type(name));
    const auto plan = plan_statement(*prepare.statement, get_context(), types).plan;
    prepared_plans_[prepare.name] = plan;
    std::string line = "parameters";
    for (const DataType type : plan->parameter_types) {
      line += fmt::format(" {}", get_type_oid(type.id));
    }
    return {line};
  }

  Lines execute_plan(const std::shared_ptr<const StatementPlan>& plan, Row parameters) {
    const StatementResult result = cluster.execute_plan(plan, std::move(parameters));
    if (!plan->returns_rows()) return {fmt::format("count {}", result.affected_row_count)};
    Lines header;
    for (const ResultColumn& column : plan->result_columns) {
      header.push_back(fmt::format("{}:{}", column.name, get_type_oid(column.type.id)));
    }
    Lines lines = {absl::StrJoin(header, "|")};
    for (const Row& row : result.rows) {
      Lines fields;
      for (const Value& value : row) {
        fields.push_back(format_value(value, plan->result_columns.at(fields.size()).type.id));
      }
      lines.push_back(absl::StrJoin(fields, "|"));
    }
    return lines;
  }

  bool distributes_tables_;
  mutable StoredExpressionCache stored_expression_cache_;
  std::vector<std::shared_ptr<const RelationDescriptor>> tables_;
  std::vector<std::shared_ptr<const RelationDescriptor>> virtual_tables_;
  std::vector<SessionFunctionDefinition> session_functions_;
  std::map<std::string, std::shared_ptr<const StatementPlan>> prepared_plans_;
};

}  // namespace tessera
