#pragma once

#include <xxhash.h>

#include <cstdint>
#include <memory>
#include <string>

namespace tessera {

// The size and the hash of the rows that a read has delivered, so that a second run can skip them.
// Each method throws 40001 if that run does not start with exactly those rows.
class DeliveredRows {
 public:
  DeliveredRows() { XXH3_128bits_reset(hash_state_.get()); }

  // Removes the delivered rows from the result batch `batch`, and records the others as delivered.
  void filter_batch(std::string& batch);
  void restart_run();
  void check_end_of_run() const;

 private:
  bool has_only_rows_ = true;
  // Of the current run.
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash_state_{XXH3_createState(),
                                                                       &XXH3_freeState};
  uint64_t received_byte_count_ = 0;
  // Of the longest earlier run.
  XXH128_hash_t delivered_hash_{};
  uint64_t delivered_byte_count_ = 0;
};

}  // namespace tessera
