#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "runtime/file_system.h"

namespace tessera {

// An in-memory FileSystem that distinguishes synced from unsynced state.
class SimulatedDisk : public FileSystem {
 public:
  // A copy of all directories and files. The default value is an empty disk.
  struct Image {
    std::vector<std::string> directories;
    std::map<std::string, std::string> files;
  };

  explicit SimulatedDisk(uint64_t seed);
  ~SimulatedDisk() override;

  std::unique_ptr<File> open_file(const std::string& path) override;
  void create_directory(const std::string& path) override;
  std::vector<std::string> list_directory(const std::string& path) override;
  void rename_file(const std::string& source_path, const std::string& target_path) override;
  void remove_file(const std::string& path) override;
  void sync_directory(const std::string& path) override;
  uint64_t get_free_byte_count() override { return free_byte_count_; }

  // Only changes the result of get_free_byte_count.
  void set_free_byte_count(uint64_t byte_count) { free_byte_count_ = byte_count; }
  // Keeps a random subset of the unsynced sectors and directory operations.
  void simulate_power_loss();
  // The image includes unsynced data.
  [[nodiscard]] Image save_image() const;
  // Replaces the whole content, as synced data.
  void restore_image(const Image& image);

  // A failing write_at throws ENOSPC after writing a random prefix.
  void set_write_failure_probability(double probability) {
    write_failure_probability_ = probability;
  }
  // A failing sync throws EIO. As on Linux, the file's unsynced sectors stay readable, but no later
  // sync makes them durable.
  void set_sync_failure_probability(double probability) { sync_failure_probability_ = probability; }
  // Only the next sync_data call fails, in the same way.
  void fail_next_sync() { fails_next_sync_ = true; }
  // While frozen, writes, syncs, renames and removals return without any effect.
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  // Returns the number of sync_data calls.
  [[nodiscard]] uint64_t get_sync_count() const { return sync_count_; }

 private:
  struct Inode;
  class SimulatedFile;
  // Maps a normalized path to its inode. A directory has a null inode.
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;
  // Atomically removes and adds an entry. Either path can be empty.
  struct DirectoryOperation {
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<Inode> inode;
  };

  static void apply_operation(const DirectoryOperation& operation, Entries& entries);
  void record_operation(DirectoryOperation operation);
  void require_directory(const std::string& path) const;
  std::shared_ptr<Inode> get_inode(const std::string& path) const;
  bool draw_boolean(double probability);

  std::mt19937_64 random_;
  Entries entries_;
  Entries durable_entries_;
  std::vector<DirectoryOperation> unsynced_operations_;
  double write_failure_probability_ = 0;
  double sync_failure_probability_ = 0;
  bool fails_next_sync_ = false;
  bool is_frozen_ = false;
  uint64_t sync_count_ = 0;
  uint64_t free_byte_count_ = uint64_t{1} << 40;
};

}  // namespace tessera
