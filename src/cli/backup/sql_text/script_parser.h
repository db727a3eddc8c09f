#pragma once

#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tessera::backup {

// One SQL statement of a backup's script, in the syntax that pg_dump prints.
struct ScriptStatement {
  // Without the semicolon.
  std::string text;
  // For a GRANT or REVOKE under SET SESSION AUTHORIZATION: that role, as SQL text.
  std::string grantor{};
  // For a routine of release 0.4: its owner, as SQL text. See list_body_settings.
  std::string body_owner{};
};

// The tokens of SQL text, without its comments and psql's backslash commands. They are substrings
// of that text. The server's own lexer finds them, because release 0.4 dumped users' text unquoted.
class TokenList {
 public:
  // Throws std::runtime_error for a lexical error.
  explicit TokenList(std::string_view text);

  [[nodiscard]] size_t get_count() const { return tokens_.size(); }
  // Returns an empty string if `index` is out of range.
  [[nodiscard]] std::string_view get_token(size_t index) const {
    return index < tokens_.size() ? tokens_[index] : std::string_view();
  }
  [[nodiscard]] bool has_tokens(size_t start, std::initializer_list<std::string_view> tokens) const;
  // Returns the first index in [start, end) that has one of `tokens` and is not within brackets
  // that open in that range. Returns `end` if there is none.
  [[nodiscard]] size_t find_token(size_t start, size_t end,
                                  std::initializer_list<std::string_view> tokens) const;
  // Returns the text of the tokens in [start, end).
  [[nodiscard]] std::string get_text(size_t start, size_t end) const;

 private:
  std::vector<std::string_view> tokens_;
};

// Omits CREATE DATABASE and the statements that only change the session.
std::vector<ScriptStatement> parse_script(std::string_view script);

// Gives a statement of release 0.2 the syntax that has the same meaning today.
void upgrade_statement(ScriptStatement& statement);

// Returns the column definitions in a CREATE TABLE of release 0.2 whose default is ambiguous. That
// release read DEFAULT '{90}' in the unit of an interval array column, but printed it as seconds.
std::vector<std::string> list_ambiguous_defaults(const ScriptStatement& statement);

// Release 0.4 dumped an unquoted body with the user's literals, which each call read under the
// routine's SET clauses. Returns the arguments of SET that give them this meaning at the creation.
std::vector<std::string> list_body_settings(const ScriptStatement& statement,
                                            bool includes_search_path);
// Sets ScriptStatement::body_owner for the routines with unquoted bodies.
void assign_body_owners(std::span<ScriptStatement> statements);
// Returns `statement` with an empty string body, or nothing unless it creates a routine with an
// unquoted body.
std::optional<ScriptStatement> make_routine_stub(const ScriptStatement& statement);

bool is_routine_definition(const ScriptStatement& statement);
bool is_view_definition(const ScriptStatement& statement);
// Whether `statement` adds a foreign key or a check to a table.
bool adds_row_constraint(const ScriptStatement& statement);
// Returns the schema of the relation in a GRANT or REVOKE as SQL text, or an empty string.
std::string find_granted_schema(const ScriptStatement& statement);
// Divides a CREATE TABLE into one for the columns and an ALTER TABLE for each default, check and
// option. Returns nothing for other statements. Generated columns become ordinary ones unless
// `keeps_generation` is set.
std::vector<ScriptStatement> split_table_definition(const ScriptStatement& statement,
                                                    bool keeps_generation);
// Divides a CREATE DOMAIN into one for the base type and an ALTER DOMAIN for its default and each
// check. Returns nothing for other statements.
std::vector<ScriptStatement> split_domain_definition(const ScriptStatement& statement);
// Divides an ADD GENERATED AS IDENTITY into one without the numeric options and an ALTER SEQUENCE
// that sets them, with the type bigint. Returns nothing for other statements.
std::vector<ScriptStatement> split_identity_definition(const ScriptStatement& statement);
// Converts `CREATE VIEW v AS SELECT * FROM (query) v(columns)`, in which pg_get_viewdef has added
// the subquery, to `CREATE VIEW v (columns) AS query`. Returns nothing for other statements.
std::optional<ScriptStatement> unwrap_view_definition(const ScriptStatement& statement);

}  // namespace tessera::backup
