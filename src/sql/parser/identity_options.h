#pragma once

#include <string>

namespace tessera {

// The grammar lacks the options LOGGED and UNLOGGED of an identity column, which pg_dump prints.
// Replaces each with CYCLE and spaces, for Converter::convert_identity_options to undo. Returns
// false if `text` has none.
bool mask_identity_persistence(std::string& text);

}  // namespace tessera
