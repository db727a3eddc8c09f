#include "replication/log/segment_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <stdexcept>

#include "common/corruption_error.h"

namespace tessera {
namespace {

static_assert(kFrameAlignment % kDirectIoAlignment == 0);

constexpr char kLogDirectory[] = "log";
constexpr size_t kInitialSegmentSize = size_t{1} << 20;
// Prewriting uses small writes: they keep the page cache's units of writeback small, and the
// periodic syncs bound the data that a concurrent log sync can be queued behind.
constexpr size_t kPrewriteBlockSize = kFrameAlignment;
constexpr size_t kPrewriteSyncInterval = size_t{4} << 20;
constexpr size_t kMaxRetainedBufferSize = size_t{16} << 20;
// The number of the newest segment follows.
constexpr std::string_view kSegmentMarkerPrefix = "newest_segment.";

std::vector<std::string> list_segment_markers(FileSystem& file_system) {
  std::vector<std::string> names = file_system.list_directory(".");
  std::erase_if(names,
                [](const std::string& name) { return !name.starts_with(kSegmentMarkerPrefix); });
  return names;
}

}  // namespace

void remove_segment_marker(FileSystem& file_system) {
  for (const std::string& name : list_segment_markers(file_system)) file_system.remove_file(name);
}

std::string SegmentFiles::Segment::get_path() const {
  return fmt::format("{}/{:020}.{}.segment", kLogDirectory, number, salt);
}

uint64_t SegmentFiles::Segment::compute_frame_id(uint64_t frame_sequence) const {
  return XXH3_64bits_withSeed(&frame_sequence, sizeof(frame_sequence), salt);
}

SegmentFiles::SegmentFiles(FileSystem& file_system, const ReplicationOptions& options,
                           uint64_t random_seed, RecoveredLog& recovered)
    : file_system_(file_system),
      options_(options),
      random_seed_(random_seed),
      next_spare_size_(std::min(kInitialSegmentSize, options.segment_size)) {
  file_system_.create_directory(kLogDirectory);
  file_system_.sync_directory(".");
  recover_segments(recovered);
  verify_segment_range();
  recovered.last_sequences = last_sequences_;
  recovered.last_sequences.resize(kMaxShardCount);
  // A new segment keeps new frames apart from the remains of a torn one.
  create_spare_file();
  start_segment_if_spare_exists();
  recovered.frame_count = last_frame_sequence_;
  for (const Segment& segment : segments_) recovered.segment_ids.push_back(segment.salt);
}

void SegmentFiles::recover_segments(RecoveredLog& recovered) {
  recovered.shard_records.resize(kMaxShardCount);
  for (const std::string& name : file_system_.list_directory(kLogDirectory)) {
    const std::string path = fmt::format("{}/{}", kLogDirectory, name);
    if (name.ends_with(".spare")) file_system_.remove_file(path);
    if (!name.ends_with(".segment")) continue;
    try {
      const std::vector<std::string> parts = absl::StrSplit(name, '.');
      if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &current_segment_.number) ||
          !absl::SimpleAtoi(parts[1], &current_segment_.salt) ||
          current_segment_.get_path() != path) {
        throw std::runtime_error("the file name is not of the form NUMBER.SALT.segment");
      }
      recover_segment(current_segment_, recovered);
      segments_.push_back(current_segment_);
    } catch (const CorruptionError& error) {
      throw CorruptionError(fmt::format("log segment {} is corrupt: {}", path, error.what()));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("cannot read log segment {}: {}", path, error.what()));
    }
  }
}

void SegmentFiles::recover_segment(const Segment& segment, RecoveredLog& recovered) {
  const std::unique_ptr<File> file = file_system_.open_file(segment.get_path());
  std::string contents(file->get_size(), '\0');
  contents.resize(file->read_at(0, contents));
  recovered.file_byte_count += contents.size();

  const std::vector<LogFrame> frames = parse_segment(segment.salt, contents);
  for (const LogFrame& frame : frames) {
    if (last_frame_sequence_ != 0 && frame.sequence != last_frame_sequence_ + 1) {
      throw CorruptionError(fmt::format("found frame {}; expected frame {}", frame.sequence,
                                        last_frame_sequence_ + 1));
    }
    last_frame_sequence_ = frame.sequence;
    recovered.frame_id = segment.compute_frame_id(frame.sequence);
    recovered.timestamp_ceiling = std::max(recovered.timestamp_ceiling, frame.timestamp_ceiling);
    split_records(frame.body, [&](ShardId shard_id, std::string_view record) {
      if (const uint64_t sequence = parse_record_sequence(record); sequence != 0) {
        recovered.shard_records[shard_id] += record;
        return record_sequence(shard_id, sequence);
      }
      const proto::LogRecord summary = parse_record(record);
      last_sequences_.assign(summary.preceding_sequences().begin(),
                             summary.preceding_sequences().end());
    });
  }
  // The last frame can exist in the page cache only, even marked clean if its sync failed.
  if (!frames.empty()) {
    file->write_at(frames.back().encoded.data() - contents.data(), frames.back().encoded);
  }
  file->sync_data();
}

