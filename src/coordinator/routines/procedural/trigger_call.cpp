#include "coordinator/routines/procedural/trigger_call.h"

#include <ranges>

#include "catalog/column_order.h"
#include "catalog/entry_types.h"
#include "catalog/triggers.h"
#include "coordinator/events/event_queue.h"
#include "coordinator/events/triggers/text_vector_trigger.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/routines/procedural/session_interpreter.h"
#include "coordinator/routines/routine_environment.h"
#include "types/array.h"

namespace tessera {
namespace {

// Whether a call in the body of `function` can resolve to a stored function.
Task<bool> has_stored_overload(SessionContext& session, const RelationDescriptor& function,
                               const procedural::TriggerAnalysis& analysis) {
  if (analysis.unqualified_function_names.empty()) co_return false;
  // It can have its own search path.
  RoutineEnvironment environment(session, function);
  if (RoutineEnvironment::is_required(function.get_routine())) co_await environment.enter_routine();
  for (const std::string& name : analysis.unqualified_function_names) {
    const ast::TableName function_name{.name = name};
    if (!(co_await session.catalog.find_routines(function_name, SessionCatalog::Source::kCache))
             .empty())
      co_return true;
  }
  co_return false;
}

}  // namespace

StoredTrigger::StoredTrigger(SessionContext& session, const RelationDescriptor& relation,
                             const TriggerDescriptor& trigger, DescriptorPtr function,
                             std::shared_ptr<procedural::CompiledRoutine> routine,
                             bool is_row_local)
    : session_(session),
      relation_(relation),
      trigger_(trigger),
      function_(std::move(function)),
      routine_(std::move(routine)),
      is_row_local_(is_row_local),
      layout_(create_layout(relation)) {}

StoredTrigger::RowLayout StoredTrigger::create_layout(const RelationDescriptor& table) {
  const RecordTypeScope scope(&record_types_);
  RowLayout layout{intern_row_type(table), list_ordered_columns(table)};
  std::erase_if(layout.columns, [&](uint32_t index) { return table.columns[index].is_dropped; });
  return layout;
}

const StoredTrigger::RowLayout& StoredTrigger::select_layout(TriggerType event,
                                                             std::span<const Value> row) {
  if (!relation_.partitioning || row.empty()) return layout_;
  const Partition& leaf = find_trigger_partition(relation_, event, row);
  const Partition& named = relation_.partitioning.get_partition(relation_.oid);
  if (leaf.oid == named.oid || (leaf.oid != trigger_.partition_oid &&
                                leaf.properties.column_order == named.properties.column_order))
    return layout_;
  if (const auto cached = partition_layouts_.find(leaf.oid); cached != partition_layouts_.end())
    return cached->second;
  RelationDescriptor partition;
  partition.oid = leaf.oid;
  partition.schema = leaf.properties.schema;
  partition.name = leaf.properties.name;
  partition.columns = relation_.columns;
  partition.partitioning = relation_.partitioning;
  return partition_layouts_[leaf.oid] = create_layout(partition);
}

bool StoredTrigger::can_change_column(const std::string& name) const {
  const procedural::TriggerAnalysis& analysis = routine_->trigger_analysis.value();
  return !is_row_local_ || analysis.can_replace_row || analysis.assigned_fields.contains(name);
}

Task<bool> StoredTrigger::call_function(TriggerType event, std::span<Value> row) {
  if (trigger_.matches_type(kBeforeTrigger, event) &&
      has_queued_modification(session_, relation_, event))
    co_return true;
  const RowLayout& layout = select_layout(event, row);
  const procedural::TypedValue result = co_await run_function(event, row, layout);
  if (result.value.is_null()) co_return false;
  if (!is_record_type(result.type.id)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "cannot return non-composite value from function returning composite type");
  }
  if (!row.empty() && event != kDeleteEvent &&
      (trigger_.type & (kBeforeTrigger | kInsteadTrigger)) != 0)
    store_record(result, row.subspan(relation_.columns.size()), layout);
  co_return true;
}

