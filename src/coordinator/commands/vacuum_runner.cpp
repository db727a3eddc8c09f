#include "coordinator/commands/vacuum_runner.h"

#include <algorithm>

#include "coordinator/introspection/system_catalogs/system_table.h"
#include "coordinator/schema/statistics/table_analysis.h"
#include "coordinator/state/setting_definitions.h"
#include "transaction/vacuum.pb.h"

namespace tessera {
namespace {

struct VacuumOptions {
  bool is_full = false;
  bool analyzes_tables = false;
};

VacuumOptions parse_options(const ast::VacuumStatement& statement) {
  constexpr std::string_view kCommonOptions[] = {"verbose", "skip_locked"};
  constexpr std::string_view kVacuumOptions[] = {
      "analyze",       "freeze",        "full",     "disable_page_skipping",
      "index_cleanup", "process_toast", "truncate", "parallel"};
  VacuumOptions options{.analyzes_tables = !statement.is_vacuum};
  for (const ast::Option& option : statement.options) {
    if (std::ranges::count(kCommonOptions, option.name) == 0 &&
        !(statement.is_vacuum && std::ranges::count(kVacuumOptions, option.name) > 0)) {
      throw SqlError(SqlState::kSyntaxError, R"(unrecognized {} option "{}")",
                     statement.is_vacuum ? "VACUUM" : "ANALYZE", option.name);
    }
    if (option.name != "full" && option.name != "analyze") continue;
    const std::optional<bool> value = parse_boolean_word(option.value.value_or("true"));
    if (!value) throw SqlError(SqlState::kSyntaxError, "{} requires a Boolean value", option.name);
    (option.name == "full" ? options.is_full : options.analyzes_tables) = *value;
  }
  return options;
}

Task<std::vector<DescriptorPtr>> find_named_tables(SessionContext& session,
                                                   const ast::VacuumStatement& statement) {
  std::vector<DescriptorPtr> tables;
  for (const ast::TableName& name : statement.tables) {
    if (is_system_table(name)) continue;
    tables.push_back(
        co_await session.catalog.find_relation(name, SessionCatalog::Source::kCatalog));
    if (!tables.back()) throw make_undefined_table_error(name);
  }
  co_return tables;
}

void add_relation_ids(const RelationDescriptor& table, proto::VacuumRequest& request) {
  request.add_relation_ids(table.id);
  if (table.primary_key_index_id != 0) request.add_relation_ids(table.primary_key_index_id);
  for (const IndexDescriptor& index : table.indexes) request.add_relation_ids(index.id);
}

// A canceled statement does not wait for the workers, which finish their work.
Task<> call_workers(SessionContext& session, const proto::VacuumRequest& request) {
  struct Progress {
    size_t running_count = 0;
    size_t failure_count = 0;
    WaitQueue waiters;
  };
  const auto progress = std::make_shared<Progress>();
  for (const auto& [id, node] : session.loop.cluster_view.get_map().nodes) {
    if (node.role != NodeRole::kWorker || !node.is_alive) continue;
    for (uint32_t loop_index = 0; loop_index < node.loop_count; ++loop_index) {
      ++progress->running_count;
      session.loop.rpc_node.get_peer(node.rpc_address, loop_index)
          .start_call<proto::VacuumResponse>(
              request, kNoTimeout, [progress](const RpcResult<proto::VacuumResponse>& result) {
                if (result.status != RpcStatus::kOk) ++progress->failure_count;
                if (--progress->running_count == 0) progress->waiters.notify_all();
              });
    }
  }
  while (progress->running_count > 0) co_await session.transaction.wait_on_queue(progress->waiters);
  if (progress->failure_count == 0) co_return;
  session.send_notice(NoticeSeverity::kWarning,
                      SqlError(SqlState::kWarning, "skipping the replicas of unreachable workers"));
}

}  // namespace

Task<> run_vacuum(SessionContext& session, TransactionBlock& block,
                  const ast::VacuumStatement& statement) {
  proto::VacuumRequest request;
  const VacuumOptions options = parse_options(statement);
  request.set_is_full(options.is_full);
  if (statement.is_vacuum) block.reject_inside_block("VACUUM");
  std::vector<DescriptorPtr> tables = co_await find_named_tables(session, statement);
  if (statement.tables.empty()) tables = co_await session.catalog.list_entries();
  const RoleRights rights = co_await session.access.load_rights();
  for (const DescriptorPtr& table : tables) {
    if (table->kind != RelationKind::kTable) continue;
    if (rights.has_rights_of(get_owner_oid(*table))) {
      if (statement.is_vacuum) add_relation_ids(*table, request);
      if (options.analyzes_tables) co_await analyze_table(session, table);
    } else {
      session.send_notice(
          NoticeSeverity::kWarning,
          SqlError(SqlState::kWarning, R"(skipping "{}" --- only its owner can {} it)", table->name,
                   statement.is_vacuum ? "vacuum" : "analyze"));
    }
  }
  if (request.relation_ids().empty()) co_return;
  // The snapshot of the catalog reads would hold back garbage collection.
  if (session.transaction.has_started()) co_await session.transaction.commit_transaction();
  co_await call_workers(session, request);
}

}  // namespace tessera
