#include "coordinator/routines/procedural/session_variables.h"

#include <absl/strings/str_join.h>

#include "catalog/entry_types.h"
#include "coordinator/execution/statement_compiler.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/catalog/parameter_types.h"
#include "sql/functions/casts.h"
#include "sql/parser/parser.h"
#include "types/array.h"
#include "types/type_dependencies.h"

namespace tessera::procedural {
namespace {

std::string format_dotted_name(std::span<const std::string> names) {
  return absl::StrJoin(names, ".", [](std::string* output, const std::string& name) {
    *output += format_name(name);
  });
}

// Returns a query whose only column has the type of `reference`.
std::string format_type_query(const TypeReference& reference) {
  const std::span<const std::string> names = reference.names;
  if (reference.kind == TypeReference::Kind::kName) return "SELECT $1::" + reference.text;
  if (reference.kind == TypeReference::Kind::kRowType)
    return fmt::format("SELECT COALESCE(source.*) FROM {} AS source", format_dotted_name(names));
  return fmt::format("SELECT source.{} FROM {} AS source", format_name(names.back()),
                     format_dotted_name(names.first(names.size() - 1)));
}

// Like replace_type_version, but also within anonymous records and their arrays.
DataType replace_field_version(DataType type, TypeId new_version) {
  if (find_named_type(type) != TypeId::kNone) return replace_type_version(type, new_version);
  if (!contains_type(type.id, get_type_oid(new_version))) return type;
  if (is_array_type(type.id))
    return get_array_type(replace_field_version(get_element_type(type.id), new_version).id);
  const std::span<const RecordField> old_fields = get_record_fields(type.id);
  std::vector<RecordField> fields(old_fields.begin(), old_fields.end());
  for (RecordField& field : fields) field.type = replace_field_version(field.type, new_version);
  return intern_record_type(std::move(fields));
}

// Returns `row` with that type. A domain's version can have another version of a composite type,
// which represents a value differently. If no cast leads to that, `row` stays as it is.
TypedValue adopt_field_version(const TypedValue& row, TypeId new_version,
                               const FormatContext& context) {
  const DataType type = replace_field_version(row.type, new_version);
  const std::optional<Cast> cast = find_cast(row.type.id, type.id, CastContext::kImplicit);
  return cast ? TypedValue{apply_cast(*cast, row.value, context), type} : row;
}

// Returns the enums and domains within `type`.
std::vector<DataType> list_replaceable_types(TypeId type) {
  std::vector<DataType> types;
  contains_type(type, [&](TypeId part) {
    if (is_enum_or_domain(part)) types.push_back(resolve_domain(part));
    return false;
  });
  return types;
}

}  // namespace

Task<> SessionVariables::refresh_types() {
  const SessionCatalog::Stamp stamp = session_.catalog.get_stamp();
  const std::vector<DataType> types =
      co_await refresh_named_types(session_.catalog, /*relations=*/{}, declared_types_);
  for (VariableIndex index = 0; index < types.size(); ++index) {
    DataType type = types[index];
    type.collation = declared_types_[index].collation;
    if (type.id == TypeId::kRecord) {
      const std::vector<DataType> part_types = list_replaceable_types(values_[index].type.id);
      const std::vector<DataType> new_types =
          co_await refresh_named_types(session_.catalog, /*relations=*/{}, part_types);
      const RecordTypeScope scope(&record_types_);
      const FormatContext context = session_.transaction.get_format_context();
      for (const DataType new_type : new_types)
        set_value(index,
                  adopt_field_version(values_[index], new_type.get_declared_type(), context));
    }
    if (const std::optional<DataType> replacement = co_await find_replacing_type(index, type)) {
      type = declared_types_[index] = *replacement;
      if (values_[index].value.is_null()) reset_value(index);
    }
    if (has_replaced_type(index)) {
      declared_types_[index] = type;
      const TypedValue old = values_[index];
      const std::vector<DataType> old_types{old.type};
      const DataType own_type =
          (co_await refresh_named_types(session_.catalog, /*relations=*/{}, old_types))[0];
      set_value(index, {co_await evaluator_.convert_value(old, own_type), own_type});
      continue;
    }
    if (is_same_type(type, declared_types_[index])) continue;
    add_type_reference(type.id, record_types_);
    const TypedValue old = get_value({.variable = index});
    set_value(index, {co_await evaluator_.convert_value(old, type.get_base_type()), type});
    declared_types_[index] = type;
  }
  catalog_stamp_ = stamp;
}

Task<std::optional<DataType>> SessionVariables::find_replacing_type(VariableIndex index,
                                                                    DataType current_type) {
  const Variable& variable = routine_.variables[index];
  const TypeId type = current_type.get_declared_type();
  if (!is_composite_type(type) || index < parameter_count_ ||
      variable.origin == Variable::Origin::kResult ||
      (variable.type.kind != TypeReference::Kind::kName &&
       variable.type.kind != TypeReference::Kind::kRowType))
    co_return std::nullopt;
  if (unresolved_variables_.erase(index) == 0 && type == declared_types_[index].id &&
      co_await session_.catalog.find_object(get_type_entry_oid(type)))
    co_return std::nullopt;
  try {
    DataType builtin_type;
    const DataType named_type = co_await resolve_type(variable, builtin_type);
    if (is_composite_type(named_type.id) && get_type_oid(named_type.id) != get_type_oid(type))
      co_return named_type;
  } catch (const SqlError& error) {
    // A later statement can create the type again.
    if (!is_compilation_error(error)) throw;
    unresolved_variables_.insert(index);
  }
  co_return std::nullopt;
}

Task<DataType> SessionVariables::look_up_type(const TypeReference& reference) {
  StatementCompiler compiler(session_);
  const std::string text = format_type_query(reference);
  const std::shared_ptr<const ParsedText> source = co_await compiler.parse_text(text);
  co_await authorize_qualified_names(session_, source->statements.front());
  const PreparedStatementPtr query = co_await compiler.compile_statement(
      source, source->statements.data(), {}, ParameterPolicy::kInferUndeclared);
  const DataType type = query->compiled->result_columns.front().type;
  add_type_reference(type.id, record_types_);
  co_return type;
}

}  // namespace tessera::procedural
