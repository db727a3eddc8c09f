#include "cli/backup/sql_text/definition_loader.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <map>
#include <ranges>
#include <utility>

#include "sql/functions/quoting.h"

namespace tessera::backup {
namespace {

// The grantor can have lost USAGE on the schema since its grant, or have become a superuser, whose
// grants count as the owner's. The open transaction undoes both for this statement.
void run_as_grantor(SqlConnection& connection, const ScriptStatement& statement) {
  const std::string& role = statement.grantor;
  const std::string role_oid = quote_literal(role) + "::regrole::oid";
  std::string cleanup_sql = "RESET SESSION AUTHORIZATION";
  if (connection.fetch_value("SELECT rolsuper FROM pg_roles WHERE oid = " + role_oid) == "t") {
    connection.run_query(fmt::format("ALTER ROLE {} NOSUPERUSER", role));
    cleanup_sql += fmt::format("; ALTER ROLE {} SUPERUSER", role);
  }
  const std::string schema = find_granted_schema(statement);
  if (!schema.empty() && connection.fetch_value(fmt::format(
                             "SELECT has_schema_privilege({}, {}::regnamespace::oid, 'USAGE')",
                             role_oid, quote_literal(schema))) == "f") {
    connection.run_query(fmt::format("GRANT USAGE ON SCHEMA {} TO {}", schema, role));
    cleanup_sql += fmt::format("; REVOKE USAGE ON SCHEMA {} FROM {}", schema, role);
  }
  connection.run_query("SET SESSION AUTHORIZATION " + role);
  connection.run_single_statement(statement.text);
  connection.run_query(cleanup_sql);
}

// A trigger must not fire for the restored rows.
bool must_follow_rows(const ScriptStatement& statement) {
  return adds_row_constraint(statement) || statement.text.starts_with("CREATE TRIGGER ") ||
         statement.text.starts_with("CREATE CONSTRAINT TRIGGER ");
}

// As in pg_dump's own script, a body can then name objects that follow it.
void disable_body_checks(SqlConnection& connection) {
  connection.run_query("SET LOCAL check_function_bodies = off");
}

// As in an upgrade, the settings of a routine's owner represent those of its callers.
// `search_path` follows the owner's, which applies only if it is not empty.
void apply_owner_settings(SqlConnection& connection, const std::string& owner,
                          const std::string& search_path) {
  for (const auto& row : connection.run_query(fmt::format(
           "SELECT lower(split_part(setting, '=', 1)), substr(setting, strpos(setting, '=') + 1) "
           "FROM pg_roles, unnest(rolconfig) setting WHERE oid = {}::regrole::oid",
           quote_literal(owner)))) {
    const std::string& name = row[0];
    std::string value = row[1];
    if (name == "search_path" && !search_path.empty()) {
      value = absl::StrReplaceAll(value, {{R"("$user")", owner}}) + ", " + search_path;
    } else if (name != "timezone" && name != "datestyle" && name != "intervalstyle") {
      continue;
    }
    connection.run_query(
        fmt::format("SELECT pg_catalog.set_config('{}', {}, true)", name, quote_literal(value)));
  }
}

// With `replaces_stub`, the result of make_routine_stub has run.
void create_routine(SqlConnection& connection, const ScriptStatement& statement,
                    bool sets_search_path, bool replaces_stub = false) {
  disable_body_checks(connection);
  const TokenList tokens(statement.text);
  const std::string search_path =
      sets_search_path ? fmt::format("{}, public", tokens.get_token(2)) : "";
  if (sets_search_path) connection.run_single_statement("SET LOCAL search_path TO " + search_path);
  if (!statement.body_owner.empty())
    apply_owner_settings(connection, statement.body_owner, search_path);
  for (const std::string& setting : list_body_settings(statement, sets_search_path))
    connection.run_single_statement("SET LOCAL " + setting);
  connection.run_single_statement((replaces_stub ? "CREATE OR REPLACE " : "CREATE ") +
                                  tokens.get_text(1, tokens.get_count()));
}

// Each routine starts from the settings of the session.
void replace_routine_stub(SqlConnection& connection, const ScriptStatement& statement) {
  const std::string reset_sql = connection.fetch_value(
      "SELECT string_agg(format('SELECT pg_catalog.set_config(%L, %L, true)', name, setting), ';') "
      "FROM pg_settings WHERE lower(name) IN "
      "('search_path', 'timezone', 'datestyle', 'intervalstyle')");
  connection.run_query("SAVEPOINT body");
  try {
    create_routine(connection, statement, /*sets_search_path=*/false, /*replaces_stub=*/true);
  } catch (const QueryError& error) {
    if (error.kind != bench::ErrorKind::kUnexpected) throw;
    connection.run_query("ROLLBACK TO body");
    create_routine(connection, statement, /*sets_search_path=*/true, /*replaces_stub=*/true);
  }
  connection.run_query("RELEASE body;" + reset_sql);
}

// The query can name its own view in a regclass constant. If it also reads that view, the script
// creates one with the same columns, which only a call with `can_replace` replaces.
void create_view_in_two_steps(SqlConnection& connection, const ScriptStatement& statement,
                              bool can_replace) {
  const TokenList tokens(statement.text);
  const size_t end = tokens.get_count();
  const std::string name = tokens.get_text(2, tokens.find_token(0, end, {"WITH", "AS", "("}));
  if (!can_replace ||
      connection.fetch_value("SELECT to_regclass(" + quote_literal(name) + ") IS NULL") == "t") {
    connection.run_single_statement(tokens.get_text(0, tokens.find_token(0, end, {"AS"})) +
                                    " AS SELECT");
  }
  connection.run_single_statement("CREATE OR REPLACE " + tokens.get_text(1, end));
}

}  // namespace

std::optional<QueryError> DefinitionLoader::try_transaction(
    absl::FunctionRef<void(SqlConnection&)> run_statements) {
  return session_.try_transaction([&](SqlConnection& connection) {
    connection.run_query("SET LOCAL tessera.legacy_dump = " + quote_literal(dump_release_));
    run_statements(connection);
  });
}

std::optional<QueryError> DefinitionLoader::try_statement(const ScriptStatement& statement) {
  // A view of a subquery would not be updatable.
  if (const auto view = unwrap_view_definition(statement); view && !try_statement(*view))
    return std::nullopt;
  std::optional<QueryError> error = try_transaction([&](SqlConnection& connection) {
    if (!statement.grantor.empty()) return run_as_grantor(connection, statement);
    if (is_routine_definition(statement))
      return create_routine(connection, statement, /*sets_search_path=*/false);
    connection.run_single_statement(statement.text);
  });
  if (!error) return error;
  // In a body of release 0.4, a literal such as that of nextval can lack its schema.
  if (is_routine_definition(statement)) {
    const auto retry_error = try_transaction([&](SqlConnection& connection) {
      create_routine(connection, statement, /*sets_search_path=*/true);
    });
    return retry_error ? error : std::nullopt;
  }
  // The limits of an identity's sequence can exceed the type of its column. The end of the script
  // sets the type of such a sequence.
  if (const auto parts = split_identity_definition(statement); !parts.empty()) {
    return try_transaction([&](SqlConnection& connection) {
      for (const ScriptStatement& part : parts) connection.run_single_statement(part.text);
    });
  }
  if (!statement.text.starts_with("CREATE VIEW ")) return error;
  return try_transaction([&](SqlConnection& connection) {
    create_view_in_two_steps(connection, statement, is_finishing_);
  });
}

void DefinitionLoader::run_statement(ScriptStatement statement) {
  if (!must_follow_rows(statement)) {
    const std::optional<QueryError> error = try_statement(statement);
    if (!error || create_in_parts(split_domain_definition(statement)) ||
        create_table_in_parts(statement, *error))
      return;
  }
  postpone_statement(std::move(statement));
}

void DefinitionLoader::retry_statements() {
  const auto try_definition = [&](const PendingStatement& pending) {
    return !must_follow_rows(pending.statement) && !try_statement(pending.statement);
  };
  while (std::erase_if(pending_, try_definition) > 0 || create_recursive_routines()) {
  }
}

bool DefinitionLoader::create_recursive_routines() {
  // By index in `pending_`.
  std::map<size_t, ScriptStatement> stubs;
  for (size_t index = 0; index < pending_.size(); ++index) {
    if (auto stub = make_routine_stub(pending_[index].statement)) stubs[index] = std::move(*stub);
  }
  while (!stubs.empty()) {
    size_t last_index = 0;
    const auto error = try_transaction([&](SqlConnection& connection) {
      disable_body_checks(connection);
      for (const auto& [index, stub] : stubs) {
        last_index = index;
        connection.run_single_statement(stub.text);
      }
      for (const auto& [index, stub] : stubs) {
        last_index = index;
        replace_routine_stub(connection, pending_[index].statement);
      }
    });
    if (!error) break;
    stubs.erase(last_index);
  }
  for (const auto& [index, stub] : std::views::reverse(stubs))
    pending_.erase(pending_.begin() + static_cast<ptrdiff_t>(index));
  return !stubs.empty();
}

bool DefinitionLoader::create_in_parts(std::vector<ScriptStatement> parts) {
  if (parts.empty() || try_statement(parts.front())) return false;
  for (ScriptStatement& part : std::span(parts).subspan(1)) postpone_statement(std::move(part));
  return true;
}

bool DefinitionLoader::create_table_in_parts(const ScriptStatement& statement,
                                             const QueryError& error) {
  for (const bool keeps_generation : {true, false}) {
    if (!create_in_parts(split_table_definition(statement, keeps_generation))) continue;
    if (!keeps_generation)
      log_failure(statement,
                  fmt::format("{}; its generated columns are ordinary columns", error.what()));
    return true;
  }
  return false;
}

void DefinitionLoader::postpone_constraints(const std::string& table) {
  // Each row has the statement that drops one object, followed by those that restore it with its
  // properties. Those are empty if the object lacks the property.
  constexpr std::string_view kQuery = R"(
      WITH indexes AS (
        SELECT indexrelid, ' WITH (' || array_to_string(reloptions, ', ') || ')' AS options,
          'COMMENT ON INDEX ' || indexrelid::regclass::text || ' IS ' ||
            quote_literal(obj_description(indexrelid, 'pg_class')) AS index_comment,
          CASE WHEN indisreplident THEN
            format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I', {0}, relname) END AS identity
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = {0}::regclass)
      SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', {0}, conname),
        format('ALTER TABLE %s ADD CONSTRAINT %I %s', {0}, conname,
          CASE WHEN options IS NULL THEN pg_get_constraintdef(oid) ELSE regexp_replace(
            pg_get_constraintdef(oid), '( DEFERRABLE[A-Z ]*)?$', options || '\1') END),
        format('COMMENT ON CONSTRAINT %I ON %s IS ', conname, {0}) ||
          quote_literal(obj_description(oid, 'pg_constraint')),
        index_comment, identity
      FROM pg_constraint LEFT JOIN indexes ON indexrelid = conindid
      WHERE conrelid = {0}::regclass AND contype IN ('c', 'u')
      UNION ALL
      SELECT 'DROP INDEX ' || indexrelid::regclass::text, pg_get_indexdef(indexrelid), NULL,
        index_comment, identity
      FROM indexes WHERE indexrelid NOT IN (SELECT conindid FROM pg_constraint))";
  for (const auto& row : session_.fetch_rows(fmt::format(kQuery, quote_literal(table)))) {
    if (try_statement({row[0]})) continue;
    for (const std::string& text : std::span(row).subspan(1)) {
      if (!text.empty()) postpone_statement({text});
    }
  }
}

