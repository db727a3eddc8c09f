#include "sql/routines/pure_program.h"

#include "catalog/entry_types.h"
#include "catalog/routines.h"
#include "common/stack_depth.h"
#include "sql/binder/routine_body.h"
#include "sql/executor/computation_step.h"
#include "sql/planner/planner.h"
#include "sql/routines/pure_aliases.h"
#include "sql/routines/pure_interpreter.h"

namespace tessera::procedural {
namespace {

// That of the statements of a session.
constexpr size_t kMaxCallDepth = 256;

// A session could have resolved the name, so OTHERS must not handle such an error.
bool is_undefined_name_error(const SqlError& error) {
  constexpr SqlState kStates[] = {SqlState::kUndefinedTable, SqlState::kUndefinedFunction,
                                  SqlState::kUndefinedObject, SqlState::kInvalidSchemaName};
  return std::ranges::count(kStates, error.sqlstate) > 0;
}

// Gives `target` the settings and times of `source` and a new random state, and keeps its caches.
void pass_context(FunctionContext& source, FunctionContext& target) {
  static_cast<FormatContext&>(target) = source;
  target.statement_timestamp = source.statement_timestamp;
  target.event_loop = source.event_loop;
  for (uint64_t& word : target.random_state) word = source.generate_random_bits();
}

}  // namespace

SqlError make_impurity_error(std::string_view construct) {
  return {SqlState::kFeatureNotSupported,
          "{} is not supported in the function of a check, an index or a generated column",
          construct};
}

class PureProgram::Evaluator final : public ScalarEvaluator {
 public:
  explicit Evaluator(PureProgram& program) : ScalarEvaluator(nullptr), program_(program) {
    context_.memory_limit = kDefaultStatementMemoryLimit;
    context_.is_within_computation = true;
    context_.dispatcher = &program;
    context_.services = &program;
  }

  void begin_call(const PureRoutine& routine) {
    routine_ = &routine;
    pass_context(program_.context_, context_.functions);
  }
  // The parameters can be large, and the program outlives the statement that was charged for them.
  void end_call() {
    context_.parameters.clear();
    clear_parameter_caches();
  }
  Task<Value> evaluate_expression(const Expression& expression) override {
    clear_parameter_caches();
    if (expression.can_suspend())
      co_return co_await evaluate_session_expression(expression, {}, context_);
    co_return tessera::evaluate_expression(expression, {}, context_);
  }
  [[nodiscard]] BindingContext create_binding_context() const override {
    return program_.create_binding_context(*routine_);
  }

