#include "metadata/usage_marker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tessera {
namespace {

constexpr std::string_view kMarkerPrefix = "in_use.";
constexpr const char* kMapFileName = "cluster_map.0";

std::string get_marker_name(FileSystem& file_system) {
  return fmt::format("{}{}", kMarkerPrefix, file_system.get_creation_time(kMapFileName));
}

std::vector<std::string> list_markers(FileSystem& file_system) {
  std::vector<std::string> names = file_system.list_directory(".");
  std::erase_if(names, [](const std::string& name) { return !name.starts_with(kMarkerPrefix); });
  return names;
}

}  // namespace

bool is_unclosed_copy(FileSystem& file_system) {
  if (file_system.get_creation_time(kMapFileName) == 0) {
    spdlog::warn(
        "the file system of the data directory has no creation times, so an outdated copy of its "
        "files is detected only by the frame count of its log");
  }
  return std::ranges::any_of(list_markers(file_system), [&](const std::string& name) {
    return name != get_marker_name(file_system);
  });
}

void create_usage_marker(FileSystem& file_system) {
  const std::string own_name = get_marker_name(file_system);
  const std::vector<std::string> names = list_markers(file_system);
  if (names == std::vector{own_name}) return;
  for (const std::string& name : names) file_system.remove_file(name);
  file_system.open_file(own_name);
  file_system.sync_directory(".");
}

void remove_usage_marker(FileSystem& file_system) {
  const std::string own_name = get_marker_name(file_system);
  if (std::ranges::count(list_markers(file_system), own_name) == 0) return;
  file_system.remove_file(own_name);
  file_system.sync_directory(".");
}

}  // namespace tessera
