#pragma once

#include "coordinator/state/session_context.h"

// Converts the catalog of an earlier release, within the transaction of set_up_catalog.
namespace tessera {

// If the first database's entry has an earlier descriptor format, the catalog needs
// convert_catalog.
inline constexpr uint32_t kConvertedFormatVersion = 6;

// Converts the entries of releases 0.4 to 0.8. `database_row` is that of the first database, which
// gets the present format version. That records the conversion, and keeps them from starting.
Task<> convert_catalog(SessionContext& session, Row database_row);

// Converts and deletes the rows of releases 0.1 to 0.3, which were keyed by name. Returns false if
// there are none.
Task<bool> convert_named_catalog(SessionContext& session);

}  // namespace tessera
