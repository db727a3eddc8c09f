#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/event_loop.h"

namespace tessera {

struct SimulatedMetadataOptions {
  // Each direction of an operation takes a uniformly distributed time up to this value.
  Duration max_latency = 2ms;
  // The probability that an operation fails. A failed write is applied at once, later or never.
  double failure_probability = 0;
};

// The state of a simulated etcd cluster. It outlives the controllers that share it.
class SimulatedMetadataService {
 public:
  explicit SimulatedMetadataService(uint64_t seed, SimulatedMetadataOptions options = {})
      : random_(seed), options_(options) {}

  void set_options(SimulatedMetadataOptions options) { options_ = options; }
  // While the service is unavailable, every operation fails after a timeout.
  void set_available(bool is_available) { is_available_ = is_available; }
  [[nodiscard]] const MetadataRecords& get_records() const { return records_; }
  // Replaces the contents, like the restore of an old backup.
  void restore_records(MetadataRecords records);

 private:
  friend class SimulatedMetadataStore;

  Duration draw_latency();
  bool draw_failure();
  bool apply_transaction(const MetadataTransaction& transaction);
  void apply_delayed_transaction();

  std::mt19937_64 random_;
  SimulatedMetadataOptions options_;
  bool is_available_ = true;
  MetadataRecords records_;
  std::vector<MetadataTransaction> delayed_transactions_;
};

// One controller process's connection to a SimulatedMetadataService. `loop` is its loop 0.
class SimulatedMetadataStore final : public MetadataStore {
 public:
  SimulatedMetadataStore(SimulatedMetadataService& service, EventLoop& loop)
      : service_(service), loop_(loop) {}

  // Partitions this connection alone from the service.
  void set_reachable(bool is_reachable) { is_reachable_ = is_reachable; }

  Task<std::optional<MetadataRecords>> read_records(std::string prefix) override;
  Task<bool> write_records(MetadataTransaction transaction) override;

 private:
  // Returns false, after a timeout, if the request does not reach the service.
  Task<bool> deliver_request();

  SimulatedMetadataService& service_;
  EventLoop& loop_;
  bool is_reachable_ = true;
};

}  // namespace tessera
