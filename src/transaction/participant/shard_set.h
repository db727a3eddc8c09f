#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "transaction/participant/primary_table.h"

namespace tessera {

// The shard replicas of one worker event loop, as replication creates, promotes and removes them.
class ShardSet {
 public:
  using Primaries = PrimaryTable::Primaries;

  ShardSet(EventLoop& loop, MvccStore& store, HybridClock& clock, QuorumClient& quorum)
      : environment_{.loop = loop, .store = store, .clock = clock, .quorum = quorum} {}

  // The result must be destroyed before this object.
  std::unique_ptr<ShardStateMachine> create_state_machine(ShardId shard_id, Replica& replica);

  ShardEnvironment& get_environment() { return environment_; }
  [[nodiscard]] const Primaries& get_primaries() const { return primaries_; }
  // Returns null unless this loop is the shard's primary.
  [[nodiscard]] std::shared_ptr<ShardParticipant> find_primary(ShardId shard_id) const;
  // Whether this loop has logged the open transaction `id` for the next primary of `shard_id`. Its
  // coordinator then repeats refused requests until it has adopted the transaction there.
  [[nodiscard]] bool is_migrating(ShardId shard_id, TransactionId id) const;
  // Returns 0 if this loop has no replica of the shard.
  [[nodiscard]] LogIndex get_applied_index(ShardId shard_id) const;
  // See Replica::get_predecessor_epoch. This loop has a replica of the shard.
  [[nodiscard]] Epoch get_predecessor_epoch(ShardId shard_id) const {
    return replicas_.at(shard_id)->get_predecessor_epoch();
  }
  // Returns a current table. It keeps its primaries alive, and so their rows after a move.
  std::shared_ptr<PrimaryTable> get_primary_table();
  // Notified when prepared transactions have lost their coordinator's connection.
  WaitQueue& get_recovery_queue() { return recovery_queue_; }
  // The highest id block of any transaction that a replica has applied.
  [[nodiscard]] uint64_t get_max_id_block() const { return max_id_block_; }

 private:
  class StateMachine;

  // The transactions that a primary had logged when it stopped.
  struct Migration {
    absl::flat_hash_set<TransactionId> transaction_ids;
    TimePoint deadline;
  };

  // A null `primary` removes the shard.
  void set_primary(ShardId shard_id, std::shared_ptr<ShardParticipant> primary);

  ShardEnvironment environment_;
  Primaries primaries_;
  // The same, indexed by ShardId.
  std::vector<std::shared_ptr<ShardParticipant>> primaries_by_shard_;
  absl::flat_hash_map<ShardId, const Replica*> replicas_;
  absl::flat_hash_map<ShardId, Migration> migrations_;
  std::shared_ptr<PrimaryTable> primary_table_;
  WaitQueue recovery_queue_;
  uint64_t max_id_block_ = 0;
};

}  // namespace tessera
