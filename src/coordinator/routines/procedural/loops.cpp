// The loops of Interpreter.

#include <absl/cleanup/cleanup.h>

#include "coordinator/execution/cursor_row_sink.h"
#include "coordinator/routines/procedural/interpreter.h"
#include "types/array.h"
#include "types/defined_types.h"

namespace tessera::procedural {
namespace {

// Returns how many rows a loop reads from its query at once.
size_t choose_fetch_row_count(const CompiledStatement& query, bool is_first_fetch,
                              bool can_end_transaction) {
  // PostgreSQL's counts, which are visible if the query locks rows or has side effects.
  constexpr size_t kFirstVisibleFetchRowCount = 10;
  constexpr size_t kLaterVisibleFetchRowCount = 50;
  if (query.find_node<ast::SelectStatement>() == nullptr) return kNoRowLimit;
  // With a limit, such a plan would buffer its rows a second time.
  if (!query.plan->takes_locks && !can_suspend_plan(*query.plan)) return kNoRowLimit;
  if (!query.plan->takes_locks && !query.plan->has_session_calls) return kBatchRowCount;
  if (can_end_transaction) return 1;
  return is_first_fetch ? kFirstVisibleFetchRowCount : kLaterVisibleFetchRowCount;
}

}  // namespace

Task<Interpreter::Jump> Interpreter::run_statement(const Loop& loop) {
  LoopState state{loop};
  co_await std::visit([&](const auto& control) { return this->run_loop(control, state); },
                      loop.control);
  if (!std::holds_alternative<EndlessLoop>(loop.control) &&
      !std::holds_alternative<WhileLoop>(loop.control))
    set_found(state.has_iterated);
  co_return state.jump;
}

Task<bool> Interpreter::run_iteration(LoopState& state) {
  state.has_iterated = true;
  const Jump jump = co_await run_statements(state.loop.body);
  if (jump.kind == Jump::Kind::kNone) co_return true;
  if (jump.level == state.loop.level) co_return jump.kind == Jump::Kind::kContinue;
  state.jump = jump;
  co_return false;
}

Task<> Interpreter::run_loop(const EndlessLoop& /*control*/, LoopState& state) {
  while (co_await run_iteration(state)) {
  }
}

Task<> Interpreter::run_loop(const WhileLoop& control, LoopState& state) {
  while ((co_await sql_.evaluate_as_type(control.condition, TypeId::kBool)).is_true()) {
    if (!co_await run_iteration(state)) break;
  }
}

Task<int64_t> Interpreter::evaluate_loop_bound(const EmbeddedSql& sql,
                                               std::string_view description) {
  const Value value = co_await sql_.evaluate_as_type(sql, TypeId::kInt4);
  if (value.is_null())
    throw SqlError(SqlState::kNullValueNotAllowed, "{} of FOR loop cannot be null", description);
  co_return value.get_integer();
}

Task<> Interpreter::run_loop(const IntegerLoop& control, LoopState& state) {
  int64_t value = co_await evaluate_loop_bound(control.first, "lower bound");
  const int64_t last = co_await evaluate_loop_bound(control.last, "upper bound");
  int64_t step = 1;
  if (control.step) step = co_await evaluate_loop_bound(*control.step, "BY value");
  if (step <= 0)
    throw SqlError(SqlState::kInvalidParameterValue,
                   "BY value of FOR loop must be greater than zero");
  for (; control.is_reverse ? value >= last : value <= last;
       value += control.is_reverse ? -step : step) {
    variables_.set_value(control.variable, {Value::from_integer(value), TypeId::kInt4});
    if (!co_await run_iteration(state)) break;
  }
}

Task<> Interpreter::read_loop_rows(LoopQuery& query, size_t row_count) {
  CursorRowSink sink(session_, query.portal, query.cursor);
  co_await sql_.run_portal(query.portal, sink, row_count);
}

Task<> Interpreter::run_loop(const QueryLoop& control, LoopState& state) {
  co_await run_query_loop(co_await sql_.create_portal(control.query), control.targets, state);
}

Task<> Interpreter::run_query_loop(Portal portal, const TargetList& targets, LoopState& state) {
  if (!portal.statement->compiled->returns_rows)
    throw SqlError(SqlState::kInvalidCursorDefinition,
                   "cannot open a statement that returns no rows as cursor");
  LoopQuery query{std::move(portal), Cursor({.can_scroll = false}, create_cursor_spool(session_),
                                            session_.memory_account)};
  session_.portals->attach_to_savepoint(query.portal);
  loop_queries_.push_back(&query);
  const absl::Cleanup remove_query = [this] { loop_queries_.pop_back(); };
  RowBatch batch;
  for (size_t read_count = 0;;) {
    if (read_count == query.cursor.get_rows().get_row_count()) {
      co_await read_loop_rows(query, choose_fetch_row_count(*query.portal.statement->compiled,
                                                            read_count == 0, can_end_transaction_));
    }
    const size_t row_count = query.cursor.get_rows().get_row_count() - read_count;
    read_count += row_count;
    // As in PostgreSQL, an empty result sets the targets to NULL.
    if (read_count == 0) co_await variables_.assign_row(targets, {}, query.cursor.get_columns());
    if (row_count == 0) co_return;
    const auto rows = query.cursor.move_position({.count = static_cast<int64_t>(row_count)});
    for (bool has_more = true; has_more;) {
      has_more = co_await rows->read_rows(batch, kNoRowLimit);
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        co_await variables_.assign_row(targets, batch.get_row(index), query.cursor.get_columns());
        if (!co_await run_iteration(state)) co_return;
      }
    }
  }
}

