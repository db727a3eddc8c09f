#include "coordinator/routines/status_lookup.h"

#include "coordinator/state/membership_lease.h"

namespace tessera {
namespace {

struct Lookup {
  std::optional<TransactionStatus> status;
  std::exception_ptr error;
  WaitQueue completion;
};

Task<> run_lookup(LoopContext& loop, TransactionId id, bool force_abort,
                  std::shared_ptr<Lookup> lookup) {
  // The session's own transaction can be destroyed before a worker responds.
  const auto transaction = loop.transaction_driver->create_transaction();
  try {
    lookup->status = co_await transaction->resolve_transaction(id, force_abort);
  } catch (const SqlError&) {
    lookup->error = std::current_exception();
  }
  lookup->completion.notify_all();
}

Task<TransactionStatus> wait_for_status(SessionContext& session, TransactionId id,
                                        bool force_abort) {
  // Without the lease, the map can name abandoned replicas of the home shard.
  co_await acquire_membership_lease(session);
  const auto lookup = std::make_shared<Lookup>();
  session.loop.event_loop.spawn_task(run_lookup(session.loop, id, force_abort, lookup));
  while (!lookup->status) {
    if (lookup->error) std::rethrow_exception(lookup->error);
    co_await session.transaction.wait_on_queue(lookup->completion);
  }
  co_return *lookup->status;
}

}  // namespace

Task<TransactionStatus> look_up_status(SessionContext& session, TransactionId id,
                                       bool force_abort) {
  try {
    co_return co_await wait_for_status(session, id, force_abort);
  } catch (const SqlError& error) {
    if (!force_abort || error.sqlstate != SqlState::kQueryCanceled) throw;
    // The retry recipe of release 0.2 reports 57014 as a failure of the transaction `id`.
    throw SqlError(SqlState::kSerializationFailure, "could not resolve transaction {}: {}", id,
                   error.message)
        .with_hint("Its outcome is still unknown. Call tessera_resolve_xact again.");
  }
}

}  // namespace tessera
