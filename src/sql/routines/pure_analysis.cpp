#include "sql/routines/pure_analysis.h"

#include <set>

#include "catalog/routines.h"
#include "sql/binder/routine_body.h"
#include "sql/functions/polymorphism.h"
#include "sql/parser/parser.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/session_accesses.h"
#include "sql/procedural/parser.h"
#include "sql/routines/pure_aliases.h"
#include "sql/routines/pure_interpreter.h"

namespace tessera {
namespace procedural {
namespace {

// An expression or a query, and where its result goes.
struct SqlUse {
  const EmbeddedSql* sql = nullptr;
  // For a query.
  const TargetList* row_targets = nullptr;
  // For an expression.
  std::optional<VariableIndex> variable{};
  bool is_result = false;
};

// Visits the SQL of a body in the order of its text. Throws 0A000 at a statement that needs a
// session.
class SqlVisitor {
 public:
  SqlVisitor(const Routine& routine, absl::FunctionRef<void(const SqlUse&)> visit)
      : routine_(routine), visit_(visit) {}

  void visit_statements(std::span<const Statement> statements) {
    for (const Statement& statement : statements) {
      std::visit(
          [&]<typename Node>(const Node& node) {
            if constexpr (requires { this->visit_node(node); }) {
              this->visit_node(node);
            } else {
              throw make_impurity_error(describe_statement(statement));
            }
          },
          statement.node);
    }
  }

 private:
  void visit_optional(const std::optional<EmbeddedSql>& sql, SqlUse use = {}) {
    if (!sql) return;
    use.sql = &*sql;
    visit_(use);
  }
  void visit_branches(std::span<const Branch> branches) {
    for (const Branch& branch : branches) {
      visit_({&branch.condition});
      visit_statements(branch.body);
    }
  }

  void visit_node(const Block& block) {
    for (const VariableIndex index : block.variables)
      visit_optional(routine_.variables[index].default_value, {.variable = index});
    visit_statements(block.body);
    for (const ExceptionHandler& handler : block.handlers) visit_statements(handler.body);
  }
  void visit_node(const procedural::Assignment& assignment) {
    for (const Indirection& step : assignment.path) {
      visit_optional(step.lower_bound);
      visit_optional(step.upper_bound);
    }
    visit_(
        {.sql = &assignment.value,
         .variable = assignment.path.empty() ? std::optional(assignment.variable) : std::nullopt});
  }
  void visit_node(const If& statement) {
    visit_branches(statement.branches);
    visit_statements(statement.else_body);
  }
  void visit_node(const Case& statement) {
    visit_optional(statement.operand, {.variable = statement.operand_variable});
    visit_branches(statement.branches);
    if (statement.else_body) visit_statements(*statement.else_body);
  }
  void visit_node(const Loop& loop) {
    std::visit(Overloaded{[](const EndlessLoop& /*control*/) {},
                          [&](const WhileLoop& control) { visit_({&control.condition}); },
                          [&](const IntegerLoop& control) {
                            visit_({&control.first});
                            visit_({&control.last});
                            visit_optional(control.step);
                          },
                          [&](const QueryLoop& control) {
                            visit_({&get_static_query(control.query), &control.targets});
                          },
                          [&](const CursorLoop& /*control*/) { get_static_query(loop.control); },
                          [&](const ArrayLoop& control) { visit_({&control.array}); }},
               loop.control);
    visit_statements(loop.body);
  }
  void visit_node(const Exit& exit) { visit_optional(exit.condition); }
  void visit_node(const Return& statement) { visit_optional(statement.value, {.is_result = true}); }
  void visit_node(const ReturnQuery& statement) {
    visit_({.sql = &get_static_query(statement.query), .is_result = true});
  }
  void visit_node(const Raise& raise) {
    for (const EmbeddedSql& argument : raise.arguments) visit_({&argument});
    for (const Raise::Option& option : raise.options) visit_({&option.value});
  }
  void visit_node(const Assert& assertion) {
    visit_({&assertion.condition});
    visit_optional(assertion.message);
  }
  void visit_node(const SqlCommand& command) {
    visit_({&command.sql, command.into ? &command.into->targets : nullptr});
  }
  static void visit_node(const GetDiagnostics& /*diagnostics*/) {}

