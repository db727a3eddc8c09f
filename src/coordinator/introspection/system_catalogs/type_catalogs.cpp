// The catalogs of types and functions.

#include <absl/strings/ascii.h>

#include "catalog/entry_types.h"
#include "coordinator/introspection/system_catalogs/function_list.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/routine_catalogs.h"
#include "coordinator/introspection/system_catalogs/type_properties.h"
#include "sql/binder/domains.h"
#include "sql/functions/registry.h"
#include "types/array.h"
#include "types/collator.h"
#include "types/defined_types.h"
#include "types/oid_alias.h"
#include "types/range.h"

namespace tessera {
namespace {

Value make_io_function(const TypeInfo& type, std::string_view suffix) {
  const std::string name = get_io_function_name(type, suffix);
  return make_oid_alias(find_function_objects(name).front()->oid, name);
}

char get_type_kind(const TypeInfo& type) {
  if (type.category == TypeCategory::kEnum) return 'e';
  if (type.category == TypeCategory::kComposite) return 'c';
  if (type.category == TypeCategory::kDomain) return 'd';
  if (type.category == TypeCategory::kRange) return 'r';
  return type.category == TypeCategory::kPseudo || type.id == TypeId::kUnknown ? 'p' : 'b';
}

// Returns a type without a domain that has the physical properties of `type`.
DataType get_storage_type(TypeId type) {
  const TypeId domain = find_named_type(type);
  const bool has_array_base = is_domain_type(domain) && is_array_type(resolve_domain(domain).id);
  return resolve_domain(has_array_base ? domain : type);
}

void set_domain_fields(const CatalogReader& catalog, const DomainDefinition& domain,
                       SystemRows& rows) {
  const TypeId base_type = domain.base_type.get_declared_type();
  rows.set_fields({{"typnotnull", domain.is_not_null},
                   {"typbasetype", get_type_oid(base_type)},
                   {"typtypmod", domain.base_type.get_declared_typmod()},
                   {"typndims", is_array_type(base_type) ? 1 : 0}});
  if (domain.default_expression.empty()) return;
  rows.set_fields(
      {{"typdefaultbin", encode_expression_tree({{domain.default_expression}, 0, domain.oid})},
       {"typdefault", format_column_default(catalog, make_domain_table(domain), 0)}});
}

void write_ranges(const CatalogReader& /*catalog*/, SystemRows& rows) {
  for (const TypeInfo& type : get_all_types()) {
    if (is_range_type(type.id))
      rows.add_values({type.oid, get_type_oid(get_range_subtype(type.id))});
  }
}

void write_types(const CatalogReader& catalog, SystemRows& rows) {
  for (const auto& [oid, object] : catalog.get_objects().types) {
    const TypeInfo& type = get_type_info(object.id);
    const DataType base_type = get_storage_type(object.id);
    const TypeInfo& base = get_type_info(base_type.id);
    const TypeProperties properties = get_type_properties(base);
    const RelationDescriptor* entry =
        is_defined_type(type.element_type)
            ? catalog.get_objects().types.at(get_type_oid(type.element_type)).descriptor
            : object.descriptor;
    rows.add_row(
        {{"oid", oid},
         {"typname", object.name},
         {"typnamespace", object.schema->oid},
         {"typowner", entry == nullptr ? kBootstrapRoleOid : get_owner_oid(*entry)},
         {"typlen", base.length},
         {"typbyval", properties.is_passed_by_value},
         {"typtype", get_type_kind(type)},
         {"typcategory", static_cast<char>(base.category)},
         {"typispreferred", type.is_preferred},
         {"typdelim", ','},
         {"typelem", get_type_oid(type.id == TypeId::kName ? TypeId::kChar : type.element_type)},
         {"typarray", get_type_oid(type.array_type)},
         {"typinput", make_io_function(type, "in")},
         {"typoutput", make_io_function(base, "out")},
         {"typreceive", make_io_function(type, "recv")},
         {"typsend", make_io_function(base, "send")},
         {"typalign", properties.alignment},
         {"typstorage", properties.storage},
         {"typcollation", get_collation_oid(base_type)},
         {"typrelid", object.relation_oid}});
    if (object.descriptor != nullptr && entry->kind == RelationKind::kType)
      rows.set_fields({{"typacl", format_acl(*entry, catalog.get_roles())}});
    if (is_domain_type(type.id)) set_domain_fields(catalog, get_domain_definition(type.id), rows);
  }
  // The row types of system relations exist only here, for tools that follow pg_class.reltype.
  const TypeInfo& record = get_type_info(TypeId::kRecord);
  for (const auto& [oid, relation] : catalog.get_objects().relations) {
    if (!relation.is_system()) continue;
    rows.add_row({{"oid", make_type_identity(*relation.descriptor).oid},
                  {"typname", relation.name},
                  {"typnamespace", relation.schema->oid},
                  {"typlen", -1},
                  {"typtype", 'c'},
                  {"typcategory", 'C'},
                  {"typdelim", ','},
                  {"typinput", make_io_function(record, "in")},
                  {"typoutput", make_io_function(record, "out")},
                  {"typreceive", make_io_function(record, "recv")},
                  {"typsend", make_io_function(record, "send")},
                  {"typalign", 'd'},
                  {"typstorage", 'x'},
                  {"typrelid", oid}});
  }
  // No value has this type, but tools look it up.
  rows.add_row({{"oid", 2281},
                {"typname", "internal"},
                {"typnamespace", 11},
                {"typlen", 8},
                {"typtype", 'p'},
                {"typcategory", 'P'},
                {"typdelim", ','},
                {"typalign", 'd'},
                {"typstorage", 'p'}});
}

void write_enum_labels(const CatalogReader& catalog, SystemRows& rows) {
  absl::flat_hash_set<uint32_t> used_oids;
  for (const auto& [oid, type] : catalog.get_objects().types) {
    if (!is_enum_type(type.id)) continue;
    const std::vector<EnumLabel>& labels = get_enum_definition(type.id).labels;
    std::vector<uint32_t> label_oids;
    label_oids.reserve(labels.size());
    for (const EnumLabel& label : labels)
      label_oids.push_back(derive_oid(oid, label.position, used_oids));
    // Clients written for old versions of PostgreSQL order the labels by OID.
    std::ranges::sort(label_oids);
    for (size_t index = 0; index < labels.size(); ++index) {
      rows.add_values({label_oids[index], oid, static_cast<double>(index + 1), labels[index].name});
    }
  }
}

void write_collations(const CatalogReader& /*catalog*/, SystemRows& rows) {
  rows.add_row({{"oid", kDefaultCollationOid}, {"collname", "default"}, {"collprovider", 'd'}});
  for (const auto& [oid, name] : {std::pair(kCCollationOid, "C"), {kCCollationOid + 1, "POSIX"}}) {
    rows.add_row({{"oid", oid}, {"collname", name}, {"collcollate", name}, {"collctype", name}});
  }
  for (const Collation collation : list_installed_collations()) {
    const std::string locale = format_locale(collation);
    rows.add_row({{"oid", static_cast<uint32_t>(collation)},
                  {"collname", format_linguistic_name(collation)}});
    if (has_bits(collation, Collation::kIcu)) {
      rows.set_fields({{"collprovider", 'i'}, {"colliculocale", locale}});
    } else {
      rows.set_fields({{"collencoding", 6}, {"collcollate", locale}, {"collctype", locale}});
    }
  }
}

void write_functions(const CatalogReader& catalog, SystemRows& rows) {
  constexpr std::string_view kVolatilityCodes = "isv";
  for (const auto& [oid, function] : get_function_objects()) {
    const FunctionSignature& signature = function.signature;
    Row types;
    for (const TypeId type : signature.argument_types) {
      types.push_back(Value::from_integer(get_type_oid(type)));
    }
    rows.add_row({{"oid", oid},
                  {"proname", signature.name},
                  {"provariadic", signature.is_variadic ? types.back().get_integer() : 0},
                  {"prokind", function.is_aggregate ? 'a' : 'f'},
                  {"proisstrict", function.is_strict},
                  {"provolatile", kVolatilityCodes[static_cast<size_t>(function.volatility)]},
                  {"pronargs", types.size()},
                  {"prorettype", get_type_oid(signature.result_type)},
                  {"proargtypes", make_array(types, 0)},
                  {"prosrc", signature.name}});
  }
  write_routines(catalog, rows);
}

void write_operators(const CatalogReader& /*catalog*/, SystemRows& rows) {
  // Below the OIDs of user-defined objects, which pg_dump would export.
  uint32_t oid = 8000;
  for (const ScalarFunction& function : get_all_functions()) {
    if (absl::ascii_isalpha(function.name[0]) || function.name[0] == '_') continue;
    const bool is_binary = function.argument_types.size() == 2;
    rows.add_row({{"oid", ++oid},
                  {"oprname", function.name},
                  {"oprkind", is_binary ? 'b' : 'l'},
                  {"oprleft", is_binary ? get_type_oid(function.argument_types[0]) : 0},
                  {"oprright", get_type_oid(function.argument_types.back())},
                  {"oprresult", get_type_oid(function.result_type)}});
  }
}

void write_languages(const CatalogReader& /*catalog*/, SystemRows& rows) {
  rows.add_values({12, "internal", kBootstrapRoleOid});
  rows.add_values({kSqlLanguageOid, "sql", kBootstrapRoleOid, false, true});
  rows.add_values({kProceduralLanguageOid, "plpgsql", kBootstrapRoleOid, true, true});
}

}  // namespace

void add_type_catalogs(SystemTableList& list) {
  list.add_catalog(
      1247, "pg_type",
      "oid oid, typname name, typnamespace oid, typowner oid=10, typlen int2, typbyval bool, "
      "typtype char, typcategory char, typispreferred bool, typisdefined bool=t, typdelim char, "
      "typrelid oid, typsubscript regproc, typelem oid, typarray oid, typinput regproc, "
      "typoutput regproc, typreceive regproc, typsend regproc, typmodin regproc, "
      "typmodout regproc, typanalyze regproc, typalign char, typstorage char, typnotnull bool, "
      "typbasetype oid, typtypmod int4=-1, typndims int4, typcollation oid, "
      "typdefaultbin pg_node_tree, typdefault text, typacl _aclitem",
      write_types);
  list.add_catalog(3501, "pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name",
                   write_enum_labels);
  list.add_catalog(
      3456, "pg_collation",
      "oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char=c, "
      "collisdeterministic bool=t, collencoding int4=-1, collcollate text, collctype text, "
      "colliculocale text, collversion text",
      write_collations);
  list.add_catalog(
      1255, "pg_proc",
      "oid oid, proname name, pronamespace oid=11, proowner oid=10, prolang oid=12, "
      "procost float4=1, prorows float4, provariadic oid, prosupport regproc, prokind char, "
      "prosecdef bool, proleakproof bool, proisstrict bool, proretset bool, provolatile char, "
      "proparallel char=s, pronargs int2, pronargdefaults int2, prorettype oid, "
      "proargtypes oidvector, proallargtypes _oid, proargmodes _char, proargnames _text, "
      "proargdefaults pg_node_tree, protrftypes _oid, prosrc text, probin text, "
      "prosqlbody pg_node_tree, proconfig _text, proacl _aclitem",
      write_functions);
  list.add_catalog(
      2617, "pg_operator",
      "oid oid, oprname name, oprnamespace oid=11, oprowner oid=10, oprkind char, oprcanmerge "
      "bool, "
      "oprcanhash bool, oprleft oid, oprright oid, oprresult oid, oprcom oid, oprnegate oid, "
      "oprcode regproc, oprrest regproc, oprjoin regproc",
      write_operators);
  list.add_catalog(
      3541, "pg_range",
      "rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid, "
      "rngcanonical regproc, rngsubdiff regproc",
      write_ranges);
  list.add_catalog(
      2612, "pg_language",
      "oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid, "
      "laninline oid, lanvalidator oid, lanacl _aclitem",
      write_languages);
  list.add_catalog(
      2600, "pg_aggregate",
      "aggfnoid regproc, aggkind char=n, aggnumdirectargs int2, aggtransfn regproc, "
      "aggfinalfn regproc, aggcombinefn regproc, aggserialfn regproc, aggdeserialfn regproc, "
      "aggmtransfn regproc, aggminvtransfn regproc, aggmfinalfn regproc, aggfinalextra bool, "
      "aggmfinalextra bool, aggfinalmodify char=r, aggmfinalmodify char=r, aggsortop oid, "
      "aggtranstype oid, aggtransspace int4, aggmtranstype oid, aggmtransspace int4, "
      "agginitval text, aggminitval text",
      write_aggregates);
}

}  // namespace tessera
