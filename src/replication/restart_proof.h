#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "common/ids.h"

namespace tessera {

// What a worker's process has acknowledged, in memory that outlives the process but not a reboot.
// Unlike a disk, that memory cannot return to an earlier state. It starts as zeros.
struct RestartRecord {
  // The LogPosition of the last synced frame, stored before that frame is acknowledged.
  std::atomic<uint64_t> first_segment_id;
  std::atomic<uint64_t> frame_count;
  // By ShardId: the replica is current from the log record with this sequence on. 0 if it is not.
  std::array<std::atomic<uint64_t>, kMaxShardCount> record_sequences;
};

// Keeps the RestartRecord of the previous process, and replaces it by that of this one. The former
// proves something only if the controller has set NodeInfo::has_restart_proof. Thread-safe.
class RestartProof {
 public:
  explicit RestartProof(RestartRecord& record)
      : record_(record),
        previous_first_segment_id_(record.first_segment_id.exchange(0)),
        previous_frame_count_(record.frame_count) {
    for (auto& sequence : record.record_sequences)
      previous_sequences_.push_back(sequence.exchange(0));
  }

  [[nodiscard]] uint64_t get_previous_first_segment_id() const {
    return previous_first_segment_id_;
  }
  [[nodiscard]] uint64_t get_previous_frame_count() const { return previous_frame_count_; }
  // The log alone is no proof: the records of released segments exist only in the store, which can
  // be older than the log.
  [[nodiscard]] bool was_replica_current(ShardId shard_id, uint64_t recovered_sequence) const {
    const uint64_t sequence = previous_sequences_[shard_id];
    return sequence != 0 && recovered_sequence >= sequence;
  }

  void record_synced_frame(uint64_t first_segment_id, uint64_t frame_count) {
    record_.frame_count = frame_count;
    record_.first_segment_id = first_segment_id;
  }
  void set_record_sequence(ShardId shard_id, uint64_t sequence) {
    record_.record_sequences[shard_id] = sequence;
  }

 private:
  RestartRecord& record_;
  const uint64_t previous_first_segment_id_;
  const uint64_t previous_frame_count_;
  std::vector<uint64_t> previous_sequences_;
};

}  // namespace tessera
