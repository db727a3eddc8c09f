#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace tessera::backup {

// Also true for one that lacks its manifest.
bool is_text_backup(const std::filesystem::path& path);

// A file of a backup, which is one Zstandard frame.
struct BackupFile {
  std::string name;
  // Of the uncompressed contents.
  uint64_t size = 0;
  // XXH3 of the stored bytes.
  uint64_t checksum = 0;
  // Files of the base backup, whose concatenated contents are the frame's dictionary.
  std::vector<BackupFile> base_files{};
};

struct TableBackup {
  // The qualified name and the column list, as COPY takes them.
  std::string copy_target;
  // The files of each range of shards. Each has whole rows in COPY's text format.
  std::vector<std::vector<BackupFile>> parts{};

  [[nodiscard]] std::vector<BackupFile> list_files() const;
};

struct DatabaseBackup {
  std::string name;
  // Scripts for the schema, and for what must follow the rows. See script_parser.h.
  BackupFile definitions;
  BackupFile completion;
  std::vector<TableBackup> tables;
};

struct Manifest {
  // A script.
  BackupFile roles;
  std::vector<DatabaseBackup> databases;
  // For an incremental backup: the path of its base, relative to its own directory.
  std::string base_directory;
  // An id that the source assigned during the backup. It is 0 in backups of release 0.2.
  uint64_t transaction_id = 0;
  // The scripts are from release 0.2, and need upgrade_statement.
  bool has_old_scripts = false;
  // The scripts are from release 0.4 or earlier, which dumped bodies and calls as users wrote them.
  bool has_users_text = false;
  // The value of tessera.legacy_dump that the scripts need.
  std::string dump_release{};

  [[nodiscard]] std::vector<BackupFile> list_files() const;
};

// The files of one backup. Thread-safe. Methods throw std::runtime_error that names the file.
class BackupDirectory {
 public:
  // `base_path` is the directory of BackupFile::base_files.
  explicit BackupDirectory(std::filesystem::path path, std::filesystem::path base_path = {})
      : path_(std::move(path)), base_path_(std::move(base_path)) {}

  // Verifies the checksum.
  [[nodiscard]] std::string read_contents(const BackupFile& file) const;
  [[nodiscard]] Manifest read_manifest() const;

 private:
  [[nodiscard]] std::string read_dictionary(std::span<const BackupFile> base_files) const;

  std::filesystem::path path_;
  std::filesystem::path base_path_;
};

}  // namespace tessera::backup
