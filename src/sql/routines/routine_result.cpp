#include "sql/routines/routine_result.h"

#include "sql/functions/casts.h"
#include "types/array.h"

namespace tessera::procedural {

std::vector<DataType> match_result_columns(std::span<const ResultColumn> columns, DataType type,
                                           const RoutineDefinition& routine) {
  const bool is_sql = routine.language == RoutineDefinition::Language::kSql;
  const auto is_convertible = [&](const ResultColumn& column, DataType target) {
    if (is_record_type(column.type.id) && is_record_type(target.id))
      return get_record_fields(column.type.id).size() == get_record_fields(target.id).size();
    if (is_sql) return find_cast(column.type.id, target.id, CastContext::kAssignment).has_value();
    return get_type_info(column.type.id).category == get_type_info(target.id).category;
  };
  const bool is_record = is_record_type(type.id);
  if (is_record) {
    std::vector<DataType> types;
    for (const RecordField& field : get_record_fields(type.id)) types.push_back(field.type);
    // The only column of a procedure's query is its only output parameter.
    const bool is_whole_row = is_sql && (routine.is_function() || types.size() > 1) &&
                              columns.size() == 1 &&
                              get_type_oid(columns[0].type.id) == get_type_oid(type.id);
    if (!is_whole_row && std::ranges::equal(columns, types, is_convertible)) return types;
  }
  if ((is_sql || !is_record) && columns.size() == 1 && is_convertible(columns[0], type))
    return {type};
  if (!is_sql) {
    throw SqlError(SqlState::kDatatypeMismatch,
                   "structure of query does not match function result type");
  }
  throw SqlError(SqlState::kInvalidFunctionDefinition,
                 "return type mismatch in function declared to return {}", format_type_name(type));
}

void ResultSet::append_value(Value value) {
  byte_count_ += value.get_memory_size();
  if (byte_count_ > kMaxValueByteCount) {
    throw SqlError(SqlState::kProgramLimitExceeded,
                   "the result of a function can have at most {} bytes", kMaxValueByteCount);
  }
  // The array of the values is a second copy.
  charge_.grow_to(2 * byte_count_);
  values_.push_back(std::move(value));
}

void ResultSet::start_query(std::span<const ResultColumn> columns) {
  columns_ = columns;
  target_types_ = match_result_columns(columns_, type_, *routine_);
  earlier_value_count_ = values_.size();
}

Task<> ResultSet::append_rows(RowBatch& batch) {
  const bool has_fields = target_types_.size() != 1 || target_types_[0] != type_;
  for (size_t row_index = 0; row_index < batch.get_row_count(); ++row_index) {
    const std::span<Value> row = batch.get_row(row_index);
    for (size_t index = 0; index < row.size(); ++index) {
      if (!ScalarEvaluator::needs_conversion({{}, columns_[index].type}, target_types_[index]))
        continue;
      TypedValue value{std::move(row[index]), columns_[index].type};
      row[index] = co_await evaluator_.convert_value(std::move(value), target_types_[index]);
    }
    append_value(has_fields ? make_array(row) : std::move(row[0]));
  }
}

}  // namespace tessera::procedural
