#include "coordinator/routines/procedural/trigger_call.h"

#include "catalog/entry_types.h"
#include "catalog/triggers.h"
#include "coordinator/events/event_queue.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/routines/procedural/interpreter.h"
#include "coordinator/routines/routine_environment.h"
#include "coordinator/routines/session_functions.h"
#include "sql/functions/registry.h"
#include "sql/plan/plan_traversal.h"
#include "types/array.h"

namespace tessera {
namespace {

// Whether `sql` names only types, and built-in functions that have no effect on the session.
bool is_local_expression(const procedural::EmbeddedSql& sql) {
  return std::ranges::all_of(
      procedural::parse_embedded_sql(sql).referenced_tables, [](const ast::TableName& name) {
        if (!name.is_function) return name.is_type;
        const auto functions = get_session_functions();
        const auto function =
            std::ranges::find(functions, name.name, &SessionFunctionDefinition::name);
        return function != functions.end() ? function->volatility != Volatility::kVolatile
                                           : !get_function_overloads(name.name).empty();
      });
}

bool is_local_statement(const procedural::Statement& statement) {
  using namespace procedural;  // NOLINT(google-build-using-namespace)
  const auto is_local_list = [](const StatementList& list) {
    return std::ranges::all_of(list, is_local_statement);
  };
  const auto is_local_branch = [&](const Branch& branch) {
    return is_local_expression(branch.condition) && is_local_list(branch.body);
  };
  return std::visit(
      Overloaded{
          [&](const Block& block) { return block.handlers.empty() && is_local_list(block.body); },
          [](const procedural::Assignment& assignment) {
            return std::ranges::count(assignment.path, "", &Indirection::field) == 0 &&
                   is_local_expression(assignment.value);
          },
          [&](const If& node) {
            return std::ranges::all_of(node.branches, is_local_branch) &&
                   is_local_list(node.else_body);
          },
          [](const Return& node) { return !node.value || is_local_expression(*node.value); },
          [](const Raise& raise) {
            return raise.level == Raise::Level::kException &&
                   std::ranges::all_of(raise.arguments, is_local_expression) &&
                   std::ranges::all_of(raise.options, is_local_expression, &Raise::Option::value);
          },
          [](const auto& /*other*/) { return false; }},
      statement.node);
}

}  // namespace

StoredTrigger::StoredTrigger(SessionContext& session, const RelationDescriptor& relation,
                             const TriggerDescriptor& trigger, DescriptorPtr function,
                             std::shared_ptr<procedural::CompiledRoutine> routine)
    : session_(session),
      relation_(relation),
      trigger_(trigger),
      function_(std::move(function)),
      routine_(std::move(routine)) {
  const RecordTypeScope scope(&record_types_);
  row_type_ = intern_row_type(relation);
}

bool StoredTrigger::is_row_local() const {
  std::optional<bool>& is_local = routine_->is_row_local;
  if (!is_local) {
    is_local =
        is_local_statement(routine_->syntax.body) &&
        std::ranges::all_of(routine_->syntax.variables, [](const procedural::Variable& variable) {
          return !variable.default_value || is_local_expression(*variable.default_value);
        });
  }
  return *is_local;
}

Task<bool> StoredTrigger::call_function(TriggerType event, std::span<Value> row) {
  if (trigger_.matches_type(kBeforeTrigger, event) &&
      has_queued_modification(session_, relation_, event))
    co_return true;
  const procedural::TypedValue result = co_await run_function(event, row);
  if (result.value.is_null()) co_return false;
  if (!is_record_type(result.type.id)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "cannot return non-composite value from function returning composite type");
  }
  if (!row.empty() && event != kDeleteEvent &&
      (trigger_.type & (kBeforeTrigger | kInsteadTrigger)) != 0)
    store_record(result, row.subspan(relation_.columns.size()));
  co_return true;
}

Task<procedural::TypedValue> StoredTrigger::run_function(TriggerType event,
                                                         std::span<const Value> row) {
  const RoutineDefinition& definition = function_->get_routine();
  RoutineEnvironment environment(session_, *function_);
  if (RoutineEnvironment::is_required(definition)) co_await environment.enter_routine();
  // A BEFORE trigger that is not volatile does not see the statement's earlier rows. Any other one
  // has the snapshot of the next command.
  StatementSnapshot snapshot =
      (trigger_.type & kBeforeTrigger) != 0
          ? get_caller_snapshot(session_)
          : StatementSnapshot{
                0, session_.transaction.get_distributed_transaction().get_savepoint_id()};
  const bool inherits_snapshot = definition.volatility != 'v';
  procedural::Interpreter interpreter(session_, *routine_,
                                      {.caller = StatementCaller::kPlan,
                                       .is_atomic = true,
                                       .definition = &definition,
                                       .result_type = TypeId::kTrigger,
                                       .snapshot = inherits_snapshot ? &snapshot : nullptr});
  session_.statement->transition_tables = transition_tables_.get();
  ++session_.statement->trigger_depth;
  co_await interpreter.prepare_variables({});
  for (procedural::VariableIndex index = 0;
       const procedural::Variable& variable : routine_->syntax.variables) {
    if (variable.origin == procedural::Variable::Origin::kTrigger)
      interpreter.get_variables().set_value(index, get_variable(variable.name, event, row));
    ++index;
  }
  co_return co_await interpreter.run_body();
}

