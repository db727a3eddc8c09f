#pragma once

#include "coordinator/state/session_transaction.h"

namespace tessera {

// Lets the caller undo the locks and writes of the transaction's requests within its lifetime.
class UndoScope {
 public:
  explicit UndoScope(SessionTransaction& transaction) : transaction_(transaction) {}
  UndoScope(const UndoScope&) = delete;
  UndoScope& operator=(const UndoScope&) = delete;
  ~UndoScope() { transaction_.exchange_undo_savepoint(outer_savepoint_id_); }

  Task<> undo_requests() {
    transaction_.get_distributed_transaction().start_rollback(savepoint_id_);
    return transaction_.get_distributed_transaction().finish_rollback();
  }

 private:
  SessionTransaction& transaction_;
  const uint32_t savepoint_id_ = transaction_.get_distributed_transaction().get_savepoint_id();
  // Without a savepoint, the shard could not undo a statement's only request.
  const uint32_t outer_savepoint_id_ = transaction_.exchange_undo_savepoint(savepoint_id_);
};

}  // namespace tessera
