#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tessera {

// The stored formats and messages that the nodes of a cluster may write. A node uses a new one only
// while ClusterMap::cluster_version has reached its entry here (docs/internals/upgrades.md).
enum class ClusterVersion : uint8_t {
  // The shards have not been placed, or only by release 0.8 or earlier.
  kUnassigned = 0,
  // Release 0.9.
  kInitial = 1,
};

// The cluster versions at which a process can be a member, inclusive. The defaults are this
// build's.
struct VersionRange {
  bool operator==(const VersionRange&) const = default;
  [[nodiscard]] bool admits_version(ClusterVersion version) const {
    return version == ClusterVersion::kUnassigned || (min <= version && version <= max);
  }
  [[nodiscard]] bool overlaps_range(VersionRange other) const {
    return min <= other.max && other.min <= max;
  }

  ClusterVersion min = ClusterVersion::kInitial;
  ClusterVersion max = ClusterVersion::kInitial;
};

// Returns this build's range with one more version, which adds no format.
constexpr VersionRange get_simulated_versions() {
  VersionRange range;
  range.max = static_cast<ClusterVersion>(static_cast<uint8_t>(range.max) + 1);
  return range;
}

// Returns this build's range. To simulate another release, tests set TESSERA_CLUSTER_VERSIONS to
// "MIN-MAX" within get_simulated_versions(). Throws std::runtime_error for any other value.
VersionRange get_supported_versions();

// Saturates, so that no received number passes as a supported version.
ClusterVersion decode_cluster_version(uint32_t number);
constexpr uint32_t encode_cluster_version(ClusterVersion version) {
  return static_cast<uint32_t>(version);
}

template <typename Message>
VersionRange read_version_range(const Message& message) {
  return {decode_cluster_version(message.min_cluster_version()),
          decode_cluster_version(message.max_cluster_version())};
}

template <typename Message>
void write_version_range(VersionRange range, Message& message) {
  message.set_min_cluster_version(encode_cluster_version(range.min));
  message.set_max_cluster_version(encode_cluster_version(range.max));
}

// Throws 55000, which names `feature`, unless the cluster's `version` has reached `required`.
void require_cluster_version(ClusterVersion version, ClusterVersion required,
                             std::string_view feature);

// Returns a text such as "1 to 2".
std::string format_version_range(VersionRange range);

// Returns why a binary with `range` cannot run at `version` and what to do, or an empty string.
std::string describe_version_conflict(VersionRange range, ClusterVersion version);

}  // namespace tessera
