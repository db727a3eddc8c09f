#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "cli/backup/backup_directory.h"
#include "cli/parallel_jobs.h"

namespace tessera::backup {

// Divides the rows of one part of a table into files.
//
// In an incremental backup, a file ends at the same row as a file of the base backup, if that row
// is unchanged, and is compressed against the base files that cover the same rows. A poor match
// only costs space.
class RowFileWriter {
 public:
  // `base_files` are those of the same part in the base backup, if there is one.
  RowFileWriter(BackupDirectory& directory, std::span<const BackupFile> base_files,
                ProgressMeter& progress);
  RowFileWriter(const RowFileWriter&) = delete;
  RowFileWriter& operator=(const RowFileWriter&) = delete;
  // Removes the files unless finish_files has returned them.
  ~RowFileWriter();

  void append_row(std::string_view row);
  std::vector<BackupFile> finish_files();

 private:
  void write_unaligned_file();
  // Compresses the pending rows against the base files from `base_start` up to `base_end`.
  void write_file(size_t base_start, size_t base_end);

  BackupDirectory& directory_;
  const std::span<const BackupFile> base_files_;
  ProgressMeter& progress_;
  // Indexes in `base_files_`, by BackupFile::last_row_hash.
  absl::flat_hash_map<uint64_t, size_t> base_indexes_;
  // The base files before this index have been matched.
  size_t unmatched_base_index_ = 0;
  // The base file that probably has the first pending row.
  size_t estimated_base_index_ = 0;
  std::string pending_rows_;
  size_t pending_row_count_ = 0;
  uint64_t last_row_hash_ = 0;
  std::vector<BackupFile> files_;
};

}  // namespace tessera::backup
