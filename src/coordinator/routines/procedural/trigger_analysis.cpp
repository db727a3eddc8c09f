#include "coordinator/routines/procedural/trigger_analysis.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "coordinator/routines/session_functions.h"
#include "sql/binder/binder.h"
#include "sql/functions/registry.h"
#include "sql/plan/plan_traversal.h"

namespace tessera::procedural {
namespace {

bool is_builtin_without_effects(std::string_view name) {
  const auto functions = get_session_functions();
  const auto function = std::ranges::find(functions, name, &SessionFunctionDefinition::name);
  return function != functions.end() ? function->volatility != Volatility::kVolatile
                                     : !get_function_overloads(name).empty();
}

// Each add_ function returns false if its argument rules out `has_only_expressions`.
class TriggerAnalyzer {
 public:
  explicit TriggerAnalyzer(const Routine& routine) : routine_(routine) {}

  TriggerAnalysis analyze_routine() {
    result_.has_only_expressions =
        add_statement(routine_.body) &&
        std::ranges::all_of(routine_.variables, [&](const Variable& variable) {
          return !variable.default_value || add_expression(*variable.default_value);
        });
    return std::move(result_);
  }

 private:
  [[nodiscard]] bool is_trigger_variable(VariableIndex index) const {
    return routine_.variables[index].origin == Variable::Origin::kTrigger;
  }

  bool add_name(const ast::TableName& name) {
    if (!name.is_function) return name.is_type;
    if (name.is_field && !name.row_name.empty() &&
        std::ranges::count(routine_.variables, name.row_name, &Variable::name) > 0)
      return true;
    if (name.schema.empty()) result_.unqualified_function_names.insert(name.name);
    if (name.is_field && !is_builtin_function_name(get_session_functions(), name.name)) return true;
    return (name.schema.empty() || name.schema == "pg_catalog") &&
           is_builtin_without_effects(name.name);
  }

  bool add_expression(const EmbeddedSql& sql) {
    return std::ranges::all_of(parse_embedded_sql(sql).referenced_tables,
                               [&](const ast::TableName& name) { return add_name(name); });
  }

  bool add_assignment(const Assignment& assignment) {
    if (assignment.path.empty()) {
      result_.can_replace_row |= is_trigger_variable(assignment.variable);
    } else {
      result_.assigned_fields.insert(assignment.path.front().field);
    }
    return std::ranges::count(assignment.path, "", &Indirection::field) == 0 &&
           add_expression(assignment.value);
  }

  bool add_return(const Return& node) {
    if (!node.value) return true;
    const bool is_known_row = node.variable ? is_trigger_variable(*node.variable)
                                            : absl::EqualsIgnoreCase(node.value->text, "null");
    result_.can_replace_row |= !is_known_row;
    return add_expression(*node.value);
  }

  bool add_statements(const StatementList& list) {
    return std::ranges::all_of(list, [&](const Statement& next) { return add_statement(next); });
  }

  bool add_statement(const Statement& statement) {
    const auto add_sql = [&](const EmbeddedSql& sql) { return add_expression(sql); };
    const auto add_branch = [&](const Branch& branch) {
      return add_expression(branch.condition) && add_statements(branch.body);
    };
    return std::visit(
        Overloaded{[&](const Block& block) {
                     return block.handlers.empty() && add_statements(block.body);
                   },
                   [&](const Assignment& assignment) { return add_assignment(assignment); },
                   [&](const If& node) {
                     return std::ranges::all_of(node.branches, add_branch) &&
                            add_statements(node.else_body);
                   },
                   [&](const Return& node) { return add_return(node); },
                   [&](const Raise& raise) {
                     return raise.level == Raise::Level::kException &&
                            std::ranges::all_of(raise.arguments, add_sql) &&
                            std::ranges::all_of(raise.options, add_sql, &Raise::Option::value);
                   },
                   [](const auto& /*other*/) { return false; }},
        statement.node);
  }

  const Routine& routine_;
  TriggerAnalysis result_;
};

}  // namespace

TriggerAnalysis analyze_trigger_function(const Routine& routine) {
  return TriggerAnalyzer(routine).analyze_routine();
}

}  // namespace tessera::procedural
