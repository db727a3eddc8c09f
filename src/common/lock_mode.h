#pragma once

#include <cstdint>

namespace tessera {

// PostgreSQL's table lock modes, from the weakest. The numbers are stored.
enum class LockMode : uint8_t {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive,
};

// Each row lock mode is the table lock mode that has the same conflicts with the other four.
inline constexpr LockMode kKeyShareLock = LockMode::kAccessShare;
inline constexpr LockMode kEscrowLock = LockMode::kRowExclusive;
inline constexpr LockMode kShareLock = LockMode::kShare;
inline constexpr LockMode kNoKeyUpdateLock = LockMode::kExclusive;
inline constexpr LockMode kUpdateLock = LockMode::kAccessExclusive;

// The table lock of a change of its version that lets writers continue.
inline constexpr LockMode kOnlineChangeLock = LockMode::kShareUpdateExclusive;
// That of a change that excludes writers, but not row locks.
inline constexpr LockMode kWriteBlockingChangeLock = LockMode::kShareRowExclusive;

// A set with one bit for each LockMode.
using LockModes = uint8_t;

constexpr LockModes get_mode_bit(LockMode mode) { return 1U << static_cast<unsigned>(mode); }

// The relation is symmetric.
constexpr LockModes get_conflicting_modes(LockMode mode) {
  constexpr LockModes kConflicts[] = {0b1000'0000, 0b1100'0000, 0b1111'0000, 0b1111'1000,
                                      0b1110'1100, 0b1111'1100, 0b1111'1110, 0b1111'1111};
  return kConflicts[static_cast<unsigned>(mode)];
}

enum class LockWaitPolicy : uint8_t { kWait, kNoWait, kSkipLocked };

struct LockPolicy {
  LockMode mode = kUpdateLock;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

}  // namespace tessera