Task<procedural::TypedValue> StoredTrigger::run_function(TriggerType event,
                                                         std::span<const Value> row,
                                                         const RowLayout& layout) {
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
  procedural::SessionInterpreter interpreter(
      session_, *routine_,
      {.caller = StatementCaller::kPlan,
       .is_atomic = true,
       .signature = {.definition = &definition, .result_type = TypeId::kTrigger},
       .snapshot = inherits_snapshot ? &snapshot : nullptr});
  session_.statement->transition_tables = transition_tables_.get();
  ++session_.statement->trigger_depth;
  co_await interpreter.prepare_call({});
  for (procedural::VariableIndex index = 0;
       const procedural::Variable& variable : routine_->syntax.variables) {
    if (variable.origin == procedural::Variable::Origin::kTrigger)
      interpreter.get_variables().set_value(index, get_variable(variable.name, event, row, layout));
    ++index;
  }
  co_return co_await interpreter.run_call();
}

procedural::TypedValue StoredTrigger::get_variable(std::string_view name, TriggerType event,
                                                   std::span<const Value> row,
                                                   const RowLayout& layout) const {
  using enum TypeId;
  if (name == "old")
    return {row.empty() || event == kInsertEvent ? Value() : make_record(row, layout), layout.type};
  if (name == "new")
    return {row.empty() || event == kDeleteEvent
                ? Value()
                : make_record(row.subspan(relation_.columns.size()), layout),
            layout.type};
  if (name == "tg_name") return {Value::from_string(trigger_.name), kName};
  if (relation_.partitioning && !row.empty() &&
      (name == "tg_relid" || name == "tg_table_schema" || name == "tg_table_name" ||
       name == "tg_relname")) {
    const Partition& leaf = find_trigger_partition(relation_, event, row);
    if (name == "tg_relid") return {Value::from_integer(leaf.oid), kOid};
    return {Value::from_string(name == "tg_table_schema" ? leaf.properties.schema
                                                         : leaf.properties.name),
            kName};
  }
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

Value StoredTrigger::make_record(std::span<const Value> columns, const RowLayout& layout) {
  if (std::ranges::equal(layout.columns, std::views::iota(size_t{0}, layout.columns.size())))
    return make_array(columns.first(layout.columns.size()));
  Row fields;
  for (const uint32_t index : layout.columns) fields.push_back(columns[index]);
  return make_array(fields);
}

void StoredTrigger::store_record(const procedural::TypedValue& record, std::span<Value> columns,
                                 const RowLayout& layout) {
  const auto has_same_type = [](const RecordField& field, const RecordField& column) {
    return get_type_oid(field.type.get_declared_type()) ==
               get_type_oid(column.type.get_declared_type()) &&
           (column.type.typmod == kNoTypmod || field.type.typmod == column.type.typmod);
  };
  if (record.type.id != layout.type &&
      !std::ranges::equal(get_record_fields(record.type.id), get_record_fields(layout.type),
                          has_same_type)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "returned row structure does not match the structure of the triggering table");
  }
  Row fields = ArrayView(record.value).list_elements();
  auto field = fields.begin();
  for (const uint32_t index : layout.columns) columns[index] = std::move(*field++);
}

Task<std::shared_ptr<TriggerFunction>> load_stored_trigger(SessionContext& session,
                                                           const RelationDescriptor& relation,
                                                           const TriggerDescriptor& trigger) {
  if (is_text_vector_trigger(trigger))
    co_return create_text_vector_trigger(session, relation, trigger);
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
  if (!routine->trigger_analysis)
    routine->trigger_analysis = procedural::analyze_trigger_function(routine->syntax);
  const procedural::TriggerAnalysis& analysis = *routine->trigger_analysis;
  const bool is_row_local =
      analysis.has_only_expressions && !co_await has_stored_overload(session, *function, analysis);
  if (function->get_routine().volatility != 'v' && (trigger.type & kBeforeTrigger) == 0 &&
      trigger.timing != ConstraintTiming::kDeferred && !is_row_local) {
    throw SqlError(
        SqlState::kFeatureNotSupported,
        R"(a STABLE or IMMUTABLE function with SQL statements in {} trigger "{}" is not supported)",
        get_timing_name(trigger.type), trigger.name);
  }
  co_return std::make_shared<StoredTrigger>(session, relation, trigger, std::move(function),
                                            std::move(routine), is_row_local);
}

}  // namespace tessera
