#include "sql/binder/type_binder.h"

#include "catalog/entry_types.h"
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
    return resolve_domain(type.id, type.typmod);
  });
}

TypeId search_schemas(const BindingContext& context, std::span<const std::string> schemas,
                      const ast::TypeName& type_name) {
  const bool is_temporary = type_name.schema == kTemporarySchemaAlias;
  for (const std::string& schema :
       type_name.schema.empty() || is_temporary ? schemas : std::span(&type_name.schema, 1)) {
    if (is_temporary && !is_temporary_schema(schema)) continue;
    for (const auto& entry : context.tables) {
      if (!entry || entry->name != type_name.name || entry->schema != schema) continue;
      if (const TypeId type = find_entry_type(*entry); type != TypeId::kNone) return type;
    }
  }
  return TypeId::kNone;
}

// The array type of `name` is also called `_name`.
TypeId find_catalog_type(const BindingContext& context, ast::TypeName type_name) {
  const TypeId type = search_schemas(context, context.search_path, type_name);
  if (type != TypeId::kNone || !type_name.name.starts_with('_')) return type;
  type_name.name.erase(0, 1);
  const TypeId element_type = search_schemas(context, context.search_path, type_name);
  return element_type != TypeId::kNone ? get_array_type(element_type) : TypeId::kNone;
}

TypeId find_matching_type(std::span<const TypeId> named_types, const ast::TypeName& type_name) {
  for (const TypeId type : named_types) {
    if (type == TypeId::kNone) continue;
    const TypeIdentity& definition = get_type_identity(type);
    if (type_name.name == definition.name &&
        (type_name.schema.empty() || type_name.schema == definition.schema)) {
      return type;
    }
  }
  return TypeId::kNone;
}

// `find_other_type` is for a name in a statement that is not among the named types of the context.
DataType bind_expression_type(StatementState& state, const ast::TypeName& type_name,
                              absl::FunctionRef<TypeId()> find_other_type) {
  const RelationDescriptor* owner = state.find_text_owner();
  return bind_type_name(type_name, [&] {
    if (owner != nullptr) return find_matching_type(list_used_types(*owner), type_name);
    TypeId type = state.query_owner == nullptr
                      ? TypeId::kNone
                      : find_matching_type(list_used_types(*state.query_owner), type_name);
    if (type == TypeId::kNone) type = find_catalog_type(state.context, type_name);
    if (type == TypeId::kNone) type = find_other_type();
    if (type != TypeId::kNone) state.named_types[{type_name.schema, type_name.name}] = type;
    return type;
  });
}

}  // namespace

DataType bind_type(const ast::TypeName& type_name) {
  return bind_type_name(type_name, [] { return TypeId::kNone; });
}

DataType bind_type(const ast::TypeName& type_name, const BindingContext& context) {
  return bind_type_name(type_name, [&] { return find_catalog_type(context, type_name); });
}

DataType bind_signature_type(const ast::TypeName& type_name, const BindingContext& context) {
  if (const TypeId pseudo_type = find_signature_type(type_name.name);
      pseudo_type != TypeId::kNone && type_name.schema.empty() && !type_name.is_array &&
      type_name.column_name.empty())
    return pseudo_type;
  DataType type = bind_type(type_name, context);
  if (!type_name.column_name.empty()) {
    const auto fields =
        is_record_type(type.id) ? get_record_fields(type.id) : std::span<const RecordField>();
    const auto field = std::ranges::find(fields, type_name.column_name, &RecordField::name);
    if (field == fields.end()) {
      throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                     type_name.column_name, type_name.name);
    }
    type = field->type;
  }
  if (type.domain == TypeId::kNone) type = type.id;
  return type;
}

DataType bind_query_type(StatementState& state, const ast::TypeName& type_name) {
  return bind_expression_type(state, type_name, [] { return TypeId::kNone; });
}

DataType bind_stored_type(StatementState& state, const Scope& scope,
                          const ast::TypeName& type_name) {
  return bind_expression_type(state, type_name, [&] {
    std::vector<TypeId> types{find_named_type(state.assigned_type)};
    for (const Scope::Column& column : scope.list_columns({}, scope.get_mark()))
      types.push_back(find_named_type(column.type.id));
    return find_matching_type(types, type_name);
  });
}

}  // namespace tessera
