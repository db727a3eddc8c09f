#include "sql/binder/function_inlining.h"

#include "catalog/routines.h"
#include "sql/binder/collation.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/routine_body.h"
#include "sql/binder/set_aggregation.h"
#include "sql/binder/type_binder.h"
#include "sql/parser/parser.h"
#include "sql/plan/constant_operands.h"
#include "sql/procedural/parser.h"

namespace tessera {
namespace {

// Each branch of an IF has a copy of the statements that follow it.
constexpr size_t kMaxInlinedStatementCount = 128;
// A larger argument is evaluated once, by a kLet.
constexpr uint32_t kMaxRepeatedArgumentNodeCount = 8;

// Its methods throw SqlError for a body that is no expression.
class FunctionInliner {
 public:
  FunctionInliner(const BindingContext& context, const UserFunction& function, bool allows_queries)
      : context_(context),
        function_(function),
        allows_queries_(allows_queries),
        routine_(parse_routine_body(*function.routine)) {
    types_ = function.parameter_types;
    for (const procedural::Variable& variable :
         std::span(routine_.variables).subspan(types_.size())) {
      const bool is_declared = variable.origin == procedural::Variable::Origin::kDeclaration;
      if (is_declared && (variable.type.kind != procedural::TypeReference::Kind::kName ||
                          variable.is_not_null || variable.cursor || !variable.collation.empty()))
        reject_body();
      types_.push_back(is_declared
                           ? apply_call_collation(bind_type(parse_type_name(variable.type.text)),
                                                  function.parameter_types)
                           : TypeId::kBool);
    }
  }

  // With `substitutes_inputs`, an input is evaluated only where and when the body reads it.
  ExpressionPtr inline_call(const ExpressionList& inputs, bool substitutes_inputs) {
    statement_count_ = 0;
    read_counts_.assign(types_.size(), 0);
    Frame frame{.slots = std::vector<Slot>(types_.size())};
    ExpressionList let_values;
    std::vector<size_t> input_indexes;
    for (size_t index = 0; input_indexes.size() < inputs.size(); ++index) {
      if (!function_.routine->get_routine().is_input(index)) continue;
      const ExpressionPtr& input = inputs[input_indexes.size()];
      input_indexes.push_back(index);
      if (input->free_let_depth > 0) reject_body();
      // PL/pgSQL reports the error of an argument that the body does not read.
      const bool must_evaluate = !routine_.is_sql && !input->children.empty() &&
                                 input->contains_kind(ExpressionKind::kColumn);
      if (must_evaluate || (!substitutes_inputs && !can_repeat_input(*input))) {
        store_value(index, input, frame, let_values);
      } else {
        frame.slots[index].value = input;
      }
    }
    ExpressionPtr result = translate_statements({&routine_.body}, frame);
    if (substitutes_inputs) result = attach_unread_inputs(std::move(result), inputs, input_indexes);
    if (function_.is_strict && !inputs.empty()) {
      ExpressionList tests;
      for (const size_t index : input_indexes) {
        tests.push_back(make_expression(ExpressionKind::kIsNull, TypeId::kBool,
                                        {read_variable(index, frame, frame.let_depth)}));
      }
      result = make_expression(ExpressionKind::kCase, function_.value_type,
                               {make_connective(ExpressionKind::kOr, std::move(tests)),
                                make_constant({}, function_.value_type), result});
    }
    return wrap_in_lets(std::move(let_values), std::move(result));
  }

  // Whether PostgreSQL replaces the parameters in `body`, the last result of inline_call, by
  // `inputs`. Otherwise it evaluates all of them before the call.
  [[nodiscard]] bool can_substitute_inputs(const Expression& body,
                                           const ExpressionList& inputs) const {
    const RoutineDefinition& definition = function_.routine->get_routine();
    if (!routine_.is_sql || function_.is_strict || !definition.settings.empty() ||
        body.volatility > function_.volatility ||
        (function_.volatility == Volatility::kImmutable && has_runtime_result(body)) ||
        get_result_type(*function_.routine).id == TypeId::kRecord)
      return false;
    for (size_t index = 0, input_index = 0; input_index < inputs.size(); ++index) {
      if (!definition.is_input(index)) continue;
      const Expression& input = *inputs[input_index++];
      if (input.contains_kind(ExpressionKind::kSetReturningCall) ||
          (read_counts_[index] > 1 && !can_repeat_input(input)))
        return false;
    }
    return true;
  }

