#pragma once

#include "coordinator/state/session_context.h"

// Copies the functions that a function calls into its RoutineLinks (journal/pure-routines.md).
namespace tessera {

// Returns `function` with links, and keeps its callees from changing until the transaction ends. An
// unqualified name in a body without SET search_path is searched in `preferred_schemas`, the
// session's path, the function's schema and public.
Task<RelationDescriptor> link_routine(SessionContext& session, DescriptorPtr function,
                                      std::vector<std::string> preferred_schemas = {});

// Links the functions of SessionCatalog::get_definition_types, for a statement that can define a
// check, an index or a generated column.
Task<> link_definition_routines(SessionContext& session);

}  // namespace tessera
