#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "coordinator/introspection/system_catalogs/catalog_functions.h"
#include "coordinator/introspection/system_catalogs/oid_aliases.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/session_context.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/quoting.h"
#include "types/array.h"

namespace tessera {
namespace {

using enum TypeId;

struct PrivilegeFunction {
  std::string_view name;
  // How the object is named.
  TypeId alias_type;
  // Each is surrounded by spaces.
  std::string_view privileges;
  bool has_column = false;
};

constexpr std::string_view kColumnPrivilegeNames = " SELECT INSERT UPDATE REFERENCES ";
constexpr PrivilegeFunction kFunctions[] = {
    {"has_table_privilege", kRegclass, " SELECT INSERT UPDATE DELETE TRUNCATE REFERENCES TRIGGER "},
    {"has_any_column_privilege", kRegclass, kColumnPrivilegeNames},
    {"has_column_privilege", kRegclass, kColumnPrivilegeNames, true},
    {"has_sequence_privilege", kRegclass, " USAGE SELECT UPDATE "},
    {"has_schema_privilege", kRegnamespace, " CREATE USAGE "},
    {"has_type_privilege", kRegtype, " USAGE "},
    {"has_function_privilege", kRegprocedure, " EXECUTE "},
    {"has_database_privilege", kNone, " CREATE CONNECT TEMPORARY TEMP "},
    {"pg_has_role", kRegrole, " MEMBER USAGE "},
};

const PrivilegeFunction& get_privilege_function(const CatalogCall& call) {
  return *std::ranges::find(kFunctions, call.function.name, &PrivilegeFunction::name);
}

struct RequestedPrivilege {
  std::string name;
  bool needs_grant_option = false;
};

// Parses the last argument of `call`.
std::vector<RequestedPrivilege> parse_privileges(const CatalogCall& call) {
  const std::string_view valid_names = get_privilege_function(call).privileges;
  const std::string text = absl::AsciiStrToUpper(std::string(call.arguments.back().get_string()));
  std::vector<RequestedPrivilege> privileges;
  for (auto word : absl::StrSplit(text, ',')) {
    word = absl::StripAsciiWhitespace(word);
    const bool needs_grant_option =
        absl::ConsumeSuffix(&word, " WITH GRANT OPTION") ||
        (call.function.name == "pg_has_role" && absl::ConsumeSuffix(&word, " WITH ADMIN OPTION"));
    const std::string name(word);
    if (valid_names.find(' ' + name + ' ') == std::string_view::npos) {
      throw SqlError(SqlState::kInvalidParameterValue, R"(unrecognized privilege type: "{}")",
                     name);
    }
    privileges.push_back({name, needs_grant_option});
  }
  return privileges;
}

// Returns the rights of the role in the first argument, unless that is at `object_index`.
RoleRights compute_rights(const CatalogCall& call, size_t object_index) {
  const CatalogReader& catalog = call.catalog;
  if (object_index == 0) return catalog.compute_rights(catalog.get_current_role_oid());
  if (call.function.argument_types[0] == kOid)
    return catalog.compute_rights(call.get_object_oid(0, kRegrole));
  const std::string_view name = call.arguments[0].get_string();
  return catalog.compute_rights(name == "public" ? kPublicRoleOid
                                                 : catalog.get_roles().get_role(name).oid());
}

bool has_any_privilege(const RoleRights& rights, const RelationDescriptor& entry,
                       std::span<const RequestedPrivilege> requests) {
  return std::ranges::any_of(requests, [&](const RequestedPrivilege& request) {
    const Privileges privilege = find_privilege(request.name);
    return (privilege &
            (request.needs_grant_option ? rights.choose_grantor(entry, privilege).privileges
                                        : rights.get_privileges(entry))) != 0;
  });
}

bool has_role(const RoleDirectory& roles, const RoleRights& rights, uint32_t role_oid,
              std::span<const RequestedPrivilege> requests) {
  return rights.is_superuser() || std::ranges::any_of(requests, [&](const auto& request) {
           if (request.needs_grant_option)
             return roles.has_admin_option(rights.get_role_oid(), role_oid);
           return rights.has_rights_of(role_oid) ||
                  (request.name == "MEMBER" && roles.is_member(rights.get_role_oid(), role_oid));
         });
}

// Returns 0 for an unknown OID, and throws for an unknown name.
uint32_t find_object_oid(const CatalogCall& call, size_t index, TypeId alias_type) {
  const bool is_identifier = call.function.argument_types[index] != kOid &&
                             (alias_type == kRegrole || alias_type == kRegnamespace);
  const uint32_t oid = is_identifier
                           ? parse_object_name(call.catalog, alias_type,
                                               quote_identifier(call.arguments[index].get_string()))
                           : call.get_object_oid(index, alias_type);
  return format_object_name(call.catalog, alias_type, oid).empty() ? 0 : oid;
}

// The same, with null, for the column that follows the relation at `index`.
const ColumnDescriptor* find_argument_column(const CatalogCall& call, size_t index) {
  const RelationObject& table =
      call.catalog.get_objects().relations.at(call.get_object_oid(index, kRegclass));
  const Value& column = call.arguments[index + 1];
  if (call.function.argument_types[index + 1] == kInt2) {
    const int64_t number = column.get_integer();
    if (number < 1 || number > table.count_columns()) return nullptr;
    const ColumnDescriptor& result = table.descriptor->columns[number - 1];
    return result.is_dropped ? nullptr : &result;
  }
  if (const auto column_index = table.descriptor->find_column(column.get_string()))
    return &table.descriptor->columns[*column_index];
  throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                 column.get_string(), table.name);
}

// The arguments are [role,] object, [column,] privileges.
SystemValue test_privilege(const CatalogCall& call) {
  const PrivilegeFunction& function = get_privilege_function(call);
  const size_t object_index = call.arguments.size() - (function.has_column ? 3 : 2);
  const RoleRights rights = compute_rights(call, object_index);
  const uint32_t oid = find_object_oid(call, object_index, function.alias_type);
  const std::vector<RequestedPrivilege> requests = parse_privileges(call);
  if (oid == 0) return {};
  const ColumnDescriptor* column =
      function.has_column ? find_argument_column(call, object_index) : nullptr;
  if (function.has_column && column == nullptr) return {};
  if (function.alias_type == kRegrole)
    return has_role(call.catalog.get_roles(), rights, oid, requests);
  const CatalogSnapshot& objects = call.catalog.get_objects();
  const RelationDescriptor* entry = nullptr;
  if (function.alias_type == kRegclass) entry = objects.relations.at(oid).descriptor;
  if (function.alias_type == kRegnamespace) entry = objects.schemas.at(oid).descriptor;
  if (function.alias_type == kRegprocedure && objects.routines.contains(oid))
    entry = objects.routines.at(oid).descriptor;
  if (function.alias_type == kRegtype) {
    const TypeId type = find_named_type(objects.types.at(oid).id);
    if (type != kNone && !is_row_type(type))
      entry = objects.types.at(get_type_oid(type)).descriptor;
  }
  if (entry != nullptr) {
    const auto is_granted = [&](const ColumnDescriptor& granted_column) {
      return has_any_privilege(rights, make_column_entry(*entry, granted_column), requests);
    };
    return column != nullptr ? is_granted(*column)
                             : has_any_privilege(rights, *entry, requests) ||
                                   (function.name == "has_any_column_privilege" &&
                                    std::ranges::any_of(entry->columns, is_granted));
  }
  // Every role can use the other types, the functions and the system schemas.
  return rights.is_superuser() || std::ranges::any_of(requests, [](const auto& request) {
           return !request.needs_grant_option && request.name != "CREATE";
         });
}

Task<Value> test_database_privilege(SessionContext& session, CatalogCall call) {
  const size_t object_index = call.arguments.size() - 2;
  const RoleRights rights = compute_rights(call, object_index);
  const Value& object = call.arguments[object_index];
  const bool is_oid = call.function.argument_types[object_index] == kOid;
  const std::vector<DescriptorPtr> databases = co_await session.catalog.list_entries(0);
  for (const DescriptorPtr& database : databases) {
    if (is_oid ? database->oid != object.get_integer() : database->name != object.get_string())
      continue;
    co_return Value::from_bool(has_any_privilege(rights, *database, parse_privileges(call)));
  }
  if (is_oid) co_return Value();
  throw SqlError(SqlState::kInvalidCatalogName, R"(database "{}" does not exist)",
                 object.get_string());
}

// The arguments are a letter for the kind of object, and its owner.
SystemValue get_default_privileges(const CatalogCall& call) {
  struct DefaultPrivileges {
    std::string_view kind;
    std::string_view for_owner;
    std::string_view for_public;
  };
  constexpr DefaultPrivileges kDefaults[] = {
      {"c", "", ""},   {"d", "CTc", "Tc"}, {"f", "X", "X"}, {"F", "U", ""},       {"l", "U", "U"},
      {"L", "rw", ""}, {"n", "UC", ""},    {"p", "sA", ""}, {"r", "arwdDxt", ""}, {"s", "rwU", ""},
      {"S", "U", ""},  {"t", "C", ""},     {"T", "U", "U"}};
  const std::string_view kind = call.arguments[0].get_string();
  const auto* entry = std::ranges::find(kDefaults, kind, &DefaultPrivileges::kind);
  if (entry == std::end(kDefaults)) {
    throw SqlError(SqlState::kInvalidParameterValue, "unrecognized object type abbreviation: {}",
                   kind);
  }
  const std::string owner =
      format_object_name(call.catalog, kRegrole, call.get_object_oid(1, kRegrole));
  Row items;
  for (const auto& [grantee, letters] :
       {std::pair<std::string_view, std::string_view>("", entry->for_public),
        {owner, entry->for_owner}}) {
    if (letters.empty()) continue;
    items.push_back(Value::from_string(fmt::format("{}={}/{}", grantee, letters, owner)));
  }
  return make_array(items);
}

SystemValue resolve_acl(const CatalogCall& call) {
  Row texts;
  for (const Value& text : ArrayView(call.arguments[0])) {
    if (text.is_null())
      throw SqlError(SqlState::kNullValueNotAllowed, "ACL arrays must not contain null values");
    const AclItem item = parse_acl_item(text.get_string(), call.catalog.get_roles());
    for (Privileges privilege = 1; privilege <= item.privileges; privilege *= 2) {
      if ((item.privileges & privilege) == 0) continue;
      for (const std::string& field :
           {std::to_string(item.grantor_oid), std::to_string(item.grantee_oid),
            get_privilege_name(privilege),
            std::string((item.grant_options & privilege) != 0 ? "t" : "f")})
        texts.push_back(Value::from_string(field));
    }
  }
  return make_array(texts);
}

SystemValue test_row_security(const CatalogCall& call) {
  const RelationObject* table =
      find_object(call.catalog.get_objects().relations, call.get_object_oid(0, kRegclass));
  return table != nullptr && table->index == nullptr &&
         call.catalog.get_current_rights().is_restricted_by(*table->descriptor);
}

void add_overloads(CatalogFunctionList& list, const PrivilegeFunction& function,
                   std::vector<TypeId> types) {
  const auto add_overload = [&] {
    if (function.alias_type == kNone) {
      list.add_waiting_function(std::string(function.name), types, kBool, test_database_privilege);
    } else {
      list.add_function(std::string(function.name), types, kBool, test_privilege);
    }
  };
  types.push_back(kText);
  add_overload();
  types.insert(types.begin(), kNone);
  for (const TypeId role_type : {kName, kOid}) {
    types[0] = role_type;
    add_overload();
  }
}

}  // namespace

void add_privilege_functions(CatalogFunctionList& list) {
  for (const PrivilegeFunction& function : kFunctions) {
    for (const TypeId object_type : {kText, kOid}) {
      if (function.has_column) {
        add_overloads(list, function, {object_type, kText});
        add_overloads(list, function, {object_type, kInt2});
      } else {
        add_overloads(list, function, {object_type});
      }
    }
  }
  for (const TypeId type : {kText, kOid})
    list.add_function("row_security_active", {type}, kBool, test_row_security);
  list.add_function(std::string(kAclResolverName), {kAclitemArray}, kTextArray, resolve_acl);
  list.add_function("acldefault", {kChar, kOid}, kAclitemArray, get_default_privileges);
}

}  // namespace tessera
