#include "sql/binder/type_binder.h"

#include "sql/binder/errors.h"

namespace tessera {
namespace {

// `find_defined_type` returns the type of this name, or kNone. It is not called for a built-in
// type.
DataType bind_type_name(const ast::TypeName& type_name,
                        absl::FunctionRef<TypeId()> find_defined_type) {
  return run_at_position(type_name.position, [&] {
    const bool is_builtin = type_name.schema.empty() && find_type_by_name(type_name.name);
    DataType type = is_builtin ? TypeId::kNone : find_defined_type();
    if (type.id == TypeId::kNone) {
      // PostgreSQL has citext in the schema of its extension.
      type = resolve_type_name(type_name.schema.empty() || type_name.name == "citext"
                                   ? type_name.name
                                   : type_name.schema + "." + type_name.name,
                               type_name.modifiers);
    } else if (!type_name.modifiers.empty()) {
      throw SqlError(SqlState::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                     type_name.name);
    }
    if (type_name.is_array) type.id = get_array_type(type.id);
    return type;
  });
}

const RelationDescriptor* find_entry(const BindingContext& context,
                                     std::span<const std::string> schemas,
                                     const ast::TypeName& type_name,
                                     RelationKind kind = RelationKind::kEnum) {
  for (const std::string& schema :
       type_name.schema.empty() ? schemas : std::span(&type_name.schema, 1)) {
    for (const auto& entry : context.tables) {
      if (entry && entry->kind == kind && entry->name == type_name.name && entry->schema == schema)
        return entry.get();
    }
  }
  return nullptr;
}

// The array type of the enum `name` is also called `_name`. Returns kNone for other names.
TypeId find_enum_array(const BindingContext& context, ast::TypeName type_name) {
  if (!type_name.name.starts_with('_')) return TypeId::kNone;
  type_name.name.erase(0, 1);
  const RelationDescriptor* entry = find_entry(context, context.search_path, type_name);
  return entry != nullptr ? get_array_type(entry->get_defined_type()) : TypeId::kNone;
}

void reject_row_type(const BindingContext& context, const ast::TypeName& type_name) {
  for (const RelationKind kind : {RelationKind::kTable, RelationKind::kView}) {
    if (find_entry(context, context.search_path, type_name, kind) == nullptr) continue;
    throw SqlError(SqlState::kFeatureNotSupported, "the row type of \"{}\" is not supported here",
                   type_name.name);
  }
}

TypeId get_row_type(const RelationDescriptor& table) {
  std::vector<RecordField> fields;
  for (const ColumnDescriptor& column : table.columns) {
    if (!column.is_dropped) fields.push_back({column.name, column.type});
  }
  return intern_record_type(std::move(fields));
}

TypeId find_enum(std::span<const TypeId> enum_types, const ast::TypeName& type_name) {
  for (const TypeId type : enum_types) {
    if (type == TypeId::kNone) continue;
    const EnumDefinition& definition = get_enum_definition(type);
    if (type_name.name == definition.name &&
        (type_name.schema.empty() || type_name.schema == definition.schema)) {
      return type;
    }
  }
  return TypeId::kNone;
}

// `find_other_type` is for a name in a statement that is not among the enums of the context.
DataType bind_expression_type(StatementState& state, const ast::TypeName& type_name,
                              absl::FunctionRef<TypeId()> find_other_type) {
  const RelationDescriptor* owner = state.find_text_owner();
  return bind_type_name(type_name, [&] {
    const BindingContext& context = state.context;
    if (owner != nullptr) return find_enum(list_used_enums(*owner), type_name);
    const RelationDescriptor* entry = find_entry(context, context.search_path, type_name);
    TypeId type = entry != nullptr ? entry->get_defined_type() : find_other_type();
    if (type == TypeId::kNone) {
      reject_row_type(context, type_name);
      type = find_enum_array(context, type_name);
    }
    if (find_base_enum(type) != TypeId::kNone)
      state.named_enums[{type_name.schema, type_name.name}] = type;
    return type;
  });
}

}  // namespace

DataType bind_type(const ast::TypeName& type_name) {
  return bind_type_name(type_name, [] { return TypeId::kNone; });
}

DataType bind_type(const ast::TypeName& type_name, const BindingContext& context) {
  return bind_type_name(type_name, [&] {
    const RelationDescriptor* entry = find_entry(context, context.search_path, type_name);
    if (entry != nullptr) return entry->get_defined_type();
    reject_row_type(context, type_name);
    return find_enum_array(context, type_name);
  });
}

DataType bind_query_type(StatementState& state, const ast::TypeName& type_name) {
  return bind_expression_type(state, type_name, [&] {
    const BindingContext& context = state.context;
    const auto* table = find_entry(context, context.search_path, type_name, RelationKind::kTable);
    if (table != nullptr && state.view_recorder != nullptr) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a table's row type is not supported in a view");
    }
    return table != nullptr ? get_row_type(*table) : TypeId::kNone;
  });
}

DataType bind_stored_type(StatementState& state, const Scope& scope,
                          const ast::TypeName& type_name) {
  return bind_expression_type(state, type_name, [&] {
    std::vector<TypeId> types{find_base_enum(state.assigned_type)};
    for (const Scope::Column& column : scope.list_columns({}, scope.get_mark()))
      types.push_back(find_base_enum(column.type.id));
    return find_enum(types, type_name);
  });
}

}  // namespace tessera
