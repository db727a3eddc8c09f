#pragma once

#include <compare>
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

// The row lock modes, from the weakest. Each has the stored number of the LockMode that has the
// same conflicts with the other four.
enum class RowLockMode : uint8_t {
  kKeyShareLock = static_cast<uint8_t>(LockMode::kAccessShare),
  kEscrowLock = static_cast<uint8_t>(LockMode::kRowExclusive),
  kShareLock = static_cast<uint8_t>(LockMode::kShare),
  kNoKeyUpdateLock = static_cast<uint8_t>(LockMode::kExclusive),
  kUpdateLock = static_cast<uint8_t>(LockMode::kAccessExclusive),
};
using enum RowLockMode;

// The mode of a lock queue, which serves tables, advisory locks and rows alike.
struct AnyLockMode {
  // NOLINTBEGIN(google-explicit-constructor)
  constexpr AnyLockMode(LockMode mode) : number(static_cast<uint8_t>(mode)) {}
  constexpr AnyLockMode(RowLockMode mode) : number(static_cast<uint8_t>(mode)) {}
  // NOLINTEND(google-explicit-constructor)
  auto operator<=>(const AnyLockMode&) const = default;

  uint8_t number;
};

// The table lock of a change of its version that lets writers continue.
inline constexpr LockMode kOnlineChangeLock = LockMode::kShareUpdateExclusive;
// That of a change that excludes writers, but not row locks.
inline constexpr LockMode kWriteBlockingChangeLock = LockMode::kShareRowExclusive;

// A set with one bit for each mode.
using LockModes = uint8_t;

constexpr LockModes get_mode_bit(AnyLockMode mode) { return 1U << mode.number; }

// The relation is symmetric.
constexpr LockModes get_conflicting_modes(AnyLockMode mode) {
  constexpr LockModes kConflicts[] = {0b1000'0000, 0b1100'0000, 0b1111'0000, 0b1111'1000,
                                      0b1110'1100, 0b1111'1100, 0b1111'1110, 0b1111'1111};
  return kConflicts[mode.number];
}

enum class LockWaitPolicy : uint8_t { kWait, kNoWait, kSkipLocked };

struct LockPolicy {
  LockMode mode = LockMode::kAccessExclusive;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

struct RowLockPolicy {
  RowLockMode mode = kUpdateLock;
  LockWaitPolicy wait_policy = LockWaitPolicy::kWait;
};

}  // namespace tessera
