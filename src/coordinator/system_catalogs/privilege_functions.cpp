// The only role has every privilege, so these functions only validate their arguments.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "coordinator/system_catalogs/catalog_functions.h"
#include "coordinator/system_catalogs/oid_aliases.h"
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

constexpr std::string_view kColumnPrivileges = " SELECT INSERT UPDATE REFERENCES ";
constexpr PrivilegeFunction kFunctions[] = {
    {"has_table_privilege", kRegclass, " SELECT INSERT UPDATE DELETE TRUNCATE REFERENCES TRIGGER "},
    {"has_any_column_privilege", kRegclass, kColumnPrivileges},
    {"has_column_privilege", kRegclass, kColumnPrivileges, true},
    {"has_sequence_privilege", kRegclass, " USAGE SELECT UPDATE "},
    {"has_schema_privilege", kRegnamespace, " CREATE USAGE "},
    {"has_type_privilege", kRegtype, " USAGE "},
    {"has_function_privilege", kRegprocedure, " EXECUTE "},
    {"has_database_privilege", kNone, " CREATE CONNECT TEMPORARY TEMP "},
    {"pg_has_role", kRegrole, " MEMBER USAGE "},
};

void validate_privileges(const PrivilegeFunction& function, std::string_view text) {
  for (const auto word : absl::StrSplit(absl::AsciiStrToUpper(std::string(text)), ',')) {
    const std::string name(
        absl::StripSuffix(absl::StripAsciiWhitespace(word), " WITH GRANT OPTION"));
    if (function.privileges.find(' ' + name + ' ') == std::string_view::npos) {
      throw SqlError(SqlState::kInvalidParameterValue, R"(unrecognized privilege type: "{}")",
                     name);
    }
  }
}

// Returns false for an unknown OID, and throws for an unknown name.
bool has_object(const CatalogCall& call, size_t index, TypeId alias_type) {
  const bool is_identifier = call.function.argument_types[index] != kOid &&
                             (alias_type == kRegrole || alias_type == kRegnamespace);
  const uint32_t oid = is_identifier
                           ? parse_object_name(call.catalog, alias_type,
                                               quote_identifier(call.arguments[index].get_string()))
                           : call.get_object_oid(index, alias_type);
  return !format_object_name(call.catalog, alias_type, oid).empty();
}

// The same for the column that follows the relation at `index`.
bool has_column(const CatalogCall& call, size_t index) {
  const RelationObject& table =
      call.catalog.get_objects().relations.at(call.get_object_oid(index, kRegclass));
  const Value& column = call.arguments[index + 1];
  if (call.function.argument_types[index + 1] == kInt2) {
    const int64_t number = column.get_integer();
    return number >= 1 && number <= table.count_columns() &&
           !table.descriptor->columns[number - 1].is_dropped;
  }
  if (table.descriptor->find_column(column.get_string())) return true;
  throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                 column.get_string(), table.name);
}

// The arguments are [role,] object, [column,] privileges.
SystemValue test_privilege(const CatalogCall& call) {
  const PrivilegeFunction& function =
      *std::ranges::find(kFunctions, call.function.name, &PrivilegeFunction::name);
  const size_t object_index = call.arguments.size() - (function.has_column ? 3 : 2);
  validate_privileges(function, call.arguments.back().get_string());
  if (function.alias_type != kNone && !has_object(call, object_index, function.alias_type))
    return {};
  if (function.has_column && !has_column(call, object_index)) return {};
  return object_index == 0 || has_object(call, 0, kRegrole);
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

void add_overloads(CatalogFunctionList& list, const PrivilegeFunction& function,
                   std::vector<TypeId> types) {
  types.push_back(kText);
  list.add_function(std::string(function.name), types, kBool, test_privilege);
  types.insert(types.begin(), kNone);
  for (const TypeId role_type : {kName, kOid}) {
    types[0] = role_type;
    list.add_function(std::string(function.name), types, kBool, test_privilege);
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
  list.add_function("acldefault", {kChar, kOid}, kAclitemArray, get_default_privileges);
}

}  // namespace tessera
