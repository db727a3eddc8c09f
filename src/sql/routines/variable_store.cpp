#include "sql/routines/variable_store.h"

#include "catalog/entry_types.h"
#include "sql/binder/collation.h"
#include "sql/binder/type_binder.h"
#include "sql/parser/parser.h"
#include "types/array.h"
#include "types/defined_types.h"
#include "types/type_dependencies.h"

namespace tessera::procedural {

Task<> VariableStore::resolve_types(std::span<const DataType> parameter_types, DataType result_type,
                                    std::span<DataType> builtin_types) {
  parameter_count_ = parameter_types.size();
  declared_types_.reserve(builtin_types.size());
  values_.reserve(builtin_types.size());
  for (const Variable& variable : routine_.variables) {
    try {
      const size_t index = declared_types_.size();
      DataType type =
          index < parameter_types.size() ? parameter_types[index] : builtin_types[index];
      if (variable.origin == Variable::Origin::kResult) type = result_type;
      if (type.id == TypeId::kNone) type = co_await resolve_type(variable, builtin_types[index]);
      // As in PostgreSQL, a %TYPE has the collation of its source.
      if (variable.type.kind == TypeReference::Kind::kName ||
          variable.type.kind == TypeReference::Kind::kImplicit)
        type = apply_call_collation(type, parameter_types);
      declared_types_.push_back(type);
      has_named_types_ |= find_named_type(type) != TypeId::kNone;
    } catch (SqlError& error) {
      error.position = 0;
      error.context = fmt::format(R"(compilation of PL/pgSQL function "{}" near line {})",
                                  routine_.scope_entries.front().name, variable.line_number);
      throw;
    }
    values_.push_back({{}, declared_types_.back()});
    byte_count_ += values_.back().value.get_memory_size();
  }
}

Task<DataType> VariableStore::resolve_type(const Variable& variable, DataType& builtin_type) {
  if (!variable.collation.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported, R"(COLLATE for variable "{}" is not supported)",
                   variable.name);
  }
  const TypeReference& reference = variable.type;
  if (reference.kind == TypeReference::Kind::kImplicit) co_return TypeId::kUnknown;
  if (reference.kind == TypeReference::Kind::kVariableType)
    co_return declared_types_[reference.variable];
  if (reference.kind == TypeReference::Kind::kName) {
    const ast::TypeName name = parse_type_name(reference.text);
    if (name.schema.empty() && name.name == "record" && !name.is_array) co_return TypeId::kRecord;
    if (name.schema.empty() && find_type_by_name(name.name))
      co_return builtin_type = bind_type(name);
  }
  co_return co_await look_up_type(reference);
}

TypedValue VariableStore::get_value(const Target& target) {
  const TypedValue& whole = values_[target.variable];
  if (const auto expanded = expanded_arrays_.find(target.variable);
      expanded != expanded_arrays_.end())
    set_value(target.variable, {make_array(expanded->second), whole.type});
  // A plan cannot have a parameter of the type kRecord.
  if (target.field.empty())
    return whole.type.id == TypeId::kRecord ? TypedValue{{}, intern_row_type({})} : whole;
  const size_t index = find_field_index(target);
  return {whole.value.is_null() ? Value() : ArrayView(whole.value).get_element(index),
          get_field_type(target.variable, index)};
}

std::vector<TypedValue> VariableStore::copy_values() const {
  std::vector<TypedValue> values = values_;
  for (const auto& [variable, elements] : expanded_arrays_)
    values[variable].value = make_array(elements);
  return values;
}

DataType VariableStore::get_type(const Target& target) const {
  const DataType type = values_[target.variable].type;
  if (target.field.empty()) return type;
  return get_field_type(target.variable, find_field_index(target));
}

size_t VariableStore::find_field_index(const Target& target) const {
  const TypeId type = values_[target.variable].type.id;
  if (type == TypeId::kRecord) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState, R"(record "{}" is not assigned yet)",
                   routine_.variables[target.variable].name)
        .with_detail("The tuple structure of a not-yet-assigned record is indeterminate.");
  }
  const std::span<const RecordField> fields =
      is_record_type(type) ? get_record_fields(type) : std::span<const RecordField>();
  const auto field = std::ranges::find(fields, target.field, &RecordField::name);
  if (field == fields.end() && is_system_column_name(target.field)) {
    throw SqlError(SqlState::kFeatureNotSupported, R"(system column "{}" is not supported)",
                   target.field);
  }
  if (field == fields.end()) {
    throw SqlError(SqlState::kUndefinedColumn, R"(record "{}" has no field "{}")",
                   routine_.variables[target.variable].name, target.field);
  }
  return field - fields.begin();
}

void VariableStore::set_value(VariableIndex variable, TypedValue value) {
  TypedValue& stored = values_[variable];
  size_t old_byte_count = stored.value.get_memory_size();
  const auto expanded = expanded_arrays_.find(variable);
  if (expanded != expanded_arrays_.end()) old_byte_count += get_row_memory_size(expanded->second);
  add_byte_count(value.value.get_memory_size(), old_byte_count);
  if (expanded != expanded_arrays_.end()) expanded_arrays_.erase(expanded);
  if (value.type.id != stored.type.id) {
    add_type_reference(value.type.id, record_types_);
    has_named_types_ |= contains_type(value.type.id, is_enum_or_domain);
  }
  stored = std::move(value);
}

