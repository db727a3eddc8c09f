// The system catalogs and views of roles.

#include "coordinator/introspection/system_catalogs/catalog_reader.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "types/array.h"

namespace tessera {
namespace {

constexpr std::string_view kHiddenPassword = "********";

SystemValue get_expiry_time(const proto::Role& role) {
  return role.has_password_expiry_time() ? SystemValue(role.password_expiry_time()) : SystemValue();
}

template <typename Owner>
Value format_settings(const Owner& owner) {
  Row settings;
  for (const auto& setting : owner.settings())
    settings.push_back(Value::from_string(setting.name() + "=" + setting.value()));
  return settings.empty() ? Value() : make_array(settings);
}

template <bool kShowsPassword>
void write_roles(const CatalogReader& catalog, SystemRows& rows) {
  for (const proto::Role& role : catalog.get_roles().get_list().roles()) {
    rows.add_row({{"oid", role.oid()},
                  {"rolname", role.name()},
                  {"rolsuper", role.is_superuser()},
                  {"rolinherit", role.inherits()},
                  {"rolcreaterole", role.can_create_roles()},
                  {"rolcreatedb", role.can_create_databases()},
                  {"rolcanlogin", role.can_log_in()},
                  {"rolreplication", role.can_replicate()},
                  {"rolbypassrls", role.bypasses_row_security()},
                  {"rolconnlimit", get_connection_limit(role)},
                  {"rolpassword",
                   make_optional_text(kShowsPassword ? role.scram_verifier() : kHiddenPassword)},
                  {"rolvaliduntil", get_expiry_time(role)}});
    if (!kShowsPassword) rows.set_fields({{"rolconfig", format_settings(role)}});
  }
}

template <bool kShowsPassword>
void write_users(const CatalogReader& catalog, SystemRows& rows) {
  for (const proto::Role& role : catalog.get_roles().get_list().roles()) {
    if (!role.can_log_in()) continue;
    rows.add_values({role.name(), role.oid(), role.can_create_databases(), role.is_superuser(),
                     role.can_replicate(), role.bypasses_row_security(),
                     make_optional_text(kShowsPassword ? role.scram_verifier() : kHiddenPassword),
                     get_expiry_time(role), format_settings(role)});
  }
}

void write_memberships(const CatalogReader& catalog, SystemRows& rows) {
  for (const proto::Role& role : catalog.get_roles().get_list().roles()) {
    for (const auto& membership : role.memberships()) {
      rows.add_values({membership.role_oid(), role.oid(), membership.grantor_oid(),
                       membership.has_admin_option()});
    }
  }
}

void write_role_settings(const CatalogReader& catalog, SystemRows& rows) {
  for (const proto::Role& role : catalog.get_roles().get_list().roles()) {
    if (!role.settings().empty()) rows.add_values({0, role.oid(), format_settings(role)});
  }
  for (const proto::SettingScope& scope : catalog.get_roles().get_list().scopes()) {
    if (!scope.settings().empty())
      rows.add_values({scope.database_oid(), scope.role_oid(), format_settings(scope)});
  }
}

void write_system_settings(const CatalogReader& catalog, SystemRows& rows) {
  int number = 0;
  for (const auto& setting : catalog.get_roles().get_list().system_settings()) {
    ++number;
    rows.add_values(
        {"postgresql.auto.conf", number, number, setting.name(), setting.value(), true});
  }
}

}  // namespace

void add_role_catalogs(SystemTableList& list) {
  list.add_catalog(1260, "pg_authid",
                   "oid oid, rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, "
                   "rolcreatedb bool, rolcanlogin bool, rolreplication bool, rolbypassrls bool, "
                   "rolconnlimit int4, rolpassword text, rolvaliduntil timestamptz",
                   write_roles<true>);
  list.add_view(kSystemSchemaName, "pg_roles",
                "rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, "
                "rolcreatedb bool, rolcanlogin bool, rolreplication bool, rolconnlimit int4, "
                "rolpassword text, rolvaliduntil timestamptz, rolbypassrls bool, "
                "rolconfig _text, oid oid",
                write_roles<false>);
  constexpr std::string_view kUserColumns =
      "usename name, usesysid oid, usecreatedb bool, usesuper bool, userepl bool, "
      "usebypassrls bool, passwd text, valuntil timestamptz, useconfig _text";
  list.add_view(kSystemSchemaName, "pg_user", kUserColumns, write_users<false>);
  list.add_view(kSystemSchemaName, "pg_shadow", kUserColumns, write_users<true>);
  list.add_catalog(1261, "pg_auth_members",
                   "roleid oid, member oid, grantor oid, admin_option bool", write_memberships);
  list.add_catalog(2964, "pg_db_role_setting", "setdatabase oid, setrole oid, setconfig _text",
                   write_role_settings);
  list.add_view(kSystemSchemaName, "pg_file_settings",
                "sourcefile text, sourceline int4, seqno int4, name text, setting text, applied "
                "bool, error text",
                write_system_settings);
}

}  // namespace tessera