 private:
  PureProgram& program_;
  const PureRoutine* routine_ = nullptr;
};

PureProgram::Frame::Frame(PureProgram& program, const PureRoutine& routine)
    : program_(program), evaluator_(program.push_evaluator(routine)) {}

PureProgram::Frame::~Frame() { program_.evaluators_[--program_.depth_]->end_call(); }

PureProgram::PureProgram(const RelationDescriptor& linked, Collation default_collation)
    : default_collation_(default_collation),
      entries_{std::make_shared<RelationDescriptor>(linked)} {
  for (const std::string& bytes : linked.get_routine().links.value().encoded_callees)
    entries_.push_back(std::make_shared<RelationDescriptor>(decode_relation_descriptor(bytes)));
  for (size_t index = 0, routine_count = entries_.size(); index < routine_count; ++index)
    std::ranges::copy(list_type_entries(*entries_[index]), std::back_inserter(entries_));
}

PureProgram::~PureProgram() = default;

void PureProgram::set_context(FunctionContext& context) {
  // The check of a domain can call the program from within itself.
  if (depth_ > 0) return;
  if (has_context_dependent_plan_ &&
      (context.transaction_timestamp != context_.transaction_timestamp ||
       context.time_zone != context_.time_zone || context.styles != context_.styles)) {
    for (auto& [oid, routine] : routines_) routine.variants.clear();
    has_context_dependent_plan_ = false;
  }
  pass_context(context, context_);
  raised_sqlstate.reset();
}

PureProgram::Evaluator& PureProgram::push_evaluator(const PureRoutine& routine) {
  check_stack_depth();
  if (depth_ == kMaxCallDepth) {
    throw SqlError(SqlState::kStatementTooComplex, "stack depth limit exceeded")
        .with_detail(fmt::format("Calls can be nested {} levels deep.", kMaxCallDepth));
  }
  if (depth_ == evaluators_.size()) evaluators_.push_back(std::make_unique<Evaluator>(*this));
  evaluators_[depth_]->begin_call(routine);
  return *evaluators_[depth_++];
}

PureRoutine& PureProgram::load_routine(uint32_t oid) {
  if (const auto loaded = routines_.find(oid); loaded != routines_.end()) return loaded->second;
  const auto entry = std::ranges::find(entries_, oid, &RelationDescriptor::oid);
  if (entry == entries_.end()) throw make_impurity_error("a stored function in a default argument");
  if ((*entry)->get_routine().is_aggregate()) throw make_impurity_error("a stored aggregate");
  PureRoutine routine;
  routine.entry = *entry;
  routine.display_name = format_routine_signature(**entry);
  routine.syntax = parse_routine_body(**entry);
  routine.builtin_types.assign(routine.syntax.variables.size(), TypeId::kNone);
  return routines_.emplace(oid, std::move(routine)).first->second;
}

Task<Value> PureProgram::run_routine(uint32_t oid, std::span<const DataType> parameter_types,
                                     DataType result_type, std::span<const Value> inputs) {
  PureRoutine& routine = load_routine(oid);
  const RoutineDefinition& definition = routine.entry->get_routine();
  if (definition.is_strict && std::ranges::any_of(inputs, &Value::is_null)) co_return Value();
  const Frame frame(*this, routine);
  PureInterpreter interpreter(*this, routine, {&definition, parameter_types, result_type},
                              frame.get_evaluator());
  co_await interpreter.initialize_variables(inputs);
  co_return (co_await interpreter.run_body()).value;
}

BindingContext PureProgram::create_binding_context(const PureRoutine& routine) const {
  return {.tables = entries_,
          .session_functions = get_alias_resolvers(),
          .format_context = context_,
          .search_path = routine.entry->get_routine().links.value().search_path,
          .default_collation = default_collation_};
}

std::shared_ptr<const StatementPlan> PureProgram::plan_query(
    const PureRoutine& routine, const ast::Statement& statement,
    std::span<const DataType> parameter_types) {
  if (const auto* rejected = std::get_if<ast::RejectedStatement>(&statement.node))
    throw SqlError(rejected->error);
  if (!std::holds_alternative<ast::SelectStatement>(statement.node))
    throw make_impurity_error("another statement than SELECT");
  try {
    PlannedStatement planned = plan_statement(statement, create_binding_context(routine),
                                              parameter_types, ParameterPolicy::kDeclaredOnly);
    has_context_dependent_plan_ |= !planned.is_cacheable;
    return std::move(planned.plan);
  } catch (const SqlError& error) {
    if (!is_undefined_name_error(error)) throw;
    throw make_impurity_error(error.sqlstate == SqlState::kUndefinedTable
                                  ? kTableRead
                                  : "a name that needs the catalog or the session")
        .with_detail(error.message);
  }
}

std::unique_ptr<StatementExecution> PureProgram::start_query(
    std::shared_ptr<const StatementPlan> plan, Row parameters) {
  FunctionContext context;
  pass_context(context_, context);
  auto execution = start_statement(std::move(plan), std::move(parameters), context, *this, *this,
                                   {.is_within_computation = true});
  execution->exclude_suspension();
  return execution;
}

Task<Value> PureProgram::call_builtin_function(const SessionFunction& function,
                                               std::span<const Value> arguments) {
  if (function.name != kAliasResolverName) throw make_impurity_error("function " + function.name);
  co_return resolve_pure_alias(evaluators_[depth_ - 1]->create_binding_context(),
                               function.result_type, arguments[0]);
}

Task<Value> PureProgram::call_function(const SessionFunction& function,
                                       std::span<const Value> arguments) {
  const UserFunction* call = find_user_function(function);
  if (call == nullptr) return call_builtin_function(function, arguments);
  // Without effects, the rows beyond the limit are only unused.
  if (call->has_row_limit) arguments = arguments.first(arguments.size() - 2);
  return run_routine(call->routine->oid, call->parameter_types, call->value_type, arguments);
}

std::unique_ptr<RowSource> PureProgram::open_virtual_table(const RelationDescriptor& /*relation*/,
                                                           std::vector<ColumnLookup> /*lookups*/) {
  throw make_impurity_error(kTableRead);
}

std::unique_ptr<RowSource> PureProgram::open_copy_source() { throw make_impurity_error("COPY"); }

std::unique_ptr<ShardStream> PureProgram::start_request(ShardRequest /*request*/) {
  throw make_impurity_error(kTableRead);
}

Task<> PureProgram::yield_if_needed() {
  Computation::throw_if_interrupted();
  co_return;
}

}  // namespace tessera::procedural
