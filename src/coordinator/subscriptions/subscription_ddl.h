#pragma once

#include "coordinator/state/transaction_block.h"
#include "sql/parser/ast_schema_change.h"

namespace tessera {

// The caller has checked that the role is a superuser. Once the transaction has committed, no
// applier commits under the earlier definition.
Task<> change_subscription(SessionContext& session, TransactionBlock& block,
                           const ast::SubscriptionStatement& statement);

}  // namespace tessera
