#include "coordinator/commands/ddl/schema_change_runner.h"

#include <absl/strings/ascii.h>
#include "coordinator/commands/ddl/alter_table.h"
#include "coordinator/commands/ddl/comment.h"
#include "coordinator/commands/ddl/composite_types.h"
#include "coordinator/commands/ddl/create_table.h"
#include "coordinator/commands/ddl/domains.h"
#include "coordinator/commands/ddl/drop.h"
#include "coordinator/commands/ddl/enums.h"
#include "coordinator/commands/ddl/extensions.h"
#include "coordinator/commands/ddl/materialized_views.h"
#include "coordinator/commands/ddl/namespaces.h"
#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/ddl/policy_ddl.h"
#include "coordinator/commands/ddl/rename.h"
#include "coordinator/commands/ddl/routine_ddl.h"
#include "coordinator/commands/ddl/search_configurations.h"
#include "coordinator/commands/ddl/sequence_ddl.h"
#include "coordinator/commands/ddl/table_labels.h"
#include "coordinator/commands/ddl/trigger_ddl.h"
#include "coordinator/commands/ddl/views.h"
#include "coordinator/commands/roles/privilege_commands.h"
#include "coordinator/commands/roles/revocation_blockers.h"
#include "coordinator/commands/roles/role_commands.h"
#include "coordinator/commands/roles/setting_commands.h"
#include "coordinator/logical/publication_ddl.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/subscriptions/subscription_ddl.h"

namespace tessera {
namespace {

// Runs each kind of statement, and returns its command tag.
class ChangeRunner {
 public:
  ChangeRunner(SessionContext& session, TransactionBlock& block,
               std::span<const DataType> parameter_types, const Row& parameters)
      : session_(session),
        block_(block),
        parameter_types_(parameter_types),
        parameters_(parameters) {}

