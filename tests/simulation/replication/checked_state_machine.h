#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "replication/replica.h"

namespace tessera {

class CheckedStateMachine;

// What all replicas of one shard have done, as seen from outside the cluster.
struct ShardHistory {
  struct Entry {
    LogIndex index = 0;
    Epoch epoch = 0;
    std::string payload;
  };
  // Every entry that any replica has applied.
  std::vector<Entry> entries;
  Epoch started_epoch = 0;
  // The highest timestamp for which has_lease has returned true.
  Timestamp served_timestamp = 0;
  // The state machines of all running processes.
  std::vector<CheckedStateMachine*> machines;
};

// Fails the current test when a replica violates the contract of replica.h. Its state is the number
// of applied entries, and it writes each entry to the store as a row and as a record.
class CheckedStateMachine final : public ShardStateMachine {
 public:
  CheckedStateMachine(ShardHistory& history, NodeId node_id, ShardId shard_id, Replica& replica,
                      EventLoop& loop, MvccStore& store, HybridClock& clock);
  ~CheckedStateMachine() override;

  void apply_entry(LogIndex index, Epoch epoch, std::string_view payload) override;
  std::string save_state() override;
  void restore_state(std::string_view state) override;
  void start_primary(Epoch epoch) override;
  void stop_primary() override;
  void set_draining(bool is_draining) override;
  bool is_drained() override { return pending_entries_.empty(); }

  // These four require is_primary.
  bool admits_writes() { return !is_draining_ && replica_.get_write_delay() == Duration::zero(); }
  void append_entry(std::string payload);
  void defer_entry(std::string payload);
  // Simulates a read at the current clock value, and returns whether the lease covered it.
  bool serve_read();
  // Checks that the store holds exactly the applied entries.
  Task<> verify_store();
  // True if it has no applied entries but the store has rows: a copy or a deletion is unfinished.
  Task<bool> has_partial_data();

  [[nodiscard]] bool is_primary() const { return primary_epoch_ != 0; }
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  [[nodiscard]] Epoch get_primary_epoch() const { return primary_epoch_; }
  [[nodiscard]] NodeId get_node_id() const { return node_id_; }
  [[nodiscard]] size_t get_applied_count() const { return applied_count_; }
  [[nodiscard]] size_t get_copy_count() const { return copy_count_; }
  EventLoop& get_loop() { return loop_; }
  HybridClock& get_clock() { return clock_; }

 private:
  ShardHistory& history_;
  const NodeId node_id_;
  const ShardId shard_id_;
  Replica& replica_;
  EventLoop& loop_;
  MvccStore& store_;
  HybridClock& clock_;
  size_t applied_count_ = 0;
  size_t copy_count_ = 0;
  bool is_cleared_ = false;
  bool is_draining_ = false;
  Epoch primary_epoch_ = 0;
  // The entries appended since start_primary and not applied yet, oldest first. The index of a
  // deferred one is 0.
  std::deque<ShardHistory::Entry> pending_entries_;
};

}  // namespace tessera
