#include "coordinator/commands/ddl/extensions.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "sql/binder/inverted_key_types.h"
#include "sql/parser/extension_list.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

using Action = ast::ExtensionStatement::Action;

// Locks and returns the schema that has the extension, or returns null.
Task<DescriptorPtr> lock_extension_schema(SessionCatalog& catalog, std::string name) {
  const std::vector<DescriptorPtr> schemas = co_await catalog.lock_entries(
      catalog.get_database_oid(), [&](const RelationDescriptor& entry) {
        return entry.kind == RelationKind::kSchema && entry.options.contains(name) &&
               !is_search_configuration_key(name);
      });
  co_return schemas.empty() ? nullptr : schemas.front();
}

Task<> create_extension(SessionContext& session, std::string name, std::string schema_name) {
  if (find_extension(name) == nullptr)
    throw SqlError(SqlState::kFeatureNotSupported, R"(extension "{}" is not supported)", name);
  if (schema_name.empty()) {
    const std::vector<std::string> names = co_await session.catalog.list_current_schemas();
    if (names.empty())
      throw SqlError(SqlState::kInvalidSchemaName, "no schema has been selected to create in");
    schema_name = names.front();
  }
  if (is_system_schema(schema_name) || schema_name.starts_with("pg_")) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(an extension in schema "{}" is not supported)", schema_name);
  }
  const DescriptorPtr schema = co_await lock_object(
      session, {ast::ObjectKind::kSchema, {.name = schema_name}}, /*requires_kind=*/true);
  co_await session.access.retain_current_role();
  RelationDescriptor changed = *schema;
  const uint32_t oid = co_await session.catalog.allocate_oid();
  changed.options[name] = encode_extension({oid, session.settings.get_current_role().oid});
  co_await session.catalog.replace_entry(*schema, std::move(changed));
}

bool has_operator_class(const RelationDescriptor& table, std::string_view extension_name) {
  for (const IndexDescriptor& index : table.indexes) {
    for (const IndexKey& key : index.keys) {
      const Extension* extension = find_operator_class_extension(
          key.column ? get_inverted_class_name(table.columns[*key.column].type.id, index.is_gist,
                                               key.operator_class)
                     : key.operator_class);
      if (index.is_inverted && extension != nullptr && extension->name == extension_name)
        return true;
    }
  }
  return false;
}

Task<> check_extension_is_unused(SessionContext& session, std::string name, bool is_cascading) {
  const bool has_type = name == format_type_name(TypeId::kCitext);
  const auto has_citext_type = [](const RelationDescriptor& entry) {
    std::vector<TypeId> types{entry.get_defined_type()};
    for (const ColumnDescriptor& column : entry.columns) types.push_back(column.type.id);
    return std::ranges::any_of(types, [](TypeId type) {
      return type != TypeId::kNone && contains_type(type, get_type_oid(TypeId::kCitext));
    });
  };
  // pgcrypto's gen_random_uuid is hidden by PostgreSQL's own.
  const RE2 call(fmt::format(R"re("({})"\()re",
                             absl::StrReplaceAll(std::string(find_extension(name)->function_names),
                                                 {{"gen_random_uuid ", ""}, {" ", "|"}})),
                 RE2::Latin1);
  for (const DescriptorPtr& entry : co_await session.catalog.list_entries()) {
    const bool has_call = !find_extension(name)->function_names.empty() &&
                          RE2::PartialMatch(encode_relation_descriptor(*entry), call);
    if (!has_call && !(has_type && has_citext_type(*entry)) && !has_operator_class(*entry, name))
      continue;
    throw(is_cascading
              ? SqlError(SqlState::kFeatureNotSupported,
                         "dropping the objects that use extension {} is not supported", name)
              : SqlError(SqlState::kDependentObjectsStillExist,
                         "cannot drop extension {} because other objects depend on it", name))
        .with_detail(
            fmt::format("The definition of {} uses one of its objects.", describe_entry(*entry)));
  }
}

}  // namespace

Task<> change_extension(SessionContext& session, const ast::ExtensionStatement& statement) {
  // The database's entry serializes the changes of all schemas' extensions.
  co_await lock_object(session,
                       {ast::ObjectKind::kDatabase, {.name = session.catalog.get_database_name()}},
                       /*requires_kind=*/true);
  const bool is_creation = statement.action == Action::kCreate;
  for (const std::string& name : statement.names) {
    // Every PostgreSQL database has it, so this statement of Rails' schema files never has an
    // effect.
    if (name == "plpgsql" && is_creation && statement.is_optional) continue;
    const DescriptorPtr schema = co_await lock_extension_schema(session.catalog, name);
    if ((schema != nullptr) == is_creation) {
      SqlError error =
          is_creation
              ? SqlError(SqlState::kDuplicateObject, R"(extension "{}" already exists)", name)
              : SqlError(SqlState::kUndefinedObject, R"(extension "{}" does not exist)", name);
      if (!statement.is_optional) throw error;
      send_skip_notice(session, std::move(error));
    } else if (is_creation) {
      co_await create_extension(session, name, statement.schema);
    } else {
      RelationDescriptor changed = *schema;
      const auto [oid, owner_oid, mapping_code] = decode_extension(changed.options.at(name));
      const RoleRights rights = co_await session.access.load_rights();
      if (!rights.has_rights_of(owner_oid))
        throw SqlError(SqlState::kInsufficientPrivilege, "must be owner of extension {}", name);
      changed.comments.erase(oid);
      if (!statement.comment.empty()) changed.comments[oid] = statement.comment;
      if (statement.action == Action::kDrop) {
        co_await check_extension_is_unused(session, name, statement.is_cascading);
        changed.options.erase(name);
      }
      co_await session.catalog.replace_entry(*schema, std::move(changed));
    }
  }
}

}  // namespace tessera
