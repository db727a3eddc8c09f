#pragma once

#include <set>
#include <span>

#include "coordinator/state/id_block_client.h"
#include "coordinator/state/loop_context.h"

namespace tessera {

// Watches the subscriptions of all databases, and applies those that this coordinator has claimed.
// It claims one whose coordinator is not alive. It lives until the loop stops.
class SubscriptionScheduler {
 public:
  SubscriptionScheduler(LoopContext& loop, const IdBlockClient& id_blocks)
      : loop_(loop), id_blocks_(id_blocks) {}

  // Keeps those of `entries` that are subscriptions.
  void set_subscriptions(std::span<const DescriptorPtr> entries);

 private:
  Task<> watch_subscription(DescriptorPtr subscription);

  LoopContext& loop_;
  const IdBlockClient& id_blocks_;
  std::set<uint32_t> listed_oids_;
  std::set<uint32_t> watched_oids_;
};

}  // namespace tessera
