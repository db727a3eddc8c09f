#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <span>

#include "coordinator/execution/compiled_statement.h"
#include "coordinator/state/session_context.h"
#include "sql/binder/row_security_rules.h"

// Checks the current role's privileges for reading and writing rows. The functions throw 42501.
namespace tessera {

// Whether `compiled` can run without authorize_statement, provided that the cache is valid.
inline bool is_statement_authorized(const SessionContext& session,
                                    const CompiledStatement& compiled) {
  const uint32_t role_oid = session.settings.get_current_role().oid;
  const auto is_in_view = [](const RelationUse& use) { return use.view != nullptr; };
  return (role_oid == kBootstrapRoleOid &&
          std::ranges::none_of(compiled.relation_uses, is_in_view)) ||
         (compiled.authorization.role_oid == role_oid &&
          compiled.authorization.cache_generation ==
              session.loop.descriptor_cache.get_generation() &&
          session.catalog.get_generation() != 0);
}
Task<> authorize_statement(SessionContext& session,
                           std::shared_ptr<const CompiledStatement> compiled);

// Requires USAGE on the schemas that qualify the names of relations and types in `statement`.
Task<> authorize_qualified_names(SessionContext& session, const ast::Statement& statement);

// Returns whether the role may also read every relation that is written.
Task<bool> authorize_relation_uses(SessionContext& session, std::span<const RelationUse> uses);

// Runs the binder or the planner of a command as a session computation, and requires EXECUTE on the
// functions that have been inlined. The command authorizes its use of `tables` itself.
Task<> run_binding(SessionContext& session, absl::FunctionRef<void(const BindingContext&)> work,
                   std::span<const DescriptorPtr> tables = {});

// Returns the rules for a statement whose names have resolved to `relations`. They can change
// without a new version of a table. Returns null if they are known not to restrict the current
// role.
Task<std::shared_ptr<const RowSecurityRules>> load_row_security_rules(
    SessionContext& session, std::span<const DescriptorPtr> relations);

// A referential action needs the owner of its table to have SELECT, `privilege`, and USAGE on the
// schema.
Task<> authorize_referential_action(SessionContext& session, uint32_t table_oid,
                                    Privileges privilege);

// Removes the values of rows that the role may not read from an error of `compiled`.
void hide_row_values(const SessionContext& session, const CompiledStatement& compiled,
                     SqlError& error);
// Does the same for an error of `task`, whose writes or checks belong to no compiled statement.
Task<> run_hiding_row_values(SessionContext& session, Task<> task);

// Whether the boolean option `name` is on.
bool has_view_option(const RelationDescriptor& view, const std::string& name);

// Like parse_table_name, but throws 42501 if the name has a schema that the role cannot use.
Task<ast::TableName> parse_authorized_name(SessionContext& session, std::string_view text);

}  // namespace tessera