  [[nodiscard]] bool has_session_dependent_literal() const {
    return has_session_dependent_literal_;
  }

 private:
  // A variable has `value`, or that of the kLet at `let_level`, or neither before it is assigned.
  struct Slot {
    ExpressionPtr value;
    std::optional<uint32_t> let_level;
  };
  struct Frame {
    std::vector<Slot> slots;
    uint32_t let_depth = 0;
  };
  // The statements that remain to run, with the next one last.
  using StatementStack = std::vector<const procedural::Statement*>;

  [[noreturn]] static void reject_body() {
    throw SqlError(SqlState::kFeatureNotSupported, "the body of the function is no expression");
  }

  // Returns `result` with the unread `inputs` in a branch that is never taken. Their columns
  // determine the level of an enclosing aggregate, and must be grouped.
  [[nodiscard]] ExpressionPtr attach_unread_inputs(ExpressionPtr result,
                                                   const ExpressionList& inputs,
                                                   std::span<const size_t> input_indexes) const {
    ExpressionList unread_inputs;
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (read_counts_[input_indexes[index]] == 0 && !can_repeat_input(*inputs[index]) &&
          inputs[index]->contains_kind(ExpressionKind::kColumn))
        unread_inputs.push_back(inputs[index]);
    }
    if (unread_inputs.empty()) return result;
    const DataType type = result->type;
    return make_expression(ExpressionKind::kCase, type,
                           {make_constant(Value::from_bool(true), TypeId::kBool), std::move(result),
                            wrap_in_lets(std::move(unread_inputs), make_constant({}, type))});
  }

  static bool can_repeat_input(const Expression& input) {
    return input.volatility != Volatility::kVolatile && !input.can_suspend() &&
           !input.contains_kind(ExpressionKind::kSetReturningCall) &&
           input.node_count <= kMaxRepeatedArgumentNodeCount;
  }

  static void store_value(size_t variable, ExpressionPtr value, Frame& frame,
                          ExpressionList& let_values) {
    let_values.push_back(std::move(value));
    frame.slots[variable] = {.let_level = frame.let_depth++};
  }

  static ExpressionPtr wrap_in_lets(ExpressionList values, ExpressionPtr body) {
    for (; !values.empty(); values.pop_back())
      body = make_expression(ExpressionKind::kLet, body->type, {values.back(), body});
    return body;
  }

  static StatementStack push_statements(StatementStack stack,
                                        const procedural::StatementList& statements) {
    for (size_t index = statements.size(); index-- > 0;) stack.push_back(&statements[index]);
    return stack;
  }

  [[nodiscard]] ExpressionPtr read_variable(size_t variable, const Frame& frame,
                                            uint32_t let_depth) const {
    const Slot& slot = frame.slots[variable];
    if (slot.value) return slot.value;
    if (!slot.let_level) reject_body();
    return make_expression(ExpressionKind::kLetValue, types_[variable], {},
                           let_depth - *slot.let_level - 1);
  }

  ExpressionPtr replace_parameters(const ExpressionPtr& node, const Frame& frame,
                                   uint32_t let_depth) {
    if (node->kind == ExpressionKind::kParameter) {
      ++read_counts_[node->index];
      return read_variable(node->index, frame, let_depth);
    }
    if (!node->contains_kind(ExpressionKind::kParameter)) return node;
    Expression copy = *node;
    for (size_t index = 0; index < copy.children.size(); ++index) {
      copy.children[index] = replace_parameters(copy.children[index], frame,
                                                let_depth + (node->is_let_body(index) ? 1 : 0));
    }
    return make_expression(std::move(copy));
  }

