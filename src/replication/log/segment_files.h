#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "common/ids.h"
#include "replication/log/log_format.h"
#include "replication/replica.h"
#include "runtime/file_system.h"

namespace tessera {

struct RecoveredLog {
  // Indexed by ShardId: the shard's encoded records, oldest first.
  std::vector<std::string> shard_records;
  // Indexed by ShardId: the sequence of the last record that was logged, even if its segment is
  // gone. The shard's checkpoint and `shard_records` together must reach it.
  std::vector<uint64_t> last_sequences;
  Timestamp timestamp_ceiling = 0;
  size_t file_byte_count = 0;
  // Of the last frame, or 0.
  uint64_t frame_id = 0;
  // Includes the frames of released segments.
  uint64_t frame_count = 0;
  // The salts of the segments. The last one is that of the new segment.
  std::vector<uint64_t> segment_ids;
};

// Removes the marker of the newest segment. Call it after the removal of the whole log.
void remove_segment_marker(FileSystem& file_system);

// The files of the shared log. Frames overwrite prewritten or recycled files, so that a sync does
// not have to write file metadata. Segment sizes start small and double up to
// ReplicationOptions::segment_size. Every method blocks and throws std::runtime_error on failure.
// Different methods can run concurrently, but each on one thread at a time.
//
// No segment can disappear unnoticed. The numbers have no gaps, each segment starts with the record
// sequences of its predecessors, and a marker file beside the log directory names the newest one.
class SegmentFiles {
 public:
  // Reads the existing segments into `recovered` and starts a new one.
  SegmentFiles(FileSystem& file_system, const ReplicationOptions& options, uint64_t random_seed,
               RecoveredLog& recovered);

  struct WriteResult {
    uint64_t segment_number = 0;
    size_t byte_count = 0;
    // No other frame has it, even in a log that continues an older image of this one.
    uint64_t frame_id = 0;
  };
  // Writes and syncs one frame. A full segment grows until a spare file is available.
  WriteResult write_frame(std::span<const std::string> body_parts, Timestamp timestamp_ceiling);

  [[nodiscard]] bool has_spare_file();
  void create_spare_file();
  // Recycles or removes the segments below `segment_number`.
  void release_segments(uint64_t segment_number);

 private:
  struct Segment {
    uint64_t number = 0;
    uint64_t salt = 0;
    [[nodiscard]] std::string get_path() const;
    [[nodiscard]] uint64_t compute_frame_id(uint64_t frame_sequence) const;
  };

  void recover_segments(RecoveredLog& recovered);
  void recover_segment(const Segment& segment, RecoveredLog& recovered);
  void verify_segment_range();
  void record_sequence(ShardId shard_id, uint64_t sequence);
  void start_segment_if_spare_exists();
  std::string allocate_spare_path();

  FileSystem& file_system_;
  const ReplicationOptions options_;
  const uint64_t random_seed_;

  // Used by write_frame only.
  Segment current_segment_;
  std::unique_ptr<File> current_file_;
  uint64_t current_capacity_ = 0;
  uint64_t write_offset_ = 0;
  uint64_t last_frame_sequence_ = 0;
  FrameBuffer frame_buffer_;
  // See RecoveredLog::last_sequences. It ends at the last shard that has a record.
  std::vector<uint64_t> last_sequences_;
  // Empty if the file does not exist.
  std::string marker_name_;

  // Used by create_spare_file only.
  size_t next_spare_size_;

  std::mutex mutex_;
  // Oldest first, including the current segment.
  std::deque<Segment> segments_;
  std::vector<std::string> spare_paths_;
  uint64_t spare_path_count_ = 0;
};

}  // namespace tessera
