#include "coordinator/introspection/system_catalogs/oid_aliases.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "coordinator/introspection/system_catalogs/routine_catalogs.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/session_catalog.h"
#include "coordinator/state/setting_definitions.h"
#include "sql/binder/binder.h"
#include "sql/functions/quoting.h"
#include "sql/functions/unsupported_functions.h"
#include "sql/parser/parser.h"
#include "types/oid_alias.h"

namespace tessera {
namespace {

using enum TypeId;

// `name` is empty for an object that is named without a schema.
void check_schema(const CatalogReader& catalog, const std::string& name) {
  if (name.empty() || name == kTemporarySchemaAlias) return;
  const SchemaObject* schema = catalog.get_objects().find_schema(name);
  if (schema == nullptr) throw make_undefined_schema_error(name);
  if (!catalog.can_use_schema(*schema))
    throw SqlError(SqlState::kInsufficientPrivilege, "permission denied for schema {}", name);
}

// Parses a name with an optional database and an optional schema, which must exist.
ast::TableName parse_qualified_name(const CatalogReader& catalog, std::string_view text) {
  const auto parts = split_identifiers(text, '.');
  if (parts && parts->size() > 3)
    throw SqlError(SqlState::kSyntaxError, "improper qualified name (too many dotted names): {}",
                   text);
  const bool has_database = parts && parts->size() == 3;
  if (has_database && parts->front() != catalog.get_database_name())
    throw SqlError(SqlState::kFeatureNotSupported,
                   "cross-database references are not implemented: {}", text);
  ast::TableName name = has_database ? ast::TableName{.schema = (*parts)[1], .name = (*parts)[2]}
                                     : parse_table_name(text);
  check_schema(catalog, name.schema);
  return name;
}

std::string parse_plain_name(std::string_view text) {
  ast::TableName name = parse_table_name(text);
  if (!name.schema.empty()) throw SqlError(SqlState::kInvalidName, "invalid name syntax");
  return std::move(name.name);
}

// Returns the types of a comma-separated list.
std::vector<TypeId> parse_types(const CatalogReader& catalog, std::string_view text) {
  std::vector<TypeId> types;
  if (text.find_first_not_of(' ') == std::string_view::npos) return types;
  // Omits the schemas on which the current role lacks USAGE.
  const std::vector<std::string_view> schemas = catalog.list_schemas(/*includes_implicit=*/true);
  const std::vector<std::string> search_path(schemas.begin(), schemas.end());
  BindingContext context = catalog.create_binding_context();
  context.search_path = search_path;
  try {
    const auto statements = parse_statements(fmt::format("PREPARE p({}) AS SELECT", text));
    if (const auto* rejected = std::get_if<ast::RejectedStatement>(&statements[0].node)) {
      throw SqlError(rejected->error);
    }
    const auto* prepare = std::get_if<ast::PrepareStatement>(&statements[0].node);
    if (prepare == nullptr || statements.size() > 1) return {};
    for (const ast::TypeName& name : prepare->parameter_types) {
      check_schema(catalog, name.schema);
      const RelationObject* table = catalog.find_relation(name.schema, name.name);
      if (const TypeObject* type = catalog.find_type(name.schema, name.name)) {
        if (is_defined_type(type->id) && name.modifiers.empty()) {
          types.push_back(name.is_array ? get_array_type(type->id) : type->id);
          continue;
        }
      } else if (table != nullptr && table->has_rows()) {
        throw SqlError(SqlState::kFeatureNotSupported,
                       R"(the row type of "{}" is not supported here)", name.name);
      }
      // The binder refuses pseudo-types, which have no values.
      const auto builtin = std::ranges::find(get_all_types(), name.name, &TypeInfo::name);
      const bool is_pseudo_type = builtin != get_all_types().end() &&
                                  builtin->category == TypeCategory::kPseudo &&
                                  name.schema.empty() && !name.is_array;
      types.push_back(is_pseudo_type ? builtin->id : bind_type(name, context).id);
    }
  } catch (SqlError& error) {
    // It is an offset in the text above.
    error.position = 0;
    throw;
  }
  return types;
}

uint32_t parse_function_name(const CatalogReader& catalog, TypeId type, std::string_view text) {
  const size_t name_length = type == kRegproc ? text.size() : text.find('(');
  if (type == kRegprocedure && (name_length == std::string_view::npos || !text.ends_with(')'))) {
    throw SqlError(SqlState::kInvalidTextRepresentation, "expected a parenthesized argument list");
  }
  const ast::TableName name = parse_qualified_name(catalog, text.substr(0, name_length));
  std::span<const FunctionObject* const> functions;
  if (name.schema.empty() || name.schema == kSystemSchemaName) {
    functions = find_function_objects(name.name);
  }
  const std::vector<const RelationDescriptor*> routines = list_visible_routines(catalog, name);
  if (type == kRegprocedure) {
    const std::vector<TypeId> types =
        parse_types(catalog, text.substr(name_length + 1, text.size() - name_length - 2));
    for (const FunctionObject* function : functions) {
      if (function->signature.argument_types == types) return function->oid;
    }
    for (const RelationDescriptor* routine : routines) {
      if (routine->name_qualifier == make_routine_qualifier(types)) return routine->oid;
    }
  } else if (functions.size() + routines.size() > 1) {
    throw SqlError(SqlState::kAmbiguousFunction, R"(more than one function named "{}")", text);
  } else if (!functions.empty()) {
    return functions[0]->oid;
  } else if (!routines.empty()) {
    return routines[0]->oid;
  }
  if (is_unsupported_function(name.name))
    throw SqlError(SqlState::kFeatureNotSupported, "function {} is not supported", name.name);
  throw SqlError(SqlState::kUndefinedFunction, R"(function "{}" does not exist)", text);
}

SqlError make_unsupported_type_error(TypeId type) {
  return {SqlState::kFeatureNotSupported, "type {} is not supported", format_type_name(type)};
}

}  // namespace

uint32_t parse_object_name(const CatalogReader& catalog, TypeId type, std::string_view text) {
  switch (type) {
    case kRegclass: {
      const ast::TableName name = parse_qualified_name(catalog, text);
      if (const auto* relation = catalog.find_relation(name.schema, name.name))
        return relation->oid;
      throw make_undefined_table_error(name);
    }
    case kRegtype: {
      const std::vector<TypeId> types = parse_types(catalog, text);
      if (types.size() == 1) return get_type_oid(types[0]);
      throw SqlError(SqlState::kSyntaxError, R"(invalid type name "{}")", text);
    }
    case kRegnamespace: {
      const std::string name = parse_plain_name(text);
      if (const auto* schema = catalog.get_objects().find_schema(name)) return schema->oid;
      throw make_undefined_schema_error(name);
    }
    case kRegrole: {
      const std::string name = parse_plain_name(text);
      return catalog.get_roles().get_role(name).oid();
    }
    case kRegproc:
    case kRegprocedure:
      return parse_function_name(catalog, type, text);
    default:
      throw make_unsupported_type_error(type);
  }
}

std::string format_object_name(const CatalogReader& catalog, TypeId type, uint32_t oid) {
  const CatalogSnapshot& objects = catalog.get_objects();
  switch (type) {
    case kRegclass: {
      const RelationObject* relation = find_object(objects.relations, oid);
      return relation == nullptr ? "" : catalog.format_relation(*relation);
    }
    case kRegtype: {
      const TypeObject* object = find_object(objects.types, oid);
      if (object == nullptr) return "";
      return object->descriptor == nullptr && !is_defined_type(object->id)
                 ? format_type_name(object->id)
                 : catalog.format_type(object->id);
    }
    case kRegnamespace: {
      const SchemaObject* schema = find_object(objects.schemas, oid);
      return schema == nullptr ? "" : quote_identifier(schema->name);
    }
    case kRegrole:
      return catalog.get_role_name(oid).empty() ? "" : quote_identifier(catalog.get_role_name(oid));
    case kRegproc:
    case kRegprocedure: {
      if (const RoutineObject* routine = find_object(objects.routines, oid))
        return format_routine_name(catalog, *routine, type == kRegprocedure);
      const FunctionObject* function = find_object(get_function_objects(), oid);
      if (function == nullptr) return "";
      const std::string name = quote_identifier(function->signature.name);
      if (type == kRegprocedure)
        return fmt::format("{}({})", name, format_argument_types(*function, ","));
      return find_function_objects(function->signature.name).size() > 1 ? "pg_catalog." + name
                                                                        : name;
    }
    default:
      return "";
  }
}

Value resolve_oid_alias(const CatalogReader& catalog, TypeId type, const Value& alias) {
  uint32_t oid = get_alias_oid(alias);
  const std::string_view name = get_alias_name(alias);
  if (oid == 0 && !name.empty()) oid = parse_object_name(catalog, type, name);
  return make_oid_alias(oid, format_object_name(catalog, type, oid));
}

std::string format_argument_types(const FunctionObject& function, std::string_view separator) {
  std::vector<std::string> names;
  for (const TypeId type : function.signature.argument_types)
    names.push_back(format_type_name(type));
  return fmt::format("{}", fmt::join(names, separator));
}

}  // namespace tessera
