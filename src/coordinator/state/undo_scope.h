#pragma once

#include "coordinator/state/session_transaction.h"

namespace tessera {

// Lets the caller undo the locks and writes of the transaction's requests within its lifetime.
class UndoScope {
 public:
  explicit UndoScope(SessionTransaction& transaction) : transaction_(transaction) {
    // Without a savepoint, the shard could not undo a statement's only request.
    if (!has_savepoint_) transaction_.set_savepoint(savepoint_id_, /*subtransaction_id=*/0);
  }
  UndoScope(const UndoScope&) = delete;
  UndoScope& operator=(const UndoScope&) = delete;
  ~UndoScope() {
    if (!has_savepoint_) transaction_.set_savepoint(/*savepoint_id=*/0, /*subtransaction_id=*/0);
  }

  Task<> undo_requests() {
    transaction_.get_distributed_transaction().start_rollback(savepoint_id_);
    return transaction_.get_distributed_transaction().finish_rollback();
  }

 private:
  SessionTransaction& transaction_;
  const uint32_t savepoint_id_ = transaction_.get_distributed_transaction().get_savepoint_id();
  const bool has_savepoint_ = transaction_.has_savepoint();
};

}  // namespace tessera
