#include "cli/backup/row_file_writer.h"

#include <xxhash.h>

#include <utility>

namespace tessera::backup {
namespace {

// A restore loads each file in one transaction.
constexpr size_t kMaxFileSize = size_t{2} << 20;
constexpr size_t kMaxFileRowCount = 16384;
// A file of an incremental backup can be this many times larger, so that it reaches the end of its
// base file although rows were inserted.
constexpr size_t kIncrementalSizeFactor = 2;
constexpr size_t kMaxBaseFileCount = kIncrementalSizeFactor + 1;

}  // namespace

RowFileWriter::RowFileWriter(BackupDirectory& directory, std::span<const BackupFile> base_files,
                             ProgressMeter& progress)
    : directory_(directory), base_files_(base_files), progress_(progress) {
  for (size_t index = 0; index < base_files.size(); ++index)
    base_indexes_.emplace(base_files[index].last_row_hash, index);
}

RowFileWriter::~RowFileWriter() {
  for (const BackupFile& file : files_) directory_.remove_file(file);
}

void RowFileWriter::append_row(std::string_view row) {
  pending_rows_ += row;
  ++pending_row_count_;
  last_row_hash_ = XXH3_64bits(row.data(), row.size());
  const auto match = base_indexes_.find(last_row_hash_);
  if (match != base_indexes_.end() && match->second >= unmatched_base_index_) {
    const size_t base_end = match->second + 1;
    write_file(base_end - std::min(base_end - unmatched_base_index_, kMaxBaseFileCount), base_end);
    unmatched_base_index_ = estimated_base_index_ = base_end;
    return;
  }
  const size_t factor = base_files_.empty() ? 1 : kIncrementalSizeFactor;
  if (pending_row_count_ >= factor * kMaxFileRowCount ||
      pending_rows_.size() >= factor * kMaxFileSize) {
    write_unaligned_file();
  }
}

std::vector<BackupFile> RowFileWriter::finish_files() {
  if (!pending_rows_.empty()) write_unaligned_file();
  return std::exchange(files_, {});
}

void RowFileWriter::write_unaligned_file() {
  const size_t base_start = std::min(estimated_base_index_, base_files_.size());
  write_file(base_start, std::min(base_start + kMaxBaseFileCount, base_files_.size()));
  estimated_base_index_ += kIncrementalSizeFactor;
}

void RowFileWriter::write_file(size_t base_start, size_t base_end) {
  files_.push_back(
      directory_.add_file(pending_rows_, base_files_.subspan(base_start, base_end - base_start)));
  files_.back().last_row_hash = last_row_hash_;
  progress_.add_bytes(pending_rows_.size());
  pending_rows_.clear();
  pending_row_count_ = 0;
}

}  // namespace tessera::backup
