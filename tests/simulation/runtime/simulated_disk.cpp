#include "simulation/runtime/simulated_disk.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>
#include <system_error>
#include <utility>

#include "common/check.h"

namespace tessera {
namespace {

constexpr size_t kSectorSize = 512;

// Returns "/a/b" for "a/b", "./a//b/" and so on, and "/" for the data directory.
std::string normalize_path(const std::string& path) {
  std::vector<std::string> components = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(components, ".");
  return "/" + absl::StrJoin(components, "/");
}

std::string get_parent_path(const std::string& path) {
  return path.substr(0, std::max<size_t>(path.rfind('/'), 1));
}

[[noreturn]] void throw_error(std::errc code, const std::string& operation) {
  throw std::system_error(std::make_error_code(code), operation);
}

}  // namespace

struct SimulatedDisk::Inode {
  void persist_sector(size_t sector_index) {
    const size_t offset = sector_index * kSectorSize;
    const size_t size = std::min(kSectorSize, content.size() - offset);
    durable_content.resize(std::max(durable_content.size(), offset + size));
    content.copy(durable_content.data() + offset, size, offset);
  }

  std::string content;
  std::string durable_content;
  std::set<size_t> dirty_sectors;
};

class SimulatedDisk::SimulatedFile : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<Inode> inode)
      : disk_(disk), inode_(std::move(inode)) {}

  size_t read_at(uint64_t offset, std::span<char> buffer) override {
    return offset < get_size() ? inode_->content.copy(buffer.data(), buffer.size(), offset) : 0;
  }

  void write_at(uint64_t offset, std::string_view data) override {
    TESSERA_CHECK(
        (offset | data.size() | reinterpret_cast<uintptr_t>(data.data())) % alignment_ == 0,
        "misaligned direct write of {} bytes at offset {}", data.size(), offset);
    if (disk_.is_frozen_ || data.empty()) return;
    const bool is_failing = disk_.draw_boolean(disk_.write_failure_probability_);
    if (is_failing) data = data.substr(0, disk_.random_() % data.size());
    const size_t end_offset = offset + data.size();
    inode_->content.resize(std::max(inode_->content.size(), end_offset));
    data.copy(inode_->content.data() + offset, data.size());
    for (size_t index = offset / kSectorSize; index * kSectorSize < end_offset; ++index) {
      inode_->dirty_sectors.insert(index);
    }
    if (is_failing) throw_error(std::errc::no_space_on_device, "injected write failure");
  }

  void sync_data() override {
    if (disk_.is_frozen_) return;
    ++disk_.sync_count_;
    const std::set<size_t> sectors = std::exchange(inode_->dirty_sectors, {});
    const bool is_failing = std::exchange(disk_.fails_next_sync_, false) ||
                            disk_.draw_boolean(disk_.sync_failure_probability_);
    for (const size_t index : sectors) {
      if (!is_failing || disk_.draw_boolean(0.5)) inode_->persist_sector(index);
    }
    if (is_failing) throw_error(std::errc::io_error, "injected sync failure");
  }

  uint64_t get_size() override { return inode_->content.size(); }
  void enable_direct_io() override { alignment_ = kDirectIoAlignment; }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<Inode> inode_;
  size_t alignment_ = 1;
};

SimulatedDisk::SimulatedDisk(uint64_t seed) : random_(seed) { restore_image({}); }

SimulatedDisk::~SimulatedDisk() = default;

std::unique_ptr<File> SimulatedDisk::open_file(const std::string& path) {
  const std::string file_path = normalize_path(path);
  if (!entries_.contains(file_path)) {
    if (is_frozen_) return std::make_unique<SimulatedFile>(*this, std::make_shared<Inode>());
    record_operation({.added_path = file_path, .inode = std::make_shared<Inode>()});
  }
  return std::make_unique<SimulatedFile>(*this, get_inode(file_path));
}

void SimulatedDisk::create_directory(const std::string& path) {
  const std::string directory_path = normalize_path(path);
  if (!entries_.contains(directory_path)) record_operation({.added_path = directory_path});
}

std::vector<std::string> SimulatedDisk::list_directory(const std::string& path) {
  const std::string directory_path = normalize_path(path);
  require_directory(directory_path);
  std::vector<std::string> names;
  for (const auto& [entry_path, inode] : entries_) {
    if (entry_path != "/" && get_parent_path(entry_path) == directory_path) {
      names.push_back(entry_path.substr(entry_path.rfind('/') + 1));
    }
  }
  return names;
}