std::optional<size_t> VariableStore::try_expand_array(const Target& target) {
  const TypedValue& array = values_[target.variable];
  if (!target.field.empty() || array.value.is_null() || array.type.domain != TypeId::kNone ||
      is_vector_type(array.type.id))
    return std::nullopt;
  if (!expanded_arrays_.contains(target.variable)) {
    const ArrayView view(array.value);
    const ArrayShape& shape = view.get_shape();
    if (shape.size() > 1 || (shape.size() == 1 && shape[0].lower_bound != 1)) return std::nullopt;
    // The charge precedes the allocation, which can be 24 times as large as the array.
    const size_t element_count = shape.empty() ? 0 : shape[0].length;
    charge_.grow_to(byte_count_ + element_count * sizeof(Value) + array.value.get_memory_size());
    Row elements = view.list_elements();
    add_byte_count(get_row_memory_size(elements), 0);
    expanded_arrays_[target.variable] = std::move(elements);
  }
  return expanded_arrays_[target.variable].size();
}

bool VariableStore::try_set_element(const Target& target, const Value& subscript,
                                    const Value& element) {
  if (subscript.is_null() || !try_expand_array(target)) return false;
  Row& elements = expanded_arrays_[target.variable];
  const int64_t index = subscript.get_integer() - 1;
  if (index < 0 || index > std::ssize(elements)) return false;
  const bool is_appended = index == std::ssize(elements);
  add_byte_count(element.get_memory_size(), is_appended ? 0 : elements[index].get_memory_size());
  (is_appended ? elements.emplace_back() : elements[index]) = element;
  return true;
}

Value VariableStore::get_element(const Target& target, const Value& subscript) const {
  const Row& elements = expanded_arrays_.at(target.variable);
  const int64_t index = subscript.is_null() ? -1 : subscript.get_integer() - 1;
  return index >= 0 && index < std::ssize(elements) ? elements[index] : Value();
}

bool VariableStore::try_assign_value(VariableIndex variable, TypedValue& value) {
  const DataType type = declared_types_[variable];
  if (value.value.is_null() || ScalarEvaluator::needs_conversion(value, type)) return false;
  set_value(variable, {std::move(value.value), type});
  return true;
}

void VariableStore::add_byte_count(size_t added_count, size_t removed_count) {
  if (added_count == removed_count) return;
  charge_.set_size(byte_count_ + added_count - removed_count);
  byte_count_ = byte_count_ + added_count - removed_count;
}

Task<> VariableStore::assign_value(const Target& target, TypedValue value) {
  const Variable& variable = routine_.variables[target.variable];
  const DataType declared_type = declared_types_[target.variable];
  if (!target.field.empty()) {
    const size_t index = find_field_index(target);
    const TypedValue& row = values_[target.variable];
    const std::span<const RecordField> fields = get_record_fields(row.type.id);
    Row values = row.value.is_null() ? Row(fields.size()) : ArrayView(row.value).list_elements();
    values[index] =
        co_await evaluator_.convert_value(value, get_field_type(target.variable, index));
    value = {make_array(values), row.type.get_base_type()};
    if (has_replaced_type(target.variable)) co_return set_value(target.variable, std::move(value));
  }
  if (declared_type.id != TypeId::kRecord) {
    if (ScalarEvaluator::needs_conversion(value, declared_type))
      value.value = co_await evaluator_.convert_value(value, declared_type);
    value.type = declared_type;
  } else if (!is_record_type(value.type.id)) {
    if (!value.value.is_null())
      throw SqlError(SqlState::kDatatypeMismatch,
                     "cannot assign non-composite value to a record variable");
    value.type = declared_type;
  }
  if (variable.is_not_null && value.value.is_null()) {
    throw SqlError(SqlState::kNullValueNotAllowed,
                   R"(null value cannot be assigned to variable "{}" declared NOT NULL)",
                   variable.name);
  }
  set_value(target.variable, std::move(value));
}

Task<> VariableStore::assign_row(const TargetList& targets, std::span<const Value> row,
                                 const std::vector<ResultColumn>& columns) {
  // The query can have waited for an ALTER TABLE.
  if (needs_type_refresh()) co_await refresh_types();
  const TypeId first_type = declared_types_[targets[0].variable].id;
  if (targets.size() == 1 && targets[0].field.empty() &&
      (first_type == TypeId::kRecord || is_record_type(first_type))) {
    // As in PostgreSQL, the fields that get no value are not checked against their domains.
    if (const DataType type = declared_types_[targets[0].variable];
        row.empty() && first_type != TypeId::kRecord && type.domain == TypeId::kNone) {
      co_return set_value(targets[0].variable,
                          {make_array(Row(get_record_fields(first_type).size())), type});
    }
    const TypedValue record{row.empty() ? make_array(Row(columns.size())) : make_array(row),
                            intern_row_type(columns)};
    co_return co_await assign_value(targets[0], record);
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    const TypedValue value = index < row.size() ? TypedValue{row[index], columns[index].type}
                                                : TypedValue{{}, TypeId::kText};
    co_await assign_value(targets[index], value);
  }
}

TypeId VariableStore::intern_row_type(const std::vector<ResultColumn>& columns) {
  if (row_type_ != TypeId::kNone && columns == row_columns_) return row_type_;
  std::vector<RecordField> fields;
  fields.reserve(columns.size());
  for (const ResultColumn& column : columns) fields.push_back({column.name, column.type});
  const RecordTypeScope scope(&record_types_);
  const size_t old_type_count = record_types_.size();
  row_type_ = intern_record_type(std::move(fields));
  row_columns_ = columns;
  // The type stays until the call ends. Its table has about this much for each field and for
  // itself.
  constexpr size_t kFieldSize = 256;
  if (record_types_.size() > old_type_count) add_byte_count((columns.size() + 4) * kFieldSize, 0);
  return row_type_;
}

}  // namespace tessera::procedural