  const Routine& routine_;
  absl::FunctionRef<void(const SqlUse&)> visit_;
};

bool is_resource_error(const SqlError& error) {
  return error.sqlstate == SqlState::kQueryCanceled || error.sqlstate == SqlState::kOutOfMemory;
}

// Gives each variable the type that it would have in a call, and plans each statement with those.
class PurityAnalyzer {
 public:
  PurityAnalyzer(const RelationDescriptor& linked, Collation default_collation)
      : program_(linked, default_collation) {}

  // With `has_guessed_types`, most errors can be due to `parameter_types`.
  void analyze_call(uint32_t oid, const std::vector<DataType>& parameter_types,
                    DataType result_type, bool has_guessed_types) {
    if (!visited_oids_.insert(oid).second) return;
    PureRoutine& routine = program_.load_routine(oid);
    const RoutineDefinition& definition = routine.entry->get_routine();
    for (const std::string& setting : definition.settings) {
      const std::string_view name = split_routine_setting(setting).first;
      if (name != "search_path") throw make_impurity_error(fmt::format("SET {}", name));
    }
    const PureProgram::Frame frame(program_, routine);
    PureInterpreter interpreter(program_, routine, {&definition, parameter_types, result_type},
                                frame.get_evaluator());
    run_synchronously(interpreter.initialize_variables({}));
    const Call call{routine, interpreter, frame.get_evaluator(), result_type, has_guessed_types};
    const auto analyze = [&](const SqlUse& use) {
      try {
        analyze_sql(call, use);
      } catch (const SqlError& error) {
        // PostgreSQL reports any other error only if the statement runs.
        if (is_resource_error(error) ||
            (error.sqlstate == SqlState::kFeatureNotSupported &&
             (!has_guessed_types || error.message == make_impurity_error(kTableRead).message)))
          throw;
      }
    };
    SqlVisitor(routine.syntax, analyze).visit_statements({&routine.syntax.body, 1});
  }

  bool depends_on_context = false;

 private:
  struct Call {
    const PureRoutine& routine;
    PureInterpreter& interpreter;
    ScalarEvaluator& evaluator;
    DataType result_type;
    bool has_guessed_types = false;
  };

  void analyze_sql(const Call& call, const SqlUse& use) {
    Row parameters;
    const PureStatement& statement =
        call.interpreter.get_sql_runner().bind_statement(*use.sql, parameters);
    const StatementPlan& plan = *statement.plan;
    visit_plan_expressions(plan, [&](const Expression& root) { analyze_expression(call, root); });
    VariableStore& variables = call.interpreter.get_variables();
    const std::vector<ResultColumn>& columns = plan.result_columns;
    if (use.row_targets != nullptr) {
      const TargetList& targets = *use.row_targets;
      for (size_t index = 0; index < std::min(targets.size(), columns.size()); ++index)
        analyze_conversion(call, columns[index].type, variables.get_type(targets[index]));
      // It gives a record its fields.
      run_synchronously(variables.assign_row(targets, {}, columns));
    }
    if (columns.size() != 1) return;
    // The text of a constant, such as NULL or an ISO date, has one meaning in practice.
    const bool is_constant = statement.simple_expression &&
                             statement.simple_expression->root->kind == ExpressionKind::kConstant;
    if (use.is_result && !is_constant) analyze_conversion(call, columns[0].type, call.result_type);
    if (!use.variable) return;
    const DataType type = variables.get_type({.variable = *use.variable});
    if (type.id == TypeId::kRecord || type.id == TypeId::kUnknown) {
      variables.set_value(*use.variable, {{}, columns[0].type});
    } else if (!is_constant) {
      analyze_conversion(call, columns[0].type, type);
    }
  }

