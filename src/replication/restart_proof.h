#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "common/ids.h"
#include "metadata/quorum/member_restart_record.h"

namespace tessera {

// What a worker's process has acknowledged, in memory that outlives the process but not a reboot.
// It starts as zeros. A virtual machine's snapshot can return it to an earlier state together with
// the disk, so the controller also compares it with the frame counts of the witnesses.
struct RestartRecord {
  // The process has started with the complete log of a clean stop, and has yet to recover the
  // replica. Its stop record therefore still tells whether it is current.
  static constexpr uint64_t kStopRecordSequence = UINT64_MAX;

  // The LogPosition of the last synced frame, stored before that frame is acknowledged.
  std::atomic<uint64_t> first_segment_id;
  std::atomic<uint64_t> frame_count;
  // By ShardId: the replica is current from the log record with this sequence on. 0 if it is not.
  std::array<std::atomic<uint64_t>, kMaxShardCount> record_sequences;
  MemberRestartRecord quorum_member;
};

// Keeps the RestartRecord of the previous process, and replaces it by that of this one. The former
// proves something only if the controller has set NodeInfo::has_restart_proof. Thread-safe.
class RestartProof {
 public:
  explicit RestartProof(RestartRecord& record)
      : record_(record),
        previous_first_segment_id_(record.first_segment_id),
        previous_frame_count_(record.frame_count),
        previous_sequences_(record.record_sequences.begin(), record.record_sequences.end()) {}

  // Makes the record that of this process, which has been registered and has written no frame.
  // Until then, a failed start leaves the record to the next one. Later calls have no effect.
  void adopt_record(uint64_t first_segment_id, uint64_t frame_count, bool has_restart_proof,
                    bool has_verified_log) {
    std::call_once(adoption_flag_, [&] {
      if (!has_restart_proof) {
        for (auto& sequence : record_.record_sequences)
          sequence = has_verified_log ? RestartRecord::kStopRecordSequence : 0;
      }
      record_synced_frame(first_segment_id, frame_count);
    });
  }

  [[nodiscard]] uint64_t get_previous_first_segment_id() const {
    return previous_first_segment_id_;
  }
  [[nodiscard]] uint64_t get_previous_frame_count() const { return previous_frame_count_; }
  [[nodiscard]] bool is_stop_record_valid(ShardId shard_id) const {
    return previous_sequences_[shard_id] == RestartRecord::kStopRecordSequence;
  }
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
  const std::vector<uint64_t> previous_sequences_;
  std::once_flag adoption_flag_;
};

}  // namespace tessera
