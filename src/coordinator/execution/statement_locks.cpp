#include "coordinator/execution/statement_locks.h"

#include "coordinator/execution/execute_statement.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/schema/access_control/query_authorization.h"
#include "coordinator/schema/locks/target_locks.h"
#include "coordinator/session/portal_names.h"
#include "coordinator/state/membership_lease.h"

namespace tessera {
namespace {

bool try_use_cache(SessionContext& session, const CompiledStatement& compiled) {
  return !uses_cached_entries(session, compiled) ||
         session.transaction.get_cache_validation().try_use_cache();
}

}  // namespace

bool uses_cached_entries(const SessionContext& session, const CompiledStatement& compiled) {
  return !compiled.relations.empty() || compiled.has_unchecked_names ||
         (!compiled.relation_uses.empty() &&
          session.settings.get_current_role().oid != kBootstrapRoleOid);
}

bool try_lock_statement(SessionContext& session, const StatementCompiler& compiler,
                        const PreparedStatement& statement, TargetLocks& locks) {
  const CompiledStatement& compiled = *statement.compiled;
  return try_use_cache(session, compiled) && compiler.is_current(statement) &&
         is_statement_authorized(session, compiled) &&
         locks.try_lock_relations(compiled.locked_relations, compiled.relation_uses);
}

Task<> lock_statement(SessionContext& session, StatementCompiler& compiler,
                      PreparedStatement& statement, TargetLocks& locks) {
  if (!try_use_cache(session, *statement.compiled))
    co_await session.transaction.get_cache_validation().validate_cache();
  while (true) {
    const SessionCatalog::Stamp stamp = session.catalog.get_stamp();
    if (!compiler.is_current(statement)) co_await compiler.refresh_statement(statement);
    const std::shared_ptr<const CompiledStatement> compiled = statement.compiled;
    if (co_await locks.lock_relations(compiled->locked_relations, compiled->relation_uses, stamp))
      break;
  }
  if (!is_statement_authorized(session, *statement.compiled))
    co_await authorize_statement(session, statement.compiled);
}

Task<> resolve_portal_names(SessionContext& session, Portal& portal) {
  const std::shared_ptr<const StatementPlan> plan = portal.statement->compiled->plan;
  if (portal.names || !plan || !plan->has_session_calls) co_return;
  portal.names = std::make_shared<PortalNames>();
  co_await portal.names->resolve_names(session, *plan, portal.parameters);
}

Task<> lock_query_tables(SessionContext& session, StatementCompiler& compiler,
                         PreparedStatement& query, bool locks_all) {
  TargetLocks target_locks(session, locks_all);
  // A lock on a shard would give the reserved id to an EXPLAIN.
  if (!locks_all &&
      session.transaction.get_distributed_transaction().get_id_reservation().get_pending_id() !=
          0) {
    while (!co_await target_locks.wait_for_targets(query.compiled->relation_uses))
      co_await compiler.refresh_statement(query);
  }
  co_await lock_statement(session, compiler, query, target_locks);
}

Task<> acquire_portal_snapshot(SessionContext& session, StatementCompiler& compiler,
                               Portal& portal) {
  if (!check_membership_lease(session.loop)) co_await acquire_membership_lease(session);
  co_await lock_query_tables(session, compiler, *portal.statement, /*locks_all=*/true);
  const std::span<const std::string> search_path = session.catalog.get_search_path();
  portal.binding_settings =
      std::make_unique<BindingSettings>(std::vector(search_path.begin(), search_path.end()),
                                        session.transaction.get_format_context());
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  session.transaction.begin_statement(/*is_last_statement=*/false);
  if (session.statement->inherited_snapshot != nullptr)
    co_await acquire_function_snapshot(session, *portal.statement->compiled->plan);
  co_await transaction.acquire_snapshot(SnapshotKind::kStable);
  portal.snapshot = transaction.get_statement_snapshot();
  co_await resolve_portal_names(session, portal);
}

}  // namespace tessera
