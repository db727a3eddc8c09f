#include "sql/binder/row_security.h"

#include "catalog/policies.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/row_security_rules.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/functions/registry.h"

namespace tessera {
namespace {

// Returns null unless `table` is restricted.
const std::vector<uint32_t>* find_policy_oids(const BindingContext& context,
                                              const RelationDescriptor* view,
                                              const RelationDescriptor& table) {
  const RowSecurityRules* rules = context.row_security.value_or(nullptr);
  if (rules == nullptr) return nullptr;
  const auto entry = rules->policy_oids.find({view != nullptr ? view->oid : 0, table.oid});
  if (entry == rules->policy_oids.end()) return nullptr;
  if (!rules->rejects_restrictions) return &entry->second;
  throw SqlError(SqlState::kInsufficientPrivilege,
                 R"(query would be affected by row-level security policy for table "{}")",
                 table.name);
}

// Combines the policies of one use of a restricted table.
class PolicyBinder {
 public:
  enum class Row : uint8_t { kExisting, kNew };

  PolicyBinder(StatementState& state, const RelationDescriptor& table,
               std::span<const uint32_t> policy_oids)
      : state_(state), table_(table), policy_oids_(policy_oids) {}

  // Returns the condition under which all of `commands` can see a row.
  ExpressionPtr bind_filter(std::span<const PolicyCommand> commands) {
    ExpressionList conditions;
    for (const PolicyCommand command : commands) {
      for (Requirement& requirement : list_requirements(command, Row::kExisting))
        conditions.push_back(std::move(requirement.condition));
    }
    return make_conjunction(std::move(conditions));
  }

  // Returns an expression that is true, or raises 42501 unless all of `commands` accept the row.
  ExpressionPtr bind_check(std::span<const PolicyCommand> commands, Row row,
                           std::string_view row_name = "new row") {
    ExpressionList checks;
    for (const PolicyCommand command : commands) {
      const Row tested_row = command == PolicyCommand::kSelect ? Row::kExisting : row;
      for (const auto& [condition, policy_name] : list_requirements(command, tested_row)) {
        const std::string message =
            fmt::format(R"({} violates row-level security policy {}{}for table "{}")", row_name,
                        policy_name.empty() ? "" : fmt::format(R"("{}" )", policy_name),
                        row == Row::kExisting ? "(USING expression) " : "", table_.name);
        const ExpressionPtr rejection =
            make_call(get_function_overloads(kRejectRow).front(),
                      {make_constant(Value::from_string(message), TypeId::kText)});
        checks.push_back(make_expression(
            ExpressionKind::kCase, TypeId::kBool,
            {condition, make_constant(Value::from_bool(true), TypeId::kBool), rejection}));
      }
    }
    return make_conjunction(std::move(checks));
  }

 private:
  struct Requirement {
    ExpressionPtr condition;
    // Empty for the disjunction of the permissive policies.
    std::string_view policy_name;
  };

  std::vector<Requirement> list_requirements(PolicyCommand command, Row row) {
    ExpressionList alternatives;
    std::vector<Requirement> requirements(1);
    for (const PolicyDescriptor& policy : table_.policies) {
      const ViewDefinition& stored = row == Row::kNew && !policy.check_condition.query.empty()
                                         ? policy.check_condition
                                         : policy.using_condition;
      if (stored.query.empty() || std::ranges::count(policy_oids_, policy.oid) == 0 ||
          (policy.command != command && policy.command != PolicyCommand::kAll))
        continue;
      if (policy.is_permissive) {
        alternatives.push_back(bind_condition(stored));
      } else {
        requirements.push_back({bind_condition(stored), policy.name});
      }
    }
    if (alternatives.empty())
      alternatives.push_back(make_constant(Value::from_bool(false), TypeId::kBool));
    requirements[0].condition =
        alternatives.size() == 1
            ? alternatives[0]
            : make_expression(ExpressionKind::kOr, TypeId::kBool, std::move(alternatives));
    return requirements;
  }

  ExpressionPtr bind_condition(const ViewDefinition& stored) {
    if (std::ranges::any_of(state_.expanding_views, [&](const RelationDescriptor* owner) {
          return owner->oid == table_.oid && owner->get_view() == stored;
        })) {
      throw SqlError(SqlState::kInvalidObjectDefinition,
                     R"(infinite recursion detected in policy for relation "{}")", table_.name);
    }
    const RelationDescriptor& owner =
        state_.condition_owners.emplace_front(make_condition_owner(table_, stored));
    ExpressionPtr condition;
    bind_stored_query(state_, owner, [&](const ast::SelectStatement& query) {
      Scope scope;
      scope.add_table(table_, {}, {}, get_column_access(state_, table_));
      condition = ExpressionBinder(state_, scope, {.name = "policy expressions"})
                      .bind_condition(*query.where, "POLICY");
    });
    return condition;
  }

