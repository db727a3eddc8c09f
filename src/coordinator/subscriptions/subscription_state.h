#pragma once

#include "coordinator/state/session_context.h"
#include "coordinator/subscriptions/subscription_state.pb.h"

// All functions take the OID of a subscription. A restored one has no stored state, which equals
// that of a disabled one without tables.
namespace tessera {

// Returns the committed state.
Task<proto::SubscriptionState> fetch_subscription_state(LoopContext& loop, uint32_t oid);
// The others run in the session's transaction.
Task<proto::SubscriptionState> lock_subscription_state(SessionContext& session, uint32_t oid);
// Follows lock_subscription_state.
Task<> write_subscription_state(SessionContext& session, uint32_t oid,
                                const proto::SubscriptionState& state);
// Stores the default state, unless there is one.
Task<> create_subscription_state(SessionContext& session, uint32_t oid);
Task<> delete_subscription_state(SessionContext& session, uint32_t oid);

bool is_coordinator_alive(const ClusterView& view, NodeId id);

}  // namespace tessera