void SimulatedDisk::rename_file(const std::string& source_path, const std::string& target_path) {
  if (is_frozen_) return;
  const std::string removed_path = normalize_path(source_path);
  record_operation({removed_path, normalize_path(target_path), get_inode(removed_path)});
}

void SimulatedDisk::remove_file(const std::string& path) {
  if (is_frozen_) return;
  const std::string removed_path = normalize_path(path);
  record_operation({.removed_path = removed_path, .inode = get_inode(removed_path)});
}

void SimulatedDisk::sync_directory(const std::string& path) {
  if (is_frozen_) return;
  const std::string directory_path = normalize_path(path);
  require_directory(directory_path);
  if (draw_boolean(sync_failure_probability_)) {
    throw_error(std::errc::io_error, "injected sync failure");
  }
  const auto is_in_directory = [&](const std::string& entry_path) {
    return !entry_path.empty() && get_parent_path(entry_path) == directory_path;
  };
  for (DirectoryOperation& operation : std::exchange(unsynced_operations_, {})) {
    if (is_in_directory(operation.removed_path) || is_in_directory(operation.added_path)) {
      apply_operation(operation, durable_entries_);
    } else {
      unsynced_operations_.push_back(std::move(operation));
    }
  }
}

void SimulatedDisk::simulate_power_loss() {
  // Losing nearly all or nearly none of the unsynced state must be likely too.
  const double survival_probability = std::uniform_real_distribution(0.0, 1.0)(random_);
  for (const DirectoryOperation& operation : unsynced_operations_) {
    if (draw_boolean(survival_probability)) apply_operation(operation, durable_entries_);
  }
  unsynced_operations_.clear();
  entries_ = {{"/", nullptr}};
  // A parent sorts before its children.
  for (const auto& [path, inode] : durable_entries_) {
    if (!entries_.contains(get_parent_path(path))) continue;
    if (!inode) {
      entries_[path] = nullptr;
      continue;
    }
    for (const size_t index : std::exchange(inode->dirty_sectors, {})) {
      if (draw_boolean(survival_probability)) inode->persist_sector(index);
    }
    entries_[path] =
        std::make_shared<Inode>(Inode{inode->durable_content, inode->durable_content, {}});
  }
  durable_entries_ = entries_;
}

SimulatedDisk::Image SimulatedDisk::save_image() const {
  Image image;
  for (const auto& [path, inode] : entries_) {
    if (inode) {
      image.files[path.substr(1)] = inode->content;
    } else if (path != "/") {
      image.directories.push_back(path.substr(1));
    }
  }
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  entries_ = {{"/", nullptr}};
  for (const std::string& path : image.directories) entries_[normalize_path(path)] = nullptr;
  for (const auto& [path, content] : image.files) {
    entries_[normalize_path(path)] = std::make_shared<Inode>(Inode{content, content, {}});
  }
  durable_entries_ = entries_;
  unsynced_operations_.clear();
}

void SimulatedDisk::apply_operation(const DirectoryOperation& operation, Entries& entries) {
  if (!operation.removed_path.empty()) entries.erase(operation.removed_path);
  if (!operation.added_path.empty()) entries[operation.added_path] = operation.inode;
}

void SimulatedDisk::record_operation(DirectoryOperation operation) {
  if (!operation.added_path.empty()) require_directory(get_parent_path(operation.added_path));
  apply_operation(operation, entries_);
  unsynced_operations_.push_back(std::move(operation));
}

void SimulatedDisk::require_directory(const std::string& path) const {
  const auto entry = entries_.find(path);
  if (entry == entries_.end()) throw_error(std::errc::no_such_file_or_directory, path);
  if (entry->second) throw_error(std::errc::not_a_directory, path);
}

std::shared_ptr<SimulatedDisk::Inode> SimulatedDisk::get_inode(const std::string& path) const {
  const auto entry = entries_.find(path);
  if (entry == entries_.end()) throw_error(std::errc::no_such_file_or_directory, path);
  if (!entry->second) throw_error(std::errc::is_a_directory, path);
  return entry->second;
}

bool SimulatedDisk::draw_boolean(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

}  // namespace tessera
