#include "coordinator/schema/access_control/query_authorization.h"

#include <absl/container/flat_hash_set.h>

#include "coordinator/state/session_computation.h"

namespace tessera {
namespace {

Task<DescriptorPtr> find_cached_entry(SessionContext& session, const QualifiedName& name) {
  return session.catalog.find_entry(session.catalog.make_key(name), CatalogStore::Source::kCache);
}

// A plan outlives changes of privileges, so those in its own descriptors can be outdated.
Task<DescriptorPtr> load_current_entry(SessionContext& session, const RelationDescriptor& planned) {
  if (planned.version == 0) co_return get_system_table(planned).descriptor;
  DescriptorPtr entry = co_await session.catalog.find_object(planned.oid);
  if (entry) co_return entry;
  throw SqlError(SqlState::kStalePlan, R"(relation "{}" has been dropped)", planned.name);
}

Privileges get_required_privileges(const RelationUse& use) {
  if (use.view_column_reads && std::ranges::count(*use.view_column_reads, true) == 0) return 0;
  const bool reads_column = use.column_reads && std::ranges::count(*use.column_reads, true) > 0;
  return use.privileges | (reads_column ? kSelectPrivilege : 0);
}

// Returns nothing if `use` needs `privilege` on the whole relation.
std::optional<std::vector<uint32_t>> list_used_columns(const RelationUse& use,
                                                       Privileges privilege) {
  if (!use.columns || privilege == kDeletePrivilege) return std::nullopt;
  const std::deque<bool>& flags = privilege == kSelectPrivilege   ? use.columns->reads
                                  : privilege == kInsertPrivilege ? use.columns->insertions
                                                                  : use.columns->updates;
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < flags.size(); ++index) {
    if (flags[index]) indexes.push_back(index);
  }
  return indexes;
}

Task<> authorize_function_uses(SessionContext& session, std::span<const RelationUse> uses) {
  absl::flat_hash_set<uint32_t> function_oids;
  for (const RelationUse& use : uses) {
    if (use.function_oid == 0 || use.is_unread || !function_oids.insert(use.function_oid).second)
      continue;
    const DescriptorPtr function = co_await session.catalog.find_object(use.function_oid);
    if (function) co_await session.access.require_privilege(function, kExecutePrivilege);
  }
}

bool has_row_values(const SqlError& error) {
  constexpr SqlState kStates[] = {SqlState::kNotNullViolation, SqlState::kCheckViolation,
                                  SqlState::kUniqueViolation, SqlState::kForeignKeyViolation,
                                  SqlState::kExclusionViolation};
  return std::ranges::count(kStates, error.sqlstate) > 0;
}

}  // namespace

bool has_view_option(const RelationDescriptor& view, const std::string& name) {
  const auto option = view.options.find(name);
  return option != view.options.end() && parse_boolean_word(option->second) == true;
}

Task<bool> authorize_relation_uses(SessionContext& session, std::span<const RelationUse> uses) {
  if (uses.empty()) co_return true;
  const RoleRights caller = co_await session.access.load_rights();
  if (!caller.is_superuser()) co_await authorize_function_uses(session, uses);
  bool can_read_targets = true;
  for (const RelationUse& use : uses) {
    // A view has its owner's privileges even for a superuser.
    if (caller.is_superuser() && use.view == nullptr) continue;
    if (use.relation == nullptr) continue;
    const DescriptorPtr relation = co_await load_current_entry(session, *use.relation);
    RoleRights rights = caller;
    if (use.view == nullptr) {
      if (relation->version != 0)
        co_await session.access.require_schema_privilege(relation->schema, kUsagePrivilege);
    } else if (!has_view_option(*use.view, "security_invoker")) {
      const DescriptorPtr view = co_await load_current_entry(session, *use.view);
      rights = co_await session.access.load_rights(get_owner_oid(*view));
    }
    if (use.is_unread) continue;
    const Privileges required = get_required_privileges(use);
    for (const Privileges privilege :
         {kSelectPrivilege, kInsertPrivilege, kUpdatePrivilege, kDeletePrivilege}) {
      if ((required & privilege) == 0) continue;
      if (const auto columns = list_used_columns(use, privilege)) {
        rights.require_column_privilege(*relation, privilege, *columns);
      } else {
        rights.require_privilege(*relation, privilege);
      }
    }
    // The planner can evaluate the caller's conditions on rows that a view excludes.
    if (has_view_option(*relation, "security_barrier") &&
        !caller.has_rights_of(get_owner_oid(*relation))) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          R"(security_barrier of view "{}" is not supported for other roles than its owner)",
          relation->name);
    }
    if (required != kSelectPrivilege && !caller.can_read_all_rows(*relation))
      can_read_targets = false;
  }
  co_return can_read_targets;
}

Task<> run_binding(SessionContext& session, absl::FunctionRef<void(const BindingContext&)> work,
                   std::span<const DescriptorPtr> tables) {
  std::vector<RelationUse> uses;
  co_await run_unauthorized_binding(session, work, tables, &uses);
  std::erase_if(uses, [](const RelationUse& use) { return use.relation != nullptr; });
  co_await authorize_relation_uses(session, uses);
}