  Task<std::string> operator()(const ast::DropStatement& statement) {
    const ast::ObjectKind kind = statement.objects.front().kind;
    if (kind != ast::ObjectKind::kDatabase)
      return run_command(make_tag("DROP", kind), drop_objects(session_, statement));
    block_.reject_inside_block("DROP DATABASE");
    return run_command("DROP DATABASE", drop_database(session_, statement));
  }
  Task<std::string> operator()(const ast::AlterStatement& statement) {
    std::string tag = co_await run_command(make_tag("ALTER", statement.object.kind),
                                           alter_object(session_, statement));
    co_await change_owner(session_, statement);
    co_return tag;
  }
  Task<std::string> operator()(const ast::RenameStatement& statement) {
    return run_command(statement.part == ast::RenameStatement::Part::kTrigger
                           ? "ALTER TRIGGER"
                           : make_tag("ALTER", statement.object.kind),
                       rename_object(session_, statement));
  }
  Task<std::string> operator()(const ast::AlterSequenceStatement& statement) {
    return run_command("ALTER SEQUENCE", alter_sequence(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateEnumStatement& statement) {
    return run_command("CREATE TYPE", create_enum(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateDomainStatement& statement) {
    return run_command("CREATE DOMAIN", create_domain(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateCompositeStatement& statement) {
    return run_command("CREATE TYPE", create_composite_type(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateRoutineStatement& statement) {
    return run_command(statement.aggregate      ? "CREATE AGGREGATE"
                       : statement.is_procedure ? "CREATE PROCEDURE"
                                                : "CREATE FUNCTION",
                       create_routine(session_, statement));
  }
  Task<std::string> operator()(const ast::AlterRoutineStatement& statement) {
    return run_command(make_tag("ALTER", statement.object.kind),
                       alter_routine(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateTriggerStatement& statement) {
    return run_command("CREATE TRIGGER", create_trigger(session_, statement));
  }
  Task<std::string> operator()(const ast::DropTriggerStatement& statement) {
    return run_command("DROP TRIGGER", drop_trigger(session_, statement));
  }
  Task<std::string> operator()(const ast::PolicyStatement& statement) {
    constexpr const char* kTags[] = {"CREATE POLICY", "ALTER POLICY", "ALTER POLICY",
                                     "DROP POLICY"};
    return run_command(kTags[static_cast<size_t>(statement.action)],
                       change_policy(session_, statement));
  }
  Task<std::string> operator()(const ast::AlterEnumStatement& statement) {
    return run_command("ALTER TYPE", alter_enum(session_, statement));
  }
  Task<std::string> operator()(const ast::CommentStatement& statement) {
    return run_command("COMMENT", store_comment(session_, statement));
  }
  Task<std::string> operator()(const ast::LabelStatement& statement) {
    return run_command("SECURITY LABEL", apply_label(session_, statement));
  }
  Task<std::string> operator()(const ast::AccessChangeStatement& statement) {
    return std::visit(*this, statement.change->node);
  }
  Task<std::string> operator()(const ast::GrantStatement& statement) {
    return run_command(statement.is_revoke ? "REVOKE" : "GRANT",
                       change_privileges(session_, statement), statement.is_revoke);
  }
  Task<std::string> operator()(const ast::GrantRoleStatement& statement) {
    return run_command(statement.is_revoke ? "REVOKE ROLE" : "GRANT ROLE",
                       change_memberships(session_, statement), statement.is_revoke);
  }
  Task<std::string> operator()(const ast::DefineRoleStatement& statement) {
    return run_command(statement.is_new ? "CREATE ROLE" : "ALTER ROLE",
                       define_role(session_, statement), !statement.is_new);
  }
  Task<std::string> operator()(const ast::RenameRoleStatement& statement) {
    return run_command("ALTER ROLE", rename_role(session_, statement));
  }
  Task<std::string> operator()(const ast::StoredSettingStatement& statement) {
    return run_command(std::string(statement.command_tag),
                       change_stored_setting(session_, statement));
  }
  Task<std::string> operator()(const ast::AlterDatabaseStatement& statement) {
    return run_command("ALTER DATABASE", alter_database(session_, statement));
  }
  Task<std::string> operator()(const ast::DropRoleStatement& statement) {
    return run_command("DROP ROLE", drop_roles(session_, statement), /*can_revoke=*/true);
  }
  Task<std::string> operator()(const ast::ReassignOwnedStatement& statement) {
    return run_command("REASSIGN OWNED", reassign_owned_objects(session_, statement),
                       /*can_revoke=*/true);
  }
  Task<std::string> operator()(const ast::DropOwnedStatement& statement) {
    return run_command("DROP OWNED", drop_owned_objects(session_, statement), /*can_revoke=*/true);
  }
  Task<std::string> operator()(const ast::PublicationStatement& statement) {
    const bool is_new = statement.action == ast::PublicationStatement::Action::kCreate;
    return run_command(is_new ? "CREATE PUBLICATION" : "ALTER PUBLICATION",
                       define_publication(session_, statement));
  }
  Task<std::string> operator()(const ast::SubscriptionStatement& statement) {
    using enum ast::SubscriptionStatement::Action;
    return run_command(statement.action == kCreate ? "CREATE SUBSCRIPTION"
                       : statement.action == kDrop ? "DROP SUBSCRIPTION"
                                                   : "ALTER SUBSCRIPTION",
                       change_subscription(session_, block_, statement));
  }
  Task<std::string> operator()(const ast::CreateSchemaStatement& statement) {
    return run_command("CREATE SCHEMA", create_schema(session_, statement));
  }
  Task<std::string> operator()(const ast::ExtensionStatement& statement) {
    constexpr const char* kTags[] = {"CREATE EXTENSION", "DROP EXTENSION", "COMMENT"};
    return run_command(kTags[static_cast<size_t>(statement.action)],
                       change_extension(session_, statement));
  }
  Task<std::string> operator()(const ast::SearchConfigurationStatement& statement) {
    using enum ast::SearchConfigurationStatement::Action;
    return run_command(statement.action == kCreate ? "CREATE TEXT SEARCH CONFIGURATION"
                       : statement.action == kDrop ? "DROP TEXT SEARCH CONFIGURATION"
                                                   : "ALTER TEXT SEARCH CONFIGURATION",
                       change_search_configuration(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateDatabaseStatement& statement) {
    block_.reject_inside_block("CREATE DATABASE");
    return run_command("CREATE DATABASE", create_database(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateViewStatement& statement) {
    return run_command("CREATE VIEW", create_view(session_, statement));
  }
  Task<std::string> operator()(const ast::CreateTableAsStatement& statement) {
    session_.transaction.check_writable("CREATE TABLE AS");
    std::optional<uint64_t> row_count;
    co_await run_hiding_row_values(session_, run_create_table_as(statement, row_count));
    co_return row_count ? fmt::format("SELECT {}", *row_count) : "CREATE TABLE AS";
  }
  Task<std::string> operator()(const ast::CreateMaterializedViewStatement& statement) {
    session_.transaction.check_writable("CREATE MATERIALIZED VIEW");
    const std::optional<uint64_t> row_count =
        co_await create_materialized_view(session_, statement);
    co_return row_count ? fmt::format("SELECT {}", *row_count) : "CREATE MATERIALIZED VIEW";
  }
  Task<std::string> operator()(const ast::RefreshStatement& statement) {
    return run_command("REFRESH MATERIALIZED VIEW", refresh_materialized_view(session_, statement));
  }

 private:
  Task<> run_create_table_as(const ast::CreateTableAsStatement& statement,
                             std::optional<uint64_t>& row_count) {
    row_count = co_await create_table_as(session_, statement, parameter_types_, parameters_);
  }

  static std::string make_tag(std::string_view verb, ast::ObjectKind kind) {
    if (kind == ast::ObjectKind::kRoutine) return fmt::format("{} ROUTINE", verb);
    if (kind == ast::ObjectKind::kAggregate) return fmt::format("{} AGGREGATE", verb);
    if (kind == ast::ObjectKind::kProcedure) return fmt::format("{} PROCEDURE", verb);
    if (kind == ast::ObjectKind::kDomain) return fmt::format("{} DOMAIN", verb);
    return fmt::format("{} {}", verb, absl::AsciiStrToUpper(std::string(get_kind_name(kind))));
  }

  Task<std::string> run_command(std::string tag, Task<> command, bool can_revoke = false) {
    session_.transaction.check_writable(tag);
    if (can_revoke) command = run_revocation(session_, std::move(command));
    co_await command;
    co_return tag;
  }

  SessionContext& session_;
  TransactionBlock& block_;
  std::span<const DataType> parameter_types_;
  const Row& parameters_;
};

}  // namespace

Task<std::string> run_schema_change(SessionContext& session, TransactionBlock& block,
                                    const ast::SchemaChange& change,
                                    std::span<const DataType> parameter_types,
                                    const Row& parameters) {
  ChangeRunner runner(session, block, parameter_types, parameters);
  co_return co_await std::visit(runner, change.node);
}

}  // namespace tessera
