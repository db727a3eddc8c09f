#pragma once

#include "common/check.h"
#include "common/ids.h"

namespace tessera {

// An abort, or a commit with its timestamp.
class TransactionOutcome {
 public:
  static TransactionOutcome make_abort() { return TransactionOutcome(0); }
  static TransactionOutcome make_commit(Timestamp timestamp) {
    TESSERA_CHECK(timestamp != 0, "a commit has no timestamp");
    return TransactionOutcome(timestamp);
  }

  bool operator==(const TransactionOutcome&) const = default;
  [[nodiscard]] bool is_commit() const { return timestamp_ != 0; }
  [[nodiscard]] Timestamp get_commit_timestamp() const {
    TESSERA_CHECK(is_commit(), "an abort has no commit timestamp");
    return timestamp_;
  }

 private:
  explicit TransactionOutcome(Timestamp timestamp) : timestamp_(timestamp) {}

  Timestamp timestamp_;
};

}  // namespace tessera