Task<> Interpreter::run_loop(const CursorLoop& control, LoopState& state) {
  if (!variables_.get_value({.variable = control.cursor}).value.is_null())
    session_.cursors.check_name_is_unused(get_cursor_name(control.cursor));
  const TargetList targets{{.variable = control.variable}};
  co_await run_query_loop(co_await create_cursor_portal(control.cursor, control.arguments), targets,
                          state);
}

Task<> Interpreter::run_loop(const ArrayLoop& control, LoopState& state) {
  const TypedValue source = co_await sql_.evaluate_expression(control.array);
  if (source.value.is_null())
    throw SqlError(SqlState::kNullValueNotAllowed, "FOREACH expression must not be null");
  if (!is_array_type(source.type.id)) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "FOREACH expression must yield an array, not type {}",
                   format_type_name(source.type.id));
  }
  const ArrayView array(source.value);
  const ArrayShape& shape = array.get_shape();
  const bool is_sliced = control.slice_dimension_count > 0;
  if (control.slice_dimension_count > std::ssize(shape)) {
    throw SqlError(SqlState::kArraySubscriptError,
                   "slice dimension ({}) is out of the valid range 0..{}",
                   control.slice_dimension_count, shape.size());
  }
  const Target& target = control.targets[0];
  if (is_array_type(variables_.get_value(target).type.id) != is_sliced) {
    throw SqlError(
        SqlState::kDatatypeMismatch, "{} be of an array type",
        is_sliced ? "FOREACH ... SLICE loop variable must" : "FOREACH loop variable must not");
  }
  const ArrayShape slice_shape(shape.end() - control.slice_dimension_count, shape.end());
  const size_t step = is_sliced ? count_array_elements(slice_shape) : 1;
  const DataType type(is_sliced ? source.type.id : get_element_type(source.type.id),
                      source.type.typmod);
  std::vector<ResultColumn> columns;
  if (control.targets.size() > 1) {
    if (!is_record_type(type.id))
      throw SqlError(SqlState::kDatatypeMismatch,
                     "cannot assign non-composite value to a row variable");
    for (const RecordField& field : get_record_fields(type.id))
      columns.push_back({field.name, field.type});
  }
  for (size_t index = 0; index < array.get_size(); index += step) {
    const TypedValue element{is_sliced
                                 ? make_array_from_encoded_elements(
                                       array.get_encoded_elements(index, index + step), slice_shape)
                                 : array.get_element(index),
                             type};
    if (control.targets.size() > 1) {
      const Row fields = element.value.is_null() ? Row() : ArrayView(element.value).list_elements();
      co_await variables_.assign_row(control.targets, fields, columns);
    } else {
      co_await variables_.assign_value(target, element);
    }
    if (!co_await run_iteration(state)) break;
  }
}

}  // namespace tessera::procedural
