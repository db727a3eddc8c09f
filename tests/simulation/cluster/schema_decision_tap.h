#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "replication/replication.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {

// Calls `action` when the decision of the next schema change is on its way to the followers.
inline void intercept_schema_decision(ScenarioCluster& cluster, std::function<void()> action) {
  struct State {
    std::function<void()> action;
    std::optional<std::array<char, sizeof(TransactionId)>> id_bytes{};
    // By follower, the messages with entries of the transaction since its CommitRequest.
    std::map<const SimulatedProcess*, int> message_counts{};
  };
  const auto state = std::make_shared<State>(State{std::move(action)});
  cluster.tap.add_listener([&cluster, state](const TappedFrame& frame) {
    if (!state->id_bytes) {
      const auto request = frame.parse_request<proto::CommitRequest>();
      if (request && !request->changed_objects().empty())
        state->id_bytes = std::bit_cast<std::array<char, 8>>(request->transaction_id());
      return;
    }
    // The home shard's first entry prepares the transaction, and its second one is the decision.
    if (state->action && frame.is_request<proto::ReplicationRequest>() &&
        !std::ranges::search(frame.frame.payload, *state->id_bytes).empty() &&
        ++state->message_counts[&frame.target] == 2)
      cluster.simulator.schedule_event(0s, std::exchange(state->action, nullptr));
  });
}

}  // namespace tessera
