#include "transaction/participant/bulk/change_requests.h"

namespace tessera {

void start_change_tracking(RequestContext& context) {
  const TransactionId id = context.request.transaction_id();
  auto& trackers = context.get_targets().front().primary->get_change_trackers();
  trackers.erase(id);
  trackers.try_emplace(id, context.environment.store.get_transaction_memory(), id,
                       context.request.relation_id());
}

// The clock has passed the snapshot, so a writer that is not undecided yet commits after it.
Task<std::string> take_changed_keys(RequestContext& context) {
  const RequestTarget& target = context.get_targets().front();
  const RelationId table_id = context.request.relation_id();
  co_await context.wait_until_ended(
      target, target.primary->get_locks().find_undecided_in_relations({&table_id, 1}));
  auto& trackers = target.primary->get_change_trackers();
  const auto tracker = trackers.find(context.request.transaction_id());
  if (tracker == trackers.end()) {
    throw SqlError(SqlState::kProtocolViolation, "changes of relation {} are not tracked",
                   table_id);
  }
  co_return tracker->second.take_keys(get_shard_input(context.request, 0), context.get_snapshot());
}

}  // namespace tessera
