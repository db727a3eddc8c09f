#include "coordinator/commands/ddl/policy_ddl.h"

#include "catalog/policies.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/table_storage.h"
#include "coordinator/commands/ddl/views.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/session_computation.h"
#include "sql/binder/row_security.h"
#include "sql/binder/view_binder.h"
#include "sql/plan/stored_text.h"
#include "types/record_type_scope.h"

namespace tessera {
namespace {

using PolicyAction = ast::PolicyStatement::Action;

bool has_policy(const RelationDescriptor& table, std::string_view name) {
  return std::ranges::count(table.policies, name, &PolicyDescriptor::name) > 0;
}

void reject_duplicate_policy(const RelationDescriptor& table, std::string_view name) {
  if (!has_policy(table, name)) return;
  throw SqlError(SqlState::kDuplicateObject, R"(policy "{}" for table "{}" already exists)", name,
                 table.name);
}

void validate_policy_clauses(const ast::PolicyStatement& statement, PolicyCommand command) {
  if (statement.check_condition &&
      (command == PolicyCommand::kSelect || command == PolicyCommand::kDelete))
    throw SqlError(SqlState::kSyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE");
  if (statement.using_condition && command == PolicyCommand::kInsert)
    throw SqlError(SqlState::kSyntaxError, "only WITH CHECK expression allowed for INSERT");
}

// The lock keeps the roles from being dropped.
Task<std::vector<uint32_t>> lock_policy_roles(SessionContext& session,
                                              std::span<const std::string> names) {
  if (std::ranges::count(names, "public") > 0) co_return std::vector{kPublicRoleOid};
  const auto roles = co_await session.access.load_newest_roles();
  std::vector<uint32_t> oids;
  for (const std::string& name : names)
    oids.push_back(co_await session.access.retain_role(*roles, name));
  co_return oids;
}

// Applies the clauses of CREATE POLICY or ALTER POLICY to `policy`, which is in `table`.
Task<> define_policy(SessionContext& session, const ast::PolicyStatement& statement,
                     PolicyDescriptor& policy, RelationDescriptor& table) {
  validate_policy_clauses(statement, policy.command);
  if (!statement.roles.empty())
    policy.role_oids = co_await lock_policy_roles(session, statement.roles);
  std::vector<ast::TableName> names = statement.referenced_tables;
  names.push_back({.schema = table.schema, .name = table.name});
  const QuerySources sources = co_await lock_query_sources(session, names);
  if (sources.has_temporary_relation && table.persistence != RelationPersistence::kTemporary) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "a policy of a permanent table that reads a temporary one is not supported");
  }
  const auto define_conditions = [&](const BindingContext& context) {
    RecordTypeReferences record_types;
    const RecordTypeScope type_scope(&record_types);
    if (const std::optional<ast::Expression>& condition = statement.using_condition)
      policy.using_condition = define_policy_condition(context, *condition, names, table);
    if (const std::optional<ast::Expression>& condition = statement.check_condition)
      policy.check_condition = define_policy_condition(context, *condition, names, table);
  };
  co_await run_unauthorized_binding(session, define_conditions, sources.entries);
  co_await resolve_relation_placeholders(session, table);
}

void drop_policies(RelationDescriptor& table,
                   absl::FunctionRef<bool(const ViewDefinition&)> is_dependent,
                   std::string_view object, DropCascade& cascade) {
  for (const PolicyDescriptor& policy : std::vector(table.policies)) {
    if (!is_dependent(policy.using_condition) && !is_dependent(policy.check_condition)) continue;
    cascade.add_dependent(fmt::format("policy {} on {}", policy.name, describe_entry(table)),
                          object);
    std::erase(table.policies, policy);
  }
}

struct ColumnUseTest {
  bool operator()(const ViewDefinition& condition) const {
    return uses_table_column(condition.sources, table, column_index);
  }
  bool operator()(const RelationDescriptor& user) const {
    return std::ranges::any_of(user.policies, [this](const PolicyDescriptor& policy) {
      return (*this)(policy.using_condition) || (*this)(policy.check_condition);
    });
  }

  const RelationDescriptor& table;
  uint32_t column_index;
};

}  // namespace

