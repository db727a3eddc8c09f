#include <fmt/core.h>

#include <absl/cleanup/cleanup.h>
#include <algorithm>
#include <filesystem>
#include <random>

#include "cli/backup/object_store.h"
#include "cli/local_files.h"

namespace tessera::backup {
namespace {

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(std::filesystem::path path) : path_(std::move(path)) {}

  void put_object(const std::string& name, std::string_view contents) override {
    // A former owner of an archive can still be writing the same name.
    const std::string suffix = fmt::format(".{:08x}.new", std::random_device()());
    absl::Cleanup remove_partial_file = [&] {
      std::error_code ignored_error;
      std::filesystem::remove(path_ / (name + suffix), ignored_error);
    };
    replace_file(path_ / name, contents, suffix);
    std::move(remove_partial_file).Cancel();
  }

  std::optional<std::string> get_object(const std::string& name) override {
    if (!std::filesystem::exists(path_ / name)) return std::nullopt;
    return read_file(path_ / name);
  }

  void delete_object(const std::string& name) override { std::filesystem::remove(path_ / name); }

  std::vector<std::string> list_objects_after(const std::string& start_name) override {
    std::vector<std::string> names;
    if (!std::filesystem::exists(path_)) return names;
    for (const auto& entry : std::filesystem::directory_iterator(path_)) {
      std::string name = entry.path().filename();
      if (name > start_name) names.push_back(std::move(name));
    }
    std::ranges::sort(names);
    return names;
  }

 private:
  const std::filesystem::path path_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(const std::string& path) {
  return std::make_unique<DirectoryStore>(path);
}

}  // namespace tessera::backup
