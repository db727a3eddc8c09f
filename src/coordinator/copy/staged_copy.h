#pragma once

#include "coordinator/session_context.h"

// A large COPY into an empty table that the transaction has created, truncated or rewritten. No
// other transaction can use that relation, so a new one, which load_new_table fills, replaces it.
namespace tessera {

// Reads ahead in SessionContext::copy_source, whose rows have `column_count` values, to learn
// whether the input is large.
Task<bool> should_stage_copy(SessionContext& session, DescriptorPtr table, size_t column_count);
// Returns the number of rows.
Task<uint64_t> run_staged_copy(SessionContext& session, DescriptorPtr table,
                               const ast::CopyStatement& statement);

}  // namespace tessera
