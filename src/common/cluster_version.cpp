#include "common/cluster_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <utility>

#include "common/sql_error.h"

namespace tessera {

VersionRange get_supported_versions() {
  const char* text = std::getenv("TESSERA_CLUSTER_VERSIONS");
  if (text == nullptr) return {};
  const VersionRange limits = get_simulated_versions();
  const std::pair<std::string, std::string> bounds = absl::StrSplit(text, absl::MaxSplits('-', 1));
  if (uint32_t min = 0, max = 0;
      absl::SimpleAtoi(bounds.first, &min) && absl::SimpleAtoi(bounds.second, &max)) {
    const VersionRange range{decode_cluster_version(min), decode_cluster_version(max)};
    if (limits.min <= range.min && min <= max && range.max <= limits.max) return range;
  }
  throw std::runtime_error(
      fmt::format(R"(TESSERA_CLUSTER_VERSIONS is "{}"; expected MIN-MAX within {})", text,
                  format_version_range(limits)));
}

ClusterVersion decode_cluster_version(uint32_t number) {
  return static_cast<ClusterVersion>(std::min<uint32_t>(number, UINT8_MAX));
}

void require_cluster_version(ClusterVersion version, ClusterVersion required,
                             std::string_view feature) {
  if (version >= required) return;
  throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                 "{} needs cluster version {}, and the cluster has version {}", feature,
                 encode_cluster_version(required), encode_cluster_version(version))
      .with_hint("Upgrade all nodes, and run `tessera admin finalize-upgrade`.");
}

std::string format_version_range(VersionRange range) {
  return fmt::format("{} to {}", encode_cluster_version(range.min),
                     encode_cluster_version(range.max));
}

std::string describe_version_conflict(VersionRange range, ClusterVersion version) {
  if (range.admits_version(version)) return "";
  const bool is_too_old = range.max < version;
  return fmt::format(
      "this binary is too {}: it supports the cluster versions {}, and the cluster has version {}; "
      "{}",
      is_too_old ? "old" : "new", format_version_range(range), encode_cluster_version(version),
      is_too_old ? "a finalized upgrade cannot be rolled back"
                 : "upgrade to a release that supports both, and finalize that upgrade first");
}

}  // namespace tessera
