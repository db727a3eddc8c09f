#pragma once

#include <memory>

#include "coordinator/state/session_context.h"

namespace tessera {

// Returns the function of a trigger for which is_text_vector_trigger holds. Throws if its arguments
// do not suit `relation`.
std::shared_ptr<TriggerFunction> create_text_vector_trigger(SessionContext& session,
                                                            const RelationDescriptor& relation,
                                                            const TriggerDescriptor& trigger);

}  // namespace tessera