Task<> change_policy(SessionContext& session, const ast::PolicyStatement& statement) {
  const DescriptorPtr table =
      co_await lock_object(session, statement.table, /*requires_kind=*/true);
  if (!table) co_return;
  RelationDescriptor changed = *table;
  if (statement.action == PolicyAction::kCreate) {
    reject_duplicate_policy(*table, statement.name);
    changed.policies.push_back({.name = statement.name,
                                .command = static_cast<PolicyCommand>(statement.command),
                                .is_permissive = statement.is_permissive});
  } else if (statement.table.if_exists && !has_policy(*table, statement.name)) {
    co_return send_skip_notice(
        session, {SqlState::kSuccessfulCompletion,
                  R"(policy "{}" for relation "{}" does not exist)", statement.name, table->name});
  }
  PolicyDescriptor& policy = changed.policies[get_policy_index(changed, statement.name)];
  if (statement.action == PolicyAction::kDrop) {
    std::erase(changed.policies, PolicyDescriptor(policy));
  } else if (statement.action == PolicyAction::kRename) {
    reject_duplicate_policy(*table, statement.new_name);
    policy.name = statement.new_name;
  } else {
    co_await define_policy(session, statement, policy, changed);
  }
  std::ranges::sort(changed.policies, {}, &PolicyDescriptor::name);
  co_await store_table_version(session, table, std::move(changed));
}

size_t get_policy_index(const RelationDescriptor& table, std::string_view name) {
  const auto policy = std::ranges::find(table.policies, name, &PolicyDescriptor::name);
  if (policy != table.policies.end()) return policy - table.policies.begin();
  throw SqlError(SqlState::kUndefinedObject, R"(policy "{}" for table "{}" does not exist)", name,
                 table.name);
}

void drop_dependent_policies(RelationDescriptor& table, uint32_t oid, std::string_view object,
                             DropCascade& cascade) {
  const auto uses_object = [&](const ViewDefinition& condition) {
    return mentions_object(condition.query, oid) ||
           std::ranges::count(condition.sources, oid, &ViewSource::oid) > 0;
  };
  drop_policies(table, uses_object, object, cascade);
}

Task<> drop_column_policies(SessionContext& session, RelationDescriptor& table,
                            uint32_t column_index, std::string object, DropCascade& cascade) {
  const ColumnUseTest uses_column{table, column_index};
  drop_policies(table, uses_column, object, cascade);
  const std::vector<DescriptorPtr> users = co_await lock_dependents(session, table, uses_column);
  for (const DescriptorPtr& user : users) {
    RelationDescriptor changed = *user;
    drop_policies(changed, uses_column, object, cascade);
    co_await store_table_version(session, user, std::move(changed));
  }
}

Task<> drop_primary_key_policies(SessionContext& session, DescriptorPtr table, std::string object,
                                 DropCascade& cascade) {
  std::vector<DescriptorPtr> users = co_await find_dependents(session, *table);
  users.push_back(table);
  for (const DescriptorPtr& listed : users) {
    if (listed->policies.empty()) continue;
    const DescriptorPtr user = co_await session.catalog.lock_entry(get_oid_key(*listed));
    if (!user) continue;
    const std::vector<DescriptorPtr> entries = co_await load_query_entries(session, user);
    const auto needs_key = [&](const ViewDefinition& condition) {
      return depends_on_primary_key(session.create_binding_context(entries),
                                    make_condition_owner(*user, condition), *table);
    };
    RelationDescriptor changed = *user;
    drop_policies(changed, needs_key, object, cascade);
    if (changed != *user) co_await store_table_version(session, user, std::move(changed));
  }
}

Task<> reject_policy_column(SessionContext& session, const RelationDescriptor& table,
                            uint32_t column_index) {
  const ColumnUseTest uses_column{table, column_index};
  const std::vector<DescriptorPtr> users = co_await lock_dependents(session, table, uses_column);
  if (users.empty() && !uses_column(table)) co_return;
  throw SqlError(SqlState::kFeatureNotSupported,
                 "cannot alter type of a column used in a policy definition");
}

Task<DescriptorPtr> remove_policy_roles(SessionContext& session, DescriptorPtr table,
                                        const std::set<uint32_t>& role_oids) {
  RelationDescriptor changed = *table;
  for (PolicyDescriptor& policy : changed.policies)
    std::erase_if(policy.role_oids, [&](uint32_t oid) { return role_oids.contains(oid); });
  std::erase_if(changed.policies, [](const auto& policy) { return policy.role_oids.empty(); });
  if (changed.policies == table->policies) co_return table;
  co_return co_await store_table_version(session, table, std::move(changed));
}

}  // namespace tessera