  ExpressionPtr translate_expression(const procedural::EmbeddedSql& sql, DataType type,
                                     const Frame& frame) {
    const ast::Statement statement = parse_embedded_sql(
        sql, [&](std::span<const std::string> names) -> std::optional<VariableMatch> {
          const auto resolved = resolve_variable(routine_, sql.scope, names);
          if (!resolved) return std::nullopt;
          return VariableMatch{static_cast<int>(resolved->variable + 1), resolved->name_count};
        });
    const auto* select = std::get_if<ast::SelectStatement>(&statement.node);
    if (select == nullptr || select->items.size() != 1) reject_body();
    StatementState state(context_, types_);
    state.query_owner = statement.owner.get();
    const Scope scope;
    ExpressionPtr value;
    if (format_subquery(*select) == format_subquery({.items = select->items})) {
      value = ExpressionBinder(state, scope, {.name = "function body", .allows_subqueries = false})
                  .bind_expression(select->items[0].expression);
    } else if (allows_queries_) {
      value = try_convert_set_aggregation(state, *select);
    }
    if (!value) reject_body();
    value = state.builder.coerce(std::move(value), type, CastContext::kAssignment);
    for (const auto& [position, types] : state.builder.get_literal_types())
      has_session_dependent_literal_ |= std::ranges::any_of(types, has_session_dependent_input);
    return replace_parameters(value, frame, frame.let_depth);
  }

  ExpressionPtr translate_statements(StatementStack stack, Frame frame) {
    using namespace procedural;  // NOLINT(google-build-using-namespace)
    const DataType result_type = function_.value_type;
    ExpressionList let_values;
    ExpressionPtr result;
    while (!result) {
      if (stack.empty() || ++statement_count_ > kMaxInlinedStatementCount) reject_body();
      const Statement::Node& node = stack.back()->node;
      stack.pop_back();
      if (const auto* block = std::get_if<Block>(&node);
          block != nullptr && block->handlers.empty()) {
        for (const VariableIndex index : block->variables) {
          const EmbeddedSql sql =
              routine_.variables[index].default_value.value_or(EmbeddedSql{"NULL"});
          store_value(index, translate_expression(sql, types_[index], frame), frame, let_values);
        }
        stack = push_statements(std::move(stack), block->body);
      } else if (const auto* assignment = std::get_if<procedural::Assignment>(&node);
                 assignment != nullptr && assignment->path.empty()) {
        const VariableIndex index = assignment->variable;
        store_value(index, translate_expression(assignment->value, types_[index], frame), frame,
                    let_values);
      } else if (const auto* choice = std::get_if<If>(&node)) {
        ExpressionList operands;
        for (const Branch& branch : choice->branches) {
          operands.push_back(translate_expression(branch.condition, TypeId::kBool, frame));
          operands.push_back(translate_statements(push_statements(stack, branch.body), frame));
        }
        operands.push_back(translate_statements(push_statements(stack, choice->else_body), frame));
        result = make_expression(ExpressionKind::kCase, result_type, std::move(operands));
      } else if (const auto* exit = std::get_if<Return>(&node); exit != nullptr && exit->value) {
        result = translate_expression(*exit->value, result_type, frame);
      } else if (const auto* query = std::get_if<ReturnQuery>(&node)) {
        result = translate_expression(std::get<EmbeddedSql>(query->query), result_type, frame);
      } else {
        reject_body();
      }
    }
    return wrap_in_lets(std::move(let_values), std::move(result));
  }

  const BindingContext& context_;
  const UserFunction& function_;
  const bool allows_queries_;
  const procedural::Routine routine_;
  // Parallel to Routine::variables.
  std::vector<DataType> types_;
  // Parallel to `types_`: the number of references in the last result of inline_call.
  std::vector<size_t> read_counts_;
  size_t statement_count_ = 0;
  bool has_session_dependent_literal_ = false;
};

}  // namespace

