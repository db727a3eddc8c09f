#pragma once

#include "coordinator/session_context.h"

// nextval, currval, lastval and setval. A sequence's state changes in separate transactions, which
// commit before a value is returned, so neither a rollback nor a crash can repeat a value.
namespace tessera {

Task<int64_t> advance_sequence(SessionContext& session, ast::TableName name);
Task<int64_t> get_current_sequence_value(SessionContext& session, ast::TableName name);
Task<int64_t> get_last_sequence_value(SessionContext& session);
Task<> set_sequence_value(SessionContext& session, ast::TableName name, int64_t value,
                          bool is_called);

}  // namespace tessera
