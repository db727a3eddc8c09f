#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "common/cluster_version.h"
#include "metadata/metadata_store.h"
#include "runtime/runtime.h"

namespace tessera {

inline constexpr uint32_t kMaxReplicaCount = 7;

// The size of a new cluster. It has no effect once the shards have been placed.
struct BootstrapOptions {
  // The shards are placed when this many workers have registered. At least `replica_count`.
  uint32_t worker_count = 4;
  uint32_t shard_count = 2048;
  uint32_t replica_count = 3;
};

struct ControllerOptions {
  // Unique among the controllers of a cluster.
  std::string name;
  std::string cluster_name = "tessera";
  // "host:port". Workers and coordinators list it in NodeOptions::controller_addresses.
  std::string listen_address;
  BootstrapOptions bootstrap;
  // The replicas of a worker that has been silent for this long are recreated on other workers.
  Duration replacement_delay = 5min;
  VersionRange supported_versions{};
};

// Throws std::runtime_error, naming the value, unless `options` describes a possible cluster.
void validate_bootstrap_options(const BootstrapOptions& options);

// Terminates the process unless it can read the stored state. A standby would otherwise learn that
// only when it has to take over. Run it on loop 0, with a `store` of its own.
Task<> verify_stored_state(Runtime& runtime, MetadataStore& store, ControllerOptions options);

// The controller role: registers nodes, places and moves shards, and appoints their primaries. One
// of a cluster's controllers is the leader; the others are standbys. It runs on loop 0 and keeps no
// files. Runtime describes when it is constructed and destroyed.
class Controller {
 public:
  // `metadata_store` belongs to loop 0. Throws std::runtime_error if `options` is invalid or the
  // port cannot be opened.
  Controller(Runtime& runtime, MetadataStore& metadata_store, const ControllerOptions& options);
  ~Controller();

 private:
  class Service;
  std::unique_ptr<Service> service_;
};

}  // namespace tessera
