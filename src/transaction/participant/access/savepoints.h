#pragma once

#include "transaction/participant/access/read_validator.h"

namespace tessera {

// Records the state of the targets for a rollback to the request's savepoint.
void mark_savepoint(RequestContext& context);
// Undoes the writes and locks since the request's savepoint, once earlier requests have ended.
Task<> roll_back_to_savepoint(RequestContext& context, ReadValidator& validator);

}  // namespace tessera
