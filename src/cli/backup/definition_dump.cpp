#include "cli/backup/definition_dump.h"

#include <fmt/ranges.h>

#include "cli/backup/client_program.h"
#include "coordinator/state/setting_definitions.h"
#include "sql/functions/quoting.h"

namespace tessera::backup {
namespace {

// Each row of `query` is a statement.
std::string fetch_script(SqlConnection& connection, const std::string& query) {
  std::string script;
  for (const auto& row : connection.run_query(query)) script += row[0] + ";\n";
  return script;
}

std::string format_setting_value(const std::string& name, const std::string& value) {
  const SettingDefinition* definition = find_setting_definition(name);
  std::vector<std::string> elements;
  if (definition != nullptr && (definition->flags & SettingDefinition::kQuotedList) != 0)
    elements = split_identifiers(value, ',').value_or(elements);
  if (elements.empty()) elements = {value};
  for (std::string& element : elements) element = quote_literal(element);
  return fmt::format("{}", fmt::join(elements, ", "));
}

// `item` is an element of datacl. `database` and `owner` are results of quote_identifier.
std::string dump_database_grant(const std::string& database, const std::string& owner,
                                const std::string& item) {
  // It is grantee=letters/grantor, and either name can be quoted.
  size_t equals_offset = 0;
  for (bool is_quoted = false; is_quoted || item.at(equals_offset) != '='; ++equals_offset)
    is_quoted ^= item.at(equals_offset) == '"';
  const size_t slash_offset = item.find('/', equals_offset);
  const auto quote_role = [](const std::string& name) {
    return name.starts_with('"') ? name : quote_identifier(name);
  };
  const std::string grantee =
      equals_offset == 0 ? "PUBLIC" : quote_role(item.substr(0, equals_offset));
  const std::string letters = item.substr(equals_offset, slash_offset - equals_offset);
  std::string script;
  for (const auto& [letter, privilege] :
       {std::pair('C', "CREATE"), {'T', "TEMPORARY"}, {'c', "CONNECT"}}) {
    const size_t offset = letters.find(letter);
    if (offset == std::string::npos) continue;
    script += fmt::format("GRANT {} ON DATABASE {} TO {}{};\n", privilege, database, grantee,
                          letters[offset + 1] == '*' ? " WITH GRANT OPTION" : "");
  }
  const std::string grantor = quote_role(item.substr(slash_offset + 1));
  if (grantor == owner) return script;
  return fmt::format("SET SESSION AUTHORIZATION {};\n{}RESET SESSION AUTHORIZATION;\n", grantor,
                     script);
}

// `pg_dump --create` would refuse a name with a line break.
std::string dump_database_properties(SqlConnection& connection) {
  const SqlConnection::Rows rows = connection.run_query(
      "SELECT quote_ident(datname), quote_ident(pg_get_userbyid(datdba)), "
      "quote_nullable(shobj_description(oid, 'pg_database')), datacl IS NULL, item::text "
      "FROM pg_database LEFT JOIN unnest(datacl) WITH ORDINALITY acl (item, number) ON true "
      "WHERE datname = current_database() ORDER BY number");
  const std::string& database = rows.at(0)[0];
  const std::string& owner = rows[0][1];
  std::string script =
      fmt::format("ALTER DATABASE {0} OWNER TO {1};\nCOMMENT ON DATABASE {0} IS {2};\n", database,
                  owner, rows[0][2]);
  if (rows[0][3] == "t") return script;
  script += fmt::format("REVOKE ALL ON DATABASE {} FROM PUBLIC, {};\n", database, owner);
  for (const auto& row : rows) {
    if (!row[4].empty()) script += dump_database_grant(database, owner, row[4]);
  }
  return script;
}

}  // namespace

// pg_dumpall cannot read at a snapshot.
std::string dump_roles(SqlConnection& connection) {
  std::string script = fetch_script(
      connection,
      "SELECT concat_ws(' ', 'CREATE ROLE', quote_ident(rolname), "
      "CASE WHEN rolsuper THEN 'SUPERUSER' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, "
      "CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN rolcreatedb THEN 'CREATEDB' END, "
      "CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN rolreplication THEN 'REPLICATION' END, "
      "CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, "
      "'VALID UNTIL ' || quote_literal(rolvaliduntil::text), "
      "'PASSWORD ' || quote_literal(rolpassword)) FROM pg_authid WHERE oid >= 16384 ORDER BY oid");
  for (const auto& row : connection.run_query(
           "SELECT quote_ident(rolname), unnest(rolconfig) FROM pg_roles WHERE oid >= 16384")) {
    const std::string name = row[1].substr(0, row[1].find('='));
    script += fmt::format("ALTER ROLE {} SET {} TO {};\n", row[0], quote_identifier(name),
                          format_setting_value(name, row[1].substr(name.size() + 1)));
  }
  return script +
         fetch_script(connection,
                      "SELECT concat_ws(' ', 'GRANT', roleid::regrole::text, 'TO', "
                      "member::regrole::text, CASE WHEN admin_option THEN 'WITH ADMIN OPTION' END, "
                      "'GRANTED BY ' || quote_ident(rolname)) "
                      "FROM pg_auth_members LEFT JOIN pg_roles ON oid = grantor "
                      "WHERE roleid >= 16384 OR member >= 16384 OR 10 IN (roleid, member)");
}

std::string dump_database(SqlConnection& connection, const std::string& snapshot_id) {
  std::string script = dump_database_properties(connection);
  // pg_dump assumes that this schema exists.
  script += fetch_script(
      connection, "SELECT 'DROP SCHEMA IF EXISTS public' WHERE to_regnamespace('public') IS NULL");
  script += run_client_program(
      {"pg_dump", "--no-password", "--schema-only", "--encoding=UTF8", "--snapshot=" + snapshot_id,
       make_connection_string(connection.fetch_value("SELECT current_database()"))});
  // pg_dump does not give the columns of a view that reads itself.
  script += fetch_script(
      connection,
      fmt::format("SELECT format('CREATE VIEW %s AS SELECT %s', attrelid::regclass, string_agg("
                  "format('NULL::%s%s AS %I', format_type(atttypid, atttypmod), "
                  "' COLLATE ' || quote_ident(collname), attname), ', ' ORDER BY attnum)) "
                  "FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid "
                  "LEFT JOIN pg_collation ON pg_collation.oid = attcollation AND collname <> "
                  "'default' WHERE attnum > 0 AND {} AND attrelid IN (SELECT ev_class "
                  "FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND "
                  "objid = pg_rewrite.oid WHERE refobjid = ev_class AND refobjsubid > 0) "
                  "GROUP BY attrelid",
                  kUserRelationCondition));
  // A restored domain would inherit a default that its base domain got later.
  script += fetch_script(
      connection,
      "SELECT format('ALTER DOMAIN %s DROP DEFAULT', derived.oid::regtype) FROM pg_type derived "
      "JOIN pg_type base ON base.oid = derived.typbasetype "
      "WHERE derived.typdefault IS NULL AND base.typdefault IS NOT NULL "
      "AND derived.typnamespace::regnamespace::text !~ '^pg_'");
  // pg_dump also assumes that an identity sequence has the type of its column.
  return script +
         fetch_script(
             connection,
             fmt::format("SELECT format('ALTER SEQUENCE %s AS %s MINVALUE %s MAXVALUE %s', "
                         "seqrelid::regclass, seqtypid::regtype, seqmin, seqmax) FROM pg_sequence "
                         "JOIN pg_class ON oid = seqrelid JOIN pg_depend ON objid = seqrelid AND "
                         "deptype = 'i' "
                         "JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid "
                         "WHERE atttypid <> seqtypid AND {}",
                         kUserRelationCondition));
}

// Unlike a query on the sequence, the functions take no lock, and work after DROP SEQUENCE.
std::string dump_sequence_values(SqlConnection& connection) {
  return fetch_script(
      connection,
      fmt::format("SELECT format('SELECT pg_catalog.setval(%L, %L, %L)', name, "
                  "tessera_sequence_position(name), pg_sequence_last_value(name) IS NOT NULL) "
                  "FROM (SELECT oid::regclass::text FROM pg_class WHERE relkind = 'S' AND {}) "
                  "sequences (name)",
                  kUserRelationCondition));
}

}  // namespace tessera::backup
