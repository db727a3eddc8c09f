#pragma once

#include "transaction/participant/access/read_validator.h"

namespace tessera {

// Records the state of the targets for a rollback to the request's savepoint.
void mark_savepoint(RequestContext& context);
// Undoes the writes and locks since the request's savepoint, once earlier requests have ended.
Task<> roll_back_to_savepoint(RequestContext& context, ReadValidator& validator);
// Undoes the program of an interrupted request on the targets with RequestTarget::has_own_mark.
// It never suspends, so that no later request precedes the refusal.
Task<> undo_interrupted_program(RequestContext& context, ReadValidator& validator);

}  // namespace tessera
