// The loops of Interpreter.

#include "sql/routines/interpreter.h"
#include "types/array.h"
#include "types/defined_types.h"

namespace tessera::procedural {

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

Task<> Interpreter::run_loop(const QueryLoop& control, LoopState& state) {
  return run_query_loop(control.targets, state);
}

Task<> Interpreter::run_loop(const CursorLoop& control, LoopState& state) {
  const TargetList targets{{.variable = control.variable}};
  co_await run_query_loop(targets, state);
}

Task<> Interpreter::run_query_loop(const TargetList& targets, LoopState& state) {
  const std::unique_ptr<LoopRows> rows = co_await open_loop_rows(state.loop.control);
  RowBatch batch;
  while (co_await rows->read_rows(batch)) {
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      co_await variables_.assign_row(targets, batch.get_row(index), rows->get_columns());
      if (!co_await run_iteration(state)) co_return;
    }
  }
  // As in PostgreSQL, an empty result sets the targets to NULL.
  if (!state.has_iterated) co_await variables_.assign_row(targets, {}, rows->get_columns());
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
