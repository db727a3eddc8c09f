#include "sql/binder/type_binder.h"

#include "sql/binder/errors.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"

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
      type = resolve_type_name(
          type_name.schema.empty() ? type_name.name : type_name.schema + "." + type_name.name,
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

template <typename Columns>
TypeId find_column_enum(const Columns& columns, const ast::TypeName& type_name) {
  for (const auto& column : columns) {
    if (const TypeId type = find_base_enum(column.type.id); is_name_of_enum(type_name, type))
      return type;
  }
  return TypeId::kNone;
}

// A view's query names the enums that are its sources, and those of its sources' columns.
TypeId find_view_enum(const BindingContext& context, const RelationDescriptor& view,
                      const ast::TypeName& type_name) {
  for (const ViewSource& source : view.view_sources) {
    if (source.relation.name != type_name.name) continue;
    if (const auto* entry = find_entry(context, {&source.relation.schema, 1}, type_name))
      return entry->enum_type;
  }
  for (const auto& entry : context.tables) {
    if (entry == nullptr) continue;
    if (is_name_of_enum(type_name, entry->enum_type)) return entry->enum_type;
    if (const TypeId type = find_column_enum(entry->columns, type_name); type != TypeId::kNone)
      return type;
  }
  return TypeId::kNone;
}

}  // namespace

DataType bind_type(const ast::TypeName& type_name) {
  return bind_type_name(type_name, [] { return TypeId::kNone; });
}

DataType bind_type(const ast::TypeName& type_name, const BindingContext& context) {
  return bind_type_name(type_name, [&] {
    const RelationDescriptor* entry = find_entry(context, context.search_path, type_name);
    if (entry != nullptr) return entry->enum_type;
    reject_row_type(context, type_name);
    return TypeId::kNone;
  });
}

DataType bind_query_type(StatementState& state, const ast::TypeName& type_name) {
  if (!state.expanding_views.empty()) {
    return bind_type_name(type_name, [&] {
      return find_view_enum(state.context, *state.expanding_views.back(), type_name);
    });
  }
  const DataType type = bind_type_name(type_name, [&] {
    const BindingContext& context = state.context;
    if (const auto* entry = find_entry(context, context.search_path, type_name))
      return entry->enum_type;
    const auto* table = find_entry(context, context.search_path, type_name, RelationKind::kTable);
    if (table != nullptr && state.view_recorder != nullptr) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "a table's row type is not supported in a view");
    }
    if (table == nullptr) reject_row_type(context, type_name);
    return table != nullptr ? get_row_type(*table) : TypeId::kNone;
  });
  if (const TypeId enum_type = find_base_enum(type.id);
      enum_type != TypeId::kNone && state.view_recorder != nullptr) {
    const EnumDefinition& definition = get_enum_definition(enum_type);
    state.view_recorder->column_uses.try_emplace({definition.schema, definition.name});
  }
  return type;
}

DataType bind_stored_type(const StatementState& state, const Scope& scope,
                          const ast::TypeName& type_name) {
  return bind_type_name(type_name, [&] {
    TypeId type = find_base_enum(state.assigned_type);
    if (!is_name_of_enum(type_name, type))
      type = find_column_enum(scope.list_columns({}, scope.get_mark()), type_name);
    if (type == TypeId::kNone &&
        find_entry(state.context, state.context.search_path, type_name) != nullptr) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          "a cast to enum {} is not supported in an expression without a column of that type",
          type_name.name);
    }
    if (type == TypeId::kNone) reject_row_type(state.context, type_name);
    return type;
  });
}

TypeId find_base_enum(TypeId type) {
  if (!is_defined_type(type)) return TypeId::kNone;
  if (is_array_type(type)) type = get_element_type(type);
  return is_enum_type(type) ? type : TypeId::kNone;
}

bool is_name_of_enum(const ast::TypeName& type_name, TypeId enum_type) {
  if (enum_type == TypeId::kNone) return false;
  const EnumDefinition& definition = get_enum_definition(enum_type);
  return type_name.name == definition.name &&
         (type_name.schema.empty() ? !find_type_by_name(type_name.name)
                                   : type_name.schema == definition.schema);
}

std::string format_enum_cast(std::string_view operand, TypeId type) {
  const EnumDefinition& definition = get_enum_definition(find_base_enum(type));
  return fmt::format("CAST({} AS {}.{}{})", operand, format_name(definition.schema),
                     format_name(definition.name), is_array_type(type) ? "[]" : "");
}

}  // namespace tessera
