#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace tessera::backup {

// A file of a backup, which is one Zstandard frame.
struct BackupFile {
  std::string name;
  // Of the uncompressed contents.
  uint64_t size = 0;
  // XXH3 of the stored bytes.
  uint64_t checksum = 0;
};

struct TableBackup {
  // The qualified name and the column list, as COPY takes them.
  std::string copy_target;
  uint64_t row_count = 0;
  // Each has whole rows in COPY's text format.
  std::vector<BackupFile> files;
};

struct DatabaseBackup {
  std::string name;
  // psql scripts to run before and after the rows are loaded. The first creates the database.
  BackupFile definitions;
  BackupFile completion;
  std::vector<TableBackup> tables;
};

struct Manifest {
  // A psql script.
  BackupFile roles;
  std::vector<DatabaseBackup> databases;

  [[nodiscard]] std::vector<BackupFile> list_files() const;
};

// The files of one backup. Thread-safe. Methods throw std::runtime_error that names the file.
class BackupDirectory {
 public:
  explicit BackupDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // The file is durable on return.
  BackupFile add_file(std::string_view contents);
  // Verifies the checksum.
  [[nodiscard]] std::string read_contents(const BackupFile& file) const;
  // Call it last: a backup without a manifest is incomplete.
  void write_manifest(const Manifest& manifest) const;
  [[nodiscard]] Manifest read_manifest() const;

 private:
  std::filesystem::path path_;
  std::atomic<uint64_t> file_count_ = 0;
};

}  // namespace tessera::backup
