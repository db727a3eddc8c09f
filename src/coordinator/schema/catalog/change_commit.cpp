#include "coordinator/schema/catalog/change_commit.h"

#include "coordinator/coordinator_loops.h"
#include "coordinator/schema/catalog/change_log.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/state/session_context.h"
#include "pgwire/null_client.h"

namespace tessera {
namespace {

// The loops that have yet to acknowledge a change. Their calls can outlive the commit.
struct Broadcast {
  size_t unacknowledged_count = 0;
  WaitQueue completed;
};

// Saves each loop the read of the change log, so that it does not depend on shard 0.
void broadcast_change(LoopContext& loop, const proto::CatalogChange& change,
                      const std::shared_ptr<Broadcast>& broadcast) {
  for (const CoordinatorLoop& recipient :
       list_coordinator_loops(loop.rpc_node, loop.cluster_view)) {
    ++broadcast->unacknowledged_count;
    recipient.peer->start_call<proto::CatalogChangeResponse>(
        change, kMaxDescriptionAge, [broadcast, recipient](const auto& result) {
          if (result.status != RpcStatus::kOk &&
              !has_exited(recipient, result.status, *result.error))
            return;
          if (--broadcast->unacknowledged_count == 0) broadcast->completed.notify_all();
        });
  }
}

Task<> publish_change(LoopContext& loop, proto::CatalogChange& change,
                      std::shared_ptr<Broadcast> broadcast) {
  NullClient client;
  SessionContext session(loop, {}, client);
  RealTimeOrder& order = session.transaction.get_distributed_transaction().get_order();
  QuorumClient& quorum = loop.cluster_view.get_quorum();
  // A generation that starts meanwhile can have a catalog timestamp above the change's position.
  for (std::optional<uint64_t> number; number != quorum.get_generation_number();) {
    number = quorum.get_generation_number();
    const QuorumValues bound = co_await order.wait_for_bound(order.request_round());
    co_await append_to_change_log(loop.catalog_plans, session.transaction, change,
                                  bound.catalog_timestamp);
    broadcast_change(loop, change, broadcast);
    if (!co_await quorum.wait_until_stable({.catalog_timestamp = change.end_position()},
                                           loop.event_loop.get_time() + kQuorumTimeout))
      throw make_quorum_error();
  }
}

void broadcast_end(LoopContext& loop, TransactionId id) {
  proto::CatalogChangeEnd end;
  end.set_transaction_id(id);
  for (const CoordinatorLoop& recipient : list_coordinator_loops(loop.rpc_node, loop.cluster_view))
    recipient.peer->send_message(end);
  loop.change_tracker.end_change(id);
  start_pending_change_deletion(loop, id);
}

}  // namespace

Task<> commit_catalog_change(LoopContext& loop, DistributedTransaction& transaction,
                             ChangedKeys changed_keys) {
  EventLoop& event_loop = loop.event_loop;
  proto::CatalogChange change;
  *change.mutable_keys() = encode_invalidation(changed_keys.keys);
  change.mutable_keys()->set_has_all_keys(changed_keys.has_all_keys);
  const auto broadcast = std::make_shared<Broadcast>();
  TimePoint deadline;
  try {
    change.set_transaction_id(co_await transaction.acquire_transaction_id());
    co_await publish_change(loop, change, broadcast);
    deadline = event_loop.get_time() + kMaxDescriptionAge;
    co_await transaction.commit_transaction();
  } catch (const SqlError& error) {
    transaction.abort_transaction();
    if (change.transaction_id() != 0 && error.sqlstate != SqlState::kTransactionResolutionUnknown)
      broadcast_end(loop, change.transaction_id());
    throw;
  }
  broadcast_end(loop, change.transaction_id());
  if (broadcast->unacknowledged_count > 0)
    co_await broadcast->completed.wait_for_notification(event_loop, deadline);
}

}  // namespace tessera
