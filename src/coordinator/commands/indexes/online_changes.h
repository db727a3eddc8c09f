#pragma once

#include <absl/functional/function_ref.h>

#include "coordinator/state/session_context.h"

// Changes of a table's definition that block no reader or writer. They commit transactions of the
// session, so their statement must be alone in its transaction.
namespace tessera {

// Runs `work` and commits. Repeats both after 40001 and 40P01, a limited number of times.
Task<> run_own_transaction(SessionContext& session, absl::FunctionRef<Task<>()> work);

// Makes the next version of `table`, which `change` edits in a transaction
// that has locked its catalog entry, and returns that version. Statements can use either version
// for a while, but on return, no open transaction has written with an older one.
Task<DescriptorPtr> change_table_online(SessionContext& session, DescriptorPtr table,
                                        absl::FunctionRef<Task<>(RelationDescriptor&)> change);

}  // namespace tessera
