#pragma once

#include <prometheus/counter.h>

#include <cstdint>

namespace tessera {

// Why an increment takes the exclusive row lock instead of a claim (docs/guide/hot-rows.md).
enum class ExclusiveReason : uint8_t {
  // A coordinator decides these.
  kInteractive,
  kIsolationLevel,
  kSavepoint,
  kOrderDependence,
  kStatementForm,
  // A worker decides these.
  kValue,
  kMemory,
  kDefinitionChange,
  kChangedRow,
};

// Returns the series of exclusive_increments_total for `reason`, without taking a lock.
prometheus::Counter& get_exclusive_increment_counter(ExclusiveReason reason);

inline void count_exclusive_increment(ExclusiveReason reason) {
  get_exclusive_increment_counter(reason).Increment();
}

}  // namespace tessera