Task<std::shared_ptr<const RowSecurityRules>> load_row_security_rules(
    SessionContext& session, std::span<const DescriptorPtr> relations) {
  if (std::ranges::none_of(
          relations, [](const DescriptorPtr& entry) { return entry && entry->has_row_security; }))
    co_return nullptr;
  const RoleRights caller = co_await session.access.load_rights();
  // By the OID of a view, or 0.
  std::map<uint32_t, RoleRights> readers{{0, caller}};
  for (const DescriptorPtr& view : relations) {
    if (view->kind != RelationKind::kView || view->version == 0) continue;
    RoleRights& rights = readers[view->oid] = caller;
    if (has_view_option(*view, "security_invoker")) continue;
    const DescriptorPtr current = co_await session.catalog.find_object(view->oid);
    rights = co_await session.access.load_rights(get_owner_oid(current ? *current : *view));
  }
  if (readers.size() == 1 && caller.get_role_oid() == kBootstrapRoleOid) co_return nullptr;
  const auto rules = std::make_shared<RowSecurityRules>();
  rules->rejects_restrictions = !session.settings.get_values().applies_row_security;
  for (const DescriptorPtr& table : relations) {
    if (!table->has_row_security) continue;
    // Loading the roles can have revealed a new owner.
    const DescriptorPtr current = co_await session.catalog.find_object(table->oid);
    for (const auto& [view_oid, rights] : readers) {
      if (!rights.is_restricted_by(current && current->has_row_security ? *current : *table))
        continue;
      std::vector<uint32_t>& policy_oids = rules->policy_oids[{view_oid, table->oid}];
      for (const PolicyDescriptor& policy : table->policies) {
        for (const uint32_t role_oid : policy.role_oids) {
          if (role_oid == kPublicRoleOid || rights.has_rights_of(role_oid))
            policy_oids.push_back(policy.oid);
        }
      }
    }
  }
  co_return rules;
}

Task<> authorize_qualified_names(SessionContext& session, const ast::Statement& statement) {
  for (const ast::TableName& name : statement.referenced_tables) {
    if (!name.schema.empty())
      co_await session.access.require_schema_privilege(name.schema, kUsagePrivilege);
  }
}

Task<ast::TableName> parse_authorized_name(SessionContext& session, std::string_view text) {
  ast::TableName name = parse_table_name(text);
  if (!name.schema.empty())
    co_await session.access.require_schema_privilege(name.schema, kUsagePrivilege);
  co_return name;
}

Task<> authorize_statement(SessionContext& session,
                           std::shared_ptr<const CompiledStatement> compiled) {
  CompiledStatement::Authorization result{session.settings.get_current_role().oid};
  if (session.catalog.get_generation() != 0)
    result.cache_generation = session.loop.descriptor_cache.get_generation();
  co_await authorize_qualified_names(session, *compiled->syntax);
  result.can_read_targets = co_await authorize_relation_uses(session, compiled->relation_uses);
  compiled->authorization = result;
}

Task<> authorize_referential_action(SessionContext& session, uint32_t table_oid,
                                    Privileges privilege) {
  const DescriptorPtr table = co_await session.catalog.find_object(table_oid);
  // The action itself reports a missing table.
  if (!table || get_owner_oid(*table) == kBootstrapRoleOid) co_return;
  const RoleRights rights = co_await session.access.load_rights(get_owner_oid(*table));
  if (!is_temporary_schema(table->schema)) {
    const QualifiedName schema_name{"", table->schema};
    const DescriptorPtr schema = co_await find_cached_entry(session, schema_name);
    if (schema) rights.require_privilege(*schema, kUsagePrivilege);
  }
  rights.require_privilege(*table, kSelectPrivilege);
  rights.require_privilege(*table, privilege);
}

void hide_row_values(const SessionContext& session, const CompiledStatement& compiled,
                     SqlError& error) {
  const uint32_t role_oid = session.settings.get_current_role().oid;
  if (role_oid == kBootstrapRoleOid ||
      (compiled.authorization.role_oid == role_oid && compiled.authorization.can_read_targets))
    return;
  if (has_row_values(error)) error.detail.clear();
}

Task<> run_hiding_row_values(SessionContext& session, Task<> task) {
  std::unique_ptr<SqlError> violation;
  try {
    co_await std::move(task);
    co_return;
  } catch (SqlError& error) {
    if (!has_row_values(error)) throw;
    violation = std::make_unique<SqlError>(std::move(error));
  }
  const RoleRights rights = co_await session.access.load_rights();
  if (!rights.is_superuser()) {
    const QualifiedName name{violation->schema_name, violation->table_name};
    const DescriptorPtr table = co_await find_cached_entry(session, name);
    if (!table || !rights.can_read_all_rows(*table)) violation->detail.clear();
  }
  throw SqlError(std::move(*violation));
}

}  // namespace tessera
