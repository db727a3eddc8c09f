#include "coordinator/commands/roles/revocation_blockers.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "coordinator/introspection/monitoring/worker_query.h"
#include "coordinator/introspection/session_activity.pb.h"
#include "coordinator/schema/access_control/role_changes.h"
#include "coordinator/state/session_context.h"
#include "runtime/wait_queue.h"
#include "transaction/lock_revocation.h"
#include "transaction/monitoring.pb.h"

namespace tessera {
namespace {

// A transaction is aborted once two consecutive checks have found it.
constexpr Duration kCheckInterval = 1s;

// Includes the locks of SessionAccess on single roles.
bool is_catalog_lock(RelationId id, const RoleDirectory& roles) {
  const auto oid = static_cast<uint32_t>(id);
  return std::ranges::count(kCatalogRelationIds, id) > 0 ||
         (id == make_revocation_relation_id(oid) &&
          (oid >= kFirstRoleChangeLockId || roles.find_role(oid) != nullptr));
}

// Returns the transactions for whose catalog locks those of `session` wait, also indirectly.
Task<std::set<TransactionId>> fetch_catalog_blockers(SessionContext& session,
                                                     const RoleDirectory& roles) {
  const auto workers = co_await query_workers<proto::LockListResponse>(
      session.loop, proto::LockListRequest(), kCheckInterval);
  std::vector<TransactionId> waiter_ids =
      session.transaction.get_distributed_transaction().list_transaction_ids();
  std::set<TransactionId> blocker_ids;
  for (size_t index = 0; index < waiter_ids.size(); ++index) {
    for (const auto& lock : workers.response.locks()) {
      if (lock.transaction_id() != waiter_ids[index] || !is_catalog_lock(lock.relation_id(), roles))
        continue;
      for (const TransactionId id : lock.blocking_transaction_ids()) {
        if (blocker_ids.insert(id).second) waiter_ids.push_back(id);
      }
    }
  }
  co_return blocker_ids;
}

bool is_permanent_object(const RelationDescriptor& entry) {
  return entry.persistence != RelationPersistence::kTemporary &&
         !is_temporary_schema(entry.kind == RelationKind::kSchema ? entry.name : entry.schema);
}

// Returns the roles that can change other roles, or the privileges of a permanent object.
Task<std::set<uint32_t>> list_administrators(SessionContext& session, const RoleDirectory& roles,
                                             uint32_t database_oid) {
  std::set<uint32_t> oids;
  for (const proto::Role& role : roles.get_list().roles()) {
    if (role.is_superuser() || role.can_create_roles() || role.can_create_databases() ||
        std::ranges::any_of(role.memberships(), &proto::Role::Membership::has_admin_option))
      oids.insert(role.oid());
  }
  for (const uint32_t listed_oid : {0U, database_oid}) {
    const std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries(listed_oid);
    for (const DescriptorPtr& entry : entries) {
      if (!is_permanent_object(*entry)) continue;
      oids.insert(get_owner_oid(*entry));
      for (const AclItem& item : list_acl_items(*entry)) {
        if (item.grant_options != 0) oids.insert(item.grantee_oid);
      }
    }
  }
  co_return oids;
}

// `changed_owner_oids` is the result of list_changed_owners in the session of `role_oid`.
Task<bool> is_administrator(SessionContext& session, const RoleDirectory& roles, uint32_t role_oid,
                            uint32_t database_oid, std::set<uint32_t> changed_owner_oids) {
  std::set<uint32_t> oids = co_await list_administrators(session, roles, database_oid);
  oids.merge(changed_owner_oids);
  co_return oids.contains(kPublicRoleOid) ||
      std::ranges::any_of(roles.list_memberships(role_oid, /*requires_inherit=*/false),
                          [&](uint32_t oid) { return oids.contains(oid); });
}

Task<> abort_blockers(SessionContext& session, const RoleDirectory& roles, const RoleRights& rights,
                      const std::set<TransactionId>& blocker_ids) {
  if (!rights.has_rights_of(kSignalBackendRoleOid) &&
      !co_await is_administrator(session, roles, rights.get_role_oid(),
                                 session.catalog.get_database_oid(), list_changed_owners(session)))
    co_return;
  DistributedTransaction& transaction = session.transaction.get_distributed_transaction();
  const proto::SessionActivityResponse activity = co_await fetch_locking_sessions(session.loop);
  for (const auto& other : activity.sessions()) {
    for (const TransactionId id : other.transaction_ids()) {
      if (other.process_id() == 0 || !blocker_ids.contains(id)) continue;
      const std::set<uint32_t> owner_oids(other.changed_owner_oids().begin(),
                                          other.changed_owner_oids().end());
      if (co_await is_administrator(session, roles, other.role_oid(), other.database_oid(),
                                    owner_oids))
        break;
      if (co_await transaction.resolve_transaction(id, /*force_abort=*/true) !=
          TransactionStatus::kAborted)
        continue;
      session.send_notice(
          NoticeSeverity::kWarning,
          {SqlState::kWarning,
           R"(aborted the transaction of session {} of role "{}", which held a catalog lock)",
           other.process_id(), other.role_name()});
    }
  }
}

Task<> run_command(Task<> command, bool& has_ended, WaitQueue& command_ended) {
  const absl::Cleanup report_end = [&] {
    has_ended = true;
    command_ended.notify_all();
  };
  co_await command;
}

Task<> watch_blockers(SessionContext& session, const RoleDirectory& roles, const RoleRights& rights,
                      const bool& has_ended, WaitQueue& command_ended) {
  std::set<TransactionId> previous_ids;
  while (!has_ended && !co_await command_ended.wait_for_notification(
                           session.loop.event_loop, session.get_time() + kCheckInterval)) {
    std::set<TransactionId> blocker_ids = co_await fetch_catalog_blockers(session, roles);
    std::erase_if(previous_ids, [&](TransactionId id) { return !blocker_ids.contains(id); });
    try {
      if (!previous_ids.empty()) co_await abort_blockers(session, roles, rights, previous_ids);
    } catch (const SqlError& error) {
      // The next check repeats a read of the catalog that a failover has interrupted.
      if (error.sqlstate != SqlState::kSerializationFailure) throw;
    }
    previous_ids = std::move(blocker_ids);
  }
}

}  // namespace

std::set<uint32_t> list_changed_owners(const SessionContext& session) {
  std::set<uint32_t> oids;
  for (const auto& [key, entry] : session.catalog.get_changes()) {
    if (entry && is_permanent_object(*entry)) oids.insert(get_owner_oid(*entry));
  }
  return oids;
}

Task<> run_revocation(SessionContext& session, Task<> command) {
  const auto roles = co_await session.access.load_roles();
  const RoleRights rights = co_await session.access.load_rights();
  bool has_ended = false;
  WaitQueue command_ended;
  TaskGroup tasks(session.loop.event_loop);
  tasks.start_task(run_command(std::move(command), has_ended, command_ended));
  tasks.start_task(watch_blockers(session, *roles, rights, has_ended, command_ended));
  co_await tasks.wait_for_tasks();
}

}  // namespace tessera