ExpressionPtr try_inline_function(const BindingContext& context, const BoundRoutineCall& call,
                                  bool is_required) {
  const UserFunction& function = *call.function;
  const RoutineDefinition& definition = function.routine->get_routine();
  const bool is_immutable = function.volatility == Volatility::kImmutable;
  if (definition.returns_set || definition.is_aggregate() || definition.is_security_definer)
    return nullptr;
  // The search path affects built-in names only if pg_catalog follows another schema.
  const auto is_search_path = [&](const std::string& setting) {
    return setting.starts_with("search_path=") &&
           (is_required || setting.find(", pg_catalog") == std::string::npos);
  };
  if (!std::ranges::all_of(definition.settings, is_search_path)) return nullptr;
  if (!is_required && definition.language != RoutineDefinition::Language::kSql && !is_immutable)
    return nullptr;
  // An inlined call needs EXECUTE even if the plan omits it, so a function with privileges is
  // inlined only if that can change which calls run.
  const bool is_optional = !is_required && function.routine->acl;
  const bool has_volatile_input =
      std::ranges::count(call.inputs, Volatility::kVolatile, &Expression::volatility) > 0;
  if (is_optional && !has_volatile_input) return nullptr;
  // remove_decided_calls then removes the call together with its inputs.
  const auto is_null = [](const ExpressionPtr& input) { return is_planned_null(*input); };
  const bool has_null_result =
      !is_required && function.is_strict && std::ranges::any_of(call.inputs, is_null);
  if (has_null_result && has_volatile_input) return nullptr;
  // So it does for the NULL of an IMMUTABLE call.
  const auto is_call = [](const ExpressionPtr& input) { return is_planned_call(*input); };
  const auto has_effect = [](const ExpressionPtr& input) {
    return input->volatility == Volatility::kVolatile && input->can_suspend();
  };
  if (!is_required && function.is_strict && std::ranges::any_of(call.inputs, is_call) &&
      std::ranges::any_of(call.inputs, has_effect))
    return nullptr;
  try {
    const BindingContext body_context{.session_functions = context.session_functions,
                                      .format_context = context.format_context,
                                      .relation_uses = context.relation_uses,
                                      .default_collation = context.default_collation};
    FunctionInliner inliner(body_context, function, /*allows_queries=*/is_required);
    ExpressionList columns;
    for (const ExpressionPtr& input : call.inputs) columns.push_back(make_column(0, input->type));
    const ExpressionPtr body = inliner.inline_call(columns, /*substitutes_inputs=*/true);
    if (body->volatility > std::max(function.volatility, Volatility::kStable) ||
        (body->can_suspend() && (is_immutable || is_required || !definition.settings.empty())) ||
        (inliner.has_session_dependent_literal() && !is_immutable))
      return nullptr;
    const bool substitutes_inputs = inliner.can_substitute_inputs(*body, call.inputs);
    if (is_optional && !substitutes_inputs) return nullptr;
    ExpressionPtr value = inliner.inline_call(call.inputs, substitutes_inputs);
    if (!substitutes_inputs && !is_immutable && !has_null_result)
      value = mark_runtime_result(value);
    if (value->type != function.value_type) {
      value = ExpressionBuilder(body_context, {}, /*allows_undeclared_parameters=*/false)
                  .coerce(std::move(value), function.value_type, CastContext::kExplicit);
    }
    value = set_domain(std::move(value), function.value_type.domain);
    if (!is_required) return value;
    // The declaration decides whether an index can have the call.
    const auto declared = std::make_shared<Expression>(*value);
    declared->volatility = function.volatility;
    for (const ExpressionPtr& input : call.inputs)
      declared->volatility = std::max(declared->volatility, input->volatility);
    return declared;
  } catch (const SqlError& error) {
    if (error.sqlstate == SqlState::kQueryCanceled || error.sqlstate == SqlState::kOutOfMemory)
      throw;
    return nullptr;
  }
}

}  // namespace tessera
