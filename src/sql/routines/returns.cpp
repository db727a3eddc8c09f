// The statements of Interpreter that give a routine's result.

#include "sql/routines/interpreter.h"
#include "types/array.h"

namespace tessera::procedural {

bool Interpreter::needs_result_conversion(const std::optional<TypedValue>& value) const {
  return value && call_.result_type.id != TypeId::kTrigger &&
         ScalarEvaluator::needs_conversion(*value, call_.result_type);
}

Task<TypedValue> Interpreter::convert_result(TypedValue value) {
  const DataType type = call_.result_type;
  if (is_record_type(type.id) && !value.value.is_null()) {
    if (!is_record_type(value.type.id)) {
      throw SqlError(SqlState::kDatatypeMismatch,
                     "cannot return non-composite value from function returning composite type");
    }
    if (!is_composite_type(value.type.id) || get_type_oid(value.type.id) != get_type_oid(type.id)) {
      if (get_record_fields(value.type.id).size() != get_record_fields(type.id).size())
        throw SqlError(SqlState::kDatatypeMismatch,
                       "returned record type does not match expected record type");
    }
  }
  co_return TypedValue{co_await evaluator_.convert_value(std::move(value), type), type};
}

Task<Interpreter::Jump> Interpreter::run_statement(const Return& statement) {
  std::optional<TypedValue> value;
  if (statement.variable) {
    value = variables_.get_value({.variable = *statement.variable});
  } else if (statement.value) {
    value = co_await sql_.evaluate_expression(*statement.value);
  } else if (statement.is_next) {
    value = collect_outputs();
  }
  if (statement.is_next) {
    if (needs_result_conversion(value)) value = co_await convert_result(std::move(*value));
    if (value && value->value.is_null() && is_record_type(call_.result_type.id))
      value->value = make_array(Row(get_record_fields(call_.result_type.id).size()));
    result_set_.append_value(value ? std::move(value->value) : Value());
    co_return Jump{};
  }
  result_ = std::move(value);
  co_return Jump{Jump::Kind::kExit, /*level=*/0};
}

Task<Interpreter::Jump> Interpreter::run_statement(const ReturnQuery& statement) {
  row_count_ = co_await append_query_rows(statement.query);
  set_found(row_count_ > 0);
  co_return Jump{};
}

std::optional<TypedValue> Interpreter::collect_outputs() {
  Row values;
  for (VariableIndex index = 0; index < call_.parameter_types.size(); ++index) {
    if (call_.definition->is_output(index))
      values.push_back(variables_.get_value({.variable = index}).value);
  }
  if (values.empty()) return std::nullopt;
  const bool is_record = values.size() > 1 || !call_.definition->is_function();
  return TypedValue{is_record ? make_array(values) : std::move(values[0]), call_.result_type};
}

TypedValue Interpreter::take_result() {
  const DataType type = call_.result_type;
  const Row& values = result_set_.get_values();
  if (call_.definition != nullptr && call_.definition->returns_set)
    return {make_array(values), type};
  if (result_) return std::move(*result_);
  if (type.id == TypeId::kVoid) return {routine_.is_sql ? Value() : Value::from_string(""), type};
  if (routine_.is_sql) {
    if (!values.empty() && !values[0].is_null()) return {values[0], type};
    if (call_.definition->is_function()) return {{}, type};
    throw SqlError(SqlState::kInternalError, "procedure returned null record");
  }
  if (std::optional<TypedValue> outputs = collect_outputs()) return std::move(*outputs);
  SqlError error(SqlState::kFunctionExecutedNoReturnStatement,
                 "control reached end of {} without RETURN",
                 type.id == TypeId::kTrigger ? "trigger procedure" : "function");
  error.context = "PL/pgSQL function " + parsed_.display_name;
  throw SqlError(std::move(error));
}

}  // namespace tessera::procedural