  void analyze_expression(const Call& call, const Expression& root) {
    depends_on_context |= depends_on_time_settings(root) || depends_on_search_settings(root);
    visit_expression(root, [&](const Expression& node) {
      depends_on_context |=
          node.function != nullptr && node.function->volatility == Volatility::kVolatile;
      if (is_session_call(node, kAliasResolverName)) {
        const Expression& alias = *node.children[0];
        resolve_pure_alias(program_.create_binding_context(call.routine), node.type.id,
                           alias.kind == ExpressionKind::kConstant ? alias.value : Value());
      }
      if (const auto& callee = node.user_function) {
        analyze_call(callee->routine->oid, callee->parameter_types, callee->value_type,
                     call.has_guessed_types);
      }
    });
  }

  void analyze_conversion(const Call& call, DataType source, DataType target) {
    if (is_record_type(target.id) || target.id == TypeId::kRecord || target.id == TypeId::kVoid ||
        !ScalarEvaluator::needs_conversion({{}, source}, target))
      return;
    ExpressionPtr conversion = call.evaluator.find_or_bind_conversion(source, target);
    if (!conversion) conversion = call.evaluator.find_or_bind_conversion(TypeId::kText, target);
    depends_on_context |= depends_on_time_settings(*conversion);
  }

  PureProgram program_;
  std::set<uint32_t> visited_oids_;
};

// Returns one of the types that the polymorphic `type` stands for.
DataType choose_example_type(DataType type) {
  if (type.id == TypeId::kRecord || !is_polymorphic_type(type.id)) return type;
  const bool is_array = type.id == TypeId::kAnyArray || type.id == TypeId::kAnyCompatibleArray;
  return is_array ? TypeId::kTextArray : TypeId::kText;
}

}  // namespace
}  // namespace procedural

std::vector<ast::TableName> list_referenced_names(const RelationDescriptor& routine) {
  std::vector<ast::TableName> names;
  const auto add_names = [&](const procedural::SqlUse& use) {
    std::ranges::copy_if(
        parse_embedded_sql(*use.sql).referenced_tables, std::back_inserter(names),
        [](const ast::TableName& name) { return name.is_function || name.is_type; });
  };
  try {
    if (routine.get_routine().is_aggregate()) return names;
    const procedural::Routine syntax = parse_routine_body(routine);
    for (const procedural::Variable& variable : syntax.variables) {
      if (variable.type.kind != procedural::TypeReference::Kind::kName) continue;
      const ast::TypeName type = parse_type_name(variable.type.text);
      names.push_back({.schema = type.schema, .name = type.name, .is_type = true});
    }
    procedural::SqlVisitor(syntax, add_names).visit_statements({&syntax.body, 1});
  } catch (const SqlError& error) {
    if (procedural::is_resource_error(error)) throw;
  }
  return names;
}

RoutineLinks analyze_pure_routine(const RelationDescriptor& linked, Collation default_collation) {
  std::vector<DataType> types;
  bool has_guessed_types = false;
  for (const ColumnDescriptor& parameter : get_parameters(linked)) {
    types.push_back(procedural::choose_example_type(parameter.type));
    has_guessed_types |= types.back() != parameter.type;
  }
  procedural::PurityAnalyzer analyzer(linked, default_collation);
  try {
    analyzer.analyze_call(linked.oid, types,
                          procedural::choose_example_type(get_result_type(linked)),
                          has_guessed_types);
  } catch (const SqlError& error) {
    if (procedural::is_resource_error(error)) throw;
    return {.rejection = error.message + (error.detail.empty() ? "" : ": " + error.detail)};
  }
  RoutineLinks links = linked.get_routine().links.value();
  links.depends_on_context = analyzer.depends_on_context;
  return links;
}

}  // namespace tessera
