#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "transaction/participant/commit/shard_participant.h"

namespace tessera {

// The shard replicas of one worker event loop, as replication creates, promotes and removes them.
class ShardSet {
 public:
  using Primaries = absl::btree_map<ShardId, std::shared_ptr<ShardParticipant>>;

  ShardSet(EventLoop& loop, MvccStore& store, HybridClock& clock)
      : environment_{.loop = loop, .store = store, .clock = clock} {}

  // The result must be destroyed before this object.
  std::unique_ptr<ShardStateMachine> create_state_machine(ShardId shard_id, Replica& replica);

  ShardEnvironment& get_environment() { return environment_; }
  [[nodiscard]] const Primaries& get_primaries() const { return primaries_; }
  // Returns null unless this loop is the shard's primary.
  [[nodiscard]] std::shared_ptr<ShardParticipant> find_primary(ShardId shard_id) const;
  // Notified when prepared transactions have lost their coordinator's connection.
  WaitQueue& get_recovery_queue() { return recovery_queue_; }
  // The highest id block of any transaction that a replica has applied.
  [[nodiscard]] uint64_t get_max_id_block() const { return max_id_block_; }

 private:
  class StateMachine;

  ShardEnvironment environment_;
  Primaries primaries_;
  WaitQueue recovery_queue_;
  uint64_t max_id_block_ = 0;
};

}  // namespace tessera