  StatementState& state_;
  const RelationDescriptor& table_;
  std::span<const uint32_t> policy_oids_;
};

}  // namespace

bool is_table_restricted(const BindingContext& context, const RelationDescriptor* view,
                         const RelationDescriptor& table) {
  return find_policy_oids(context, view, table) != nullptr;
}

BoundSource restrict_table(StatementState& state, BoundTable table, bool is_locked) {
  if (state.target_view != nullptr) {
    *std::exchange(state.target_view, nullptr) = state.find_reading_view();
    return table;
  }
  const RelationDescriptor& relation = *table.relation;
  const auto* policy_oids = find_policy_oids(state.context, state.find_reading_view(), relation);
  // Recording the uses of records needs only the view's own text.
  if (policy_oids == nullptr || state.record_uses != nullptr) return table;
  ExpressionList columns;
  for (const ColumnDescriptor& column : relation.columns)
    columns.push_back(make_column(columns.size(), column.type));
  for (const TypeId type : {TypeId::kInt4, TypeId::kBytea})
    columns.push_back(make_column(columns.size(), type));
  auto rows = std::make_unique<BoundSelect>(project_source(std::move(table), std::move(columns)));
  std::vector commands{PolicyCommand::kSelect};
  if (is_locked) commands.push_back(PolicyCommand::kUpdate);
  rows->where = PolicyBinder(state, relation, *policy_oids).bind_filter(commands);
  rows->security_condition = rows->where;
  return rows;
}

BoundPolicies bind_write_policies(StatementState& state, const RelationDescriptor* view,
                                  const RelationDescriptor& table, Privileges privileges) {
  using enum PolicyCommand;
  using enum PolicyBinder::Row;
  const auto* policy_oids = find_policy_oids(state.context, view, table);
  if (policy_oids == nullptr) return {};
  const auto list_commands = [&](PolicyCommand command) {
    return (privileges & kSelectPrivilege) != 0 ? std::vector{command, kSelect}
                                                : std::vector{command};
  };
  // The subqueries of the policies have the rights of the view too.
  if (view != nullptr) state.expanding_views.push_back(view);
  PolicyBinder binder(state, table, *policy_oids);
  BoundPolicies policies;
  const bool is_insert = (privileges & kInsertPrivilege) != 0;
  if (is_insert) policies.insert_check = binder.bind_check(list_commands(kInsert), kNew);
  if ((privileges & kUpdatePrivilege) != 0) {
    const std::vector commands = list_commands(kUpdate);
    if (is_insert) policies.conflict_check = binder.bind_check(commands, kExisting);
    if (!is_insert) policies.filter = binder.bind_filter(commands);
    policies.update_check = binder.bind_check(commands, kNew);
  }
  if ((privileges & kDeletePrivilege) != 0)
    policies.filter = binder.bind_filter(list_commands(kDelete));
  if (view != nullptr) state.expanding_views.pop_back();
  return policies;
}

MergePolicies bind_merge_policies(StatementState& state, const RelationDescriptor& table,
                                  TriggerType events, bool reads_rows) {
  using enum PolicyCommand;
  using enum PolicyBinder::Row;
  const auto* policy_oids = find_policy_oids(state.context, nullptr, table);
  if (policy_oids == nullptr) return {};
  PolicyBinder binder(state, table, *policy_oids);
  MergePolicies policies;
  if ((events & kUpdateEvent) != 0) {
    policies.updated_row_check = binder.bind_check(std::array{kUpdate}, kExisting, "target row");
    policies.update_check =
        binder.bind_check(reads_rows ? std::vector{kUpdate, kSelect} : std::vector{kUpdate}, kNew);
  }
  if ((events & kDeleteEvent) != 0)
    policies.deleted_row_check = binder.bind_check(std::array{kDelete}, kExisting, "target row");
  if ((events & kInsertEvent) != 0)
    policies.insert_check = binder.bind_check(std::array{kInsert}, kNew);
  return policies;
}

ViewDefinition define_policy_condition(const BindingContext& context,
                                       const ast::Expression& condition,
                                       std::vector<ast::TableName> names,
                                       RelationDescriptor& table) {
  const ast::TableName table_name{.schema = table.schema, .name = table.name};
  const ast::Statement query{
      .node = ast::SelectStatement{.from = {{.source = table_name}}, .where = condition},
      .referenced_tables = std::move(names)};
  RelationDescriptor owner = make_condition_owner(table, {});
  bind_view_definition(query, {}, context, owner);
  table.references = std::move(owner.references);
  return owner.get_view();
}

}  // namespace tessera