procedural::TypedValue StoredTrigger::get_variable(std::string_view name, TriggerType event,
                                                   std::span<const Value> row) const {
  using enum TypeId;
  if (name == "old")
    return {row.empty() || event == kInsertEvent ? Value() : make_record(row), row_type_};
  if (name == "new")
    return {row.empty() || event == kDeleteEvent
                ? Value()
                : make_record(row.subspan(relation_.columns.size())),
            row_type_};
  if (name == "tg_name") return {Value::from_string(trigger_.name), kName};
  if (name == "tg_table_schema") return {Value::from_string(relation_.schema), kName};
  if (name == "tg_when") return {Value::from_string(get_timing_name(trigger_.type)), kText};
  if (name == "tg_level") return {Value::from_string(get_level_name(trigger_.type)), kText};
  if (name == "tg_op") return {Value::from_string(get_event_name(event)), kText};
  if (name == "tg_relid") return {Value::from_integer(relation_.oid), kOid};
  if (name == "tg_nargs") return {Value::from_integer(std::ssize(trigger_.arguments)), kInt4};
  if (name != "tg_argv") return {Value::from_string(relation_.name), kName};
  Row arguments;
  for (const std::string& argument : trigger_.arguments)
    arguments.push_back(Value::from_string(argument));
  return {arguments.empty() ? Value() : make_array(arguments, 0), get_array_type(kText)};
}

Value StoredTrigger::make_record(std::span<const Value> columns) const {
  if (get_record_fields(row_type_).size() == relation_.columns.size())
    return make_array(columns.first(relation_.columns.size()));
  Row fields;
  for (size_t index = 0; index < relation_.columns.size(); ++index) {
    if (!relation_.columns[index].is_dropped) fields.push_back(columns[index]);
  }
  return make_array(fields);
}

void StoredTrigger::store_record(const procedural::TypedValue& record,
                                 std::span<Value> columns) const {
  const auto has_same_type = [](const RecordField& field, const RecordField& column) {
    return get_type_oid(field.type.get_declared_type()) ==
               get_type_oid(column.type.get_declared_type()) &&
           (column.type.typmod == kNoTypmod || field.type.typmod == column.type.typmod);
  };
  if (record.type.id != row_type_ &&
      !std::ranges::equal(get_record_fields(record.type.id), get_record_fields(row_type_),
                          has_same_type)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "returned row structure does not match the structure of the triggering table");
  }
  Row fields = ArrayView(record.value).list_elements();
  auto field = fields.begin();
  for (size_t index = 0; index < relation_.columns.size(); ++index) {
    if (!relation_.columns[index].is_dropped) columns[index] = std::move(*field++);
  }
}

Task<std::shared_ptr<TriggerFunction>> load_stored_trigger(SessionContext& session,
                                                           const RelationDescriptor& relation,
                                                           const TriggerDescriptor& trigger) {
  DescriptorPtr function = co_await session.catalog.find_routine(trigger.function_oid);
  if (!function)
    throw SqlError(SqlState::kStalePlan, R"(the function of trigger "{}" has been dropped)",
                   trigger.name);
  if (session.commands == nullptr) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(firing trigger "{}" in a background transaction is not supported)",
                   trigger.name);
  }
  auto routine = co_await procedural::load_routine(session, *function);
  const auto result =
      std::make_shared<StoredTrigger>(session, relation, trigger, function, std::move(routine));
  if (function->get_routine().volatility != 'v' && (trigger.type & kBeforeTrigger) == 0 &&
      trigger.timing != ConstraintTiming::kDeferred && !result->is_row_local()) {
    throw SqlError(
        SqlState::kFeatureNotSupported,
        R"(a STABLE or IMMUTABLE function with SQL statements in {} trigger "{}" is not supported)",
        get_timing_name(trigger.type), trigger.name);
  }
  co_return result;
}

}  // namespace tessera