void DefinitionLoader::finish_statements() {
  is_finishing_ = true;
  for (size_t old_count = 0; std::exchange(old_count, pending_.size()) != pending_.size();) {
    for (PendingStatement& pending : std::exchange(pending_, {})) {
      const ScriptStatement& statement = pending.statement;
      const std::optional<QueryError> error = try_statement(statement);
      if (!error) continue;
      if (adds_row_constraint(statement) && !try_statement({statement.text + " NOT VALID"})) {
        log_failure(statement, fmt::format("{}; the constraint is NOT VALID", error->what()));
      } else {
        pending_.push_back({std::move(pending.statement), error->what()});
      }
    }
  }
  for (const PendingStatement& pending : std::exchange(pending_, {})) {
    log_failure(pending.statement, pending.error_message);
    if (pending.statement.text.starts_with("CREATE OR REPLACE VIEW "))
      drop_placeholder_view(pending.statement);
  }
}

void DefinitionLoader::drop_placeholder_view(const ScriptStatement& statement) {
  const TokenList tokens(statement.text);
  const size_t name_end = tokens.find_token(4, tokens.get_count(), {"WITH", "AS"});
  const ScriptStatement removal{fmt::format("DROP VIEW {} CASCADE", tokens.get_text(4, name_end))};
  if (!try_statement(removal)) log_failure(removal, "the views that use it are omitted too");
}

void DefinitionLoader::log_failure(const ScriptStatement& statement, std::string_view cause) {
  // The rest of a role's definition is its password verifier.
  const TokenList tokens(statement.text);
  const size_t end = tokens.find_token(0, tokens.get_count(), {"PASSWORD"});
  failures_.add_failure(fmt::format("{}: {}", database_name_, tokens.get_text(0, end)), cause);
}

}  // namespace tessera::backup