// Whether the store has the records of the segments before the first is checked for each shard.
void SegmentFiles::verify_segment_range() {
  uint64_t expected_number = segments_.empty() ? 0 : segments_.front().number;
  // A release keeps a segment that has a frame.
  if (last_frame_sequence_ == 0) expected_number = 1;
  const auto throw_missing_segment = [](uint64_t number) {
    throw CorruptionError(fmt::format("log segment {} is missing", number));
  };
  for (const Segment& segment : segments_) {
    if (segment.number != expected_number) throw_missing_segment(expected_number);
    ++expected_number;
  }
  for (const std::string& name : list_segment_markers(file_system_)) {
    uint64_t number = 0;
    if (!absl::SimpleAtoi(name.substr(kSegmentMarkerPrefix.size()), &number)) continue;
    if (number >= expected_number) throw_missing_segment(number);
    if (!marker_name_.empty()) file_system_.remove_file(marker_name_);
    marker_name_ = name;
  }
}

void SegmentFiles::record_sequence(ShardId shard_id, uint64_t sequence) {
  if (shard_id >= last_sequences_.size()) last_sequences_.resize(shard_id + 1);
  last_sequences_[shard_id] = sequence;
}

SegmentFiles::WriteResult SegmentFiles::write_frame(std::span<const std::string> body_parts,
                                                    Timestamp timestamp_ceiling) {
  if (write_offset_ >= current_capacity_) start_segment_if_spare_exists();
  std::vector<std::string> first_body_parts;
  if (write_offset_ == 0 && !last_sequences_.empty()) {
    proto::LogRecord summary;
    summary.mutable_preceding_sequences()->Assign(last_sequences_.begin(), last_sequences_.end());
    append_record(/*shard_id=*/0, summary, first_body_parts.emplace_back());
    first_body_parts.insert(first_body_parts.end(), body_parts.begin(), body_parts.end());
  }
  encode_frame(current_segment_.salt, ++last_frame_sequence_, timestamp_ceiling,
               first_body_parts.empty() ? body_parts : first_body_parts, frame_buffer_);
  for (const std::string& part : body_parts) {
    split_records(part, [this](ShardId shard_id, std::string_view record) {
      record_sequence(shard_id, parse_record_sequence(record));
    });
  }
  current_file_->write_at(write_offset_, frame_buffer_);
  current_file_->sync_data();
  const WriteResult result{current_segment_.number, frame_buffer_.size(),
                           current_segment_.compute_frame_id(last_frame_sequence_)};
  write_offset_ += result.byte_count;
  if (frame_buffer_.capacity() > kMaxRetainedBufferSize) FrameBuffer().swap(frame_buffer_);
  return result;
}

void SegmentFiles::start_segment_if_spare_exists() {
  std::string spare_path;
  {
    const std::lock_guard lock(mutex_);
    if (spare_paths_.empty()) return;
    spare_path = std::move(spare_paths_.back());
    spare_paths_.pop_back();
    const uint64_t number = current_segment_.number + 1;
    current_segment_ = {number, XXH3_64bits_withSeed(&number, sizeof(number), random_seed_)};
    segments_.push_back(current_segment_);
  }
  file_system_.rename_file(spare_path, current_segment_.get_path());
  file_system_.sync_directory(kLogDirectory);
  // The marker is a lower bound, so no commit has to wait for its sync.
  std::string marker_name = fmt::format("{}{}", kSegmentMarkerPrefix, current_segment_.number);
  if (marker_name_.empty()) {
    file_system_.open_file(marker_name);
  } else {
    file_system_.rename_file(marker_name_, marker_name);
  }
  marker_name_ = std::move(marker_name);
  current_file_ = file_system_.open_file(current_segment_.get_path());
  current_file_->enable_direct_io();
  current_capacity_ = std::min<uint64_t>(current_file_->get_size(), options_.segment_size);
  write_offset_ = 0;
}

bool SegmentFiles::has_spare_file() {
  const std::lock_guard lock(mutex_);
  return !spare_paths_.empty();
}

std::string SegmentFiles::allocate_spare_path() {
  const std::lock_guard lock(mutex_);
  return fmt::format("{}/{}.spare", kLogDirectory, ++spare_path_count_);
}

void SegmentFiles::create_spare_file() {
  std::string path = allocate_spare_path();
  const std::unique_ptr<File> file = file_system_.open_file(path);
  const std::string zeros(kPrewriteBlockSize, '\0');
  for (size_t offset = 0; offset < next_spare_size_; offset += zeros.size()) {
    if (offset > 0 && offset % kPrewriteSyncInterval == 0) file->sync_data();
    file->write_at(offset, zeros);
  }
  file->sync_data();
  // The eviction then does not delay the first frame.
  file->enable_direct_io();
  next_spare_size_ = std::min(2 * next_spare_size_, options_.segment_size);
  const std::lock_guard lock(mutex_);
  spare_paths_.push_back(std::move(path));
}

void SegmentFiles::release_segments(uint64_t segment_number) {
  // The time that a checkpoint takes varies, and with it the log between two releases.
  const size_t max_spare_count =
      options_.checkpoint_interval_bytes * 4 / 3 / options_.segment_size + 1;
  while (true) {
    std::unique_lock lock(mutex_);
    if (segments_.front().number >= segment_number) return;
    const std::string path = segments_.front().get_path();
    segments_.pop_front();
    const bool needs_spare = spare_paths_.size() < max_spare_count;
    lock.unlock();

    const uint64_t size = file_system_.open_file(path)->get_size();
    const bool is_recycled =
        needs_spare && size >= options_.segment_size && size <= 2 * options_.segment_size;
    const std::string spare_path = allocate_spare_path();
    if (is_recycled) {
      file_system_.rename_file(path, spare_path);
    } else {
      file_system_.remove_file(path);
    }
    // One sync per segment: a crash must not leave a gap between the remaining segments.
    file_system_.sync_directory(kLogDirectory);
    lock.lock();
    if (is_recycled) spare_paths_.push_back(spare_path);
  }
}

}  // namespace tessera
